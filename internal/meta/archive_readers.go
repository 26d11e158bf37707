package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node that lacks the mount of a directory store reads its own disk without an error, and finds nothing or an earlier position.
// So one node's reply is only a lower bound of such a store, and a read takes the highest position among several nodes.

// archiveComparisonTimeout bounds the wait for further nodes once a read has a position, or maxArchiveFailureCount failures.
const archiveComparisonTimeout = 10 * time.Second

func (l *Leader) hasDirectoryStore() bool { return l.cluster.HasDirectoryStore() }

func getArchivedDecree(reply *wire.TaskReply) model.Decree {
	if reply.Evidence == nil {
		return 0
	}
	return reply.Evidence.Committed.Decree
}

// addReply merges the reply of r.reader into r.result.
func (r *archiveRead) addReply(reply *wire.TaskReply, now time.Duration) {
	r.answeredNodes = append(r.answeredNodes, r.reader)
	if reply.Error != "" {
		if r.failureCount++; r.failureCount == 1 {
			r.nodeError, r.failedNode = reply.Error, r.reader
		}
	}
	r.access.addReply(reply, r.server != nil && *r.server == r.reader)
	switch decree, highest := getArchivedDecree(reply), getArchivedDecree(&r.result); {
	case !r.isDirectory || reply.Error == "" && len(reply.Damaged) > 0:
		r.result = *reply
	case decree > highest:
		r.result, r.matchCount, r.deadline = *reply, 1, now+archiveComparisonTimeout
	case highest == 0: // An empty directory does not cancel another node's error.
		r.result.Error, r.result.Record = cmp.Or(r.result.Error, reply.Error), cmp.Or(r.result.Record, reply.Record)
	case decree == highest:
		r.matchCount++
	}
}

func (r *archiveRead) reachesSeal() bool {
	record := r.task.Record
	return record.Sealed && !record.Rebuilt && r.result.Evidence != nil && getArchivedDecree(&r.result) >= record.LastSeal().Position.Decree
}

// selectNextReader returns the next node to ask, or false if read.result is final.
func (l *Leader) selectNextReader(read *archiveRead) (model.NodeID, bool) {
	if len(read.answeredNodes) == 0 {
		return l.takeNextReader(), true
	}
	isCandidate := func(node model.NodeID) bool {
		return l.getSession(node).isLive() && !slices.Contains(read.answeredNodes, node)
	}
	if !read.isDirectory && read.result.Error != "" {
		isBelowLimit := read.failureCount < maxArchiveFailureCount
		if !isBelowLimit && !l.needsEveryReader(read) {
			return l.selectReaderWithAccess(read, isCandidate)
		}
		for range l.sessions {
			if node := l.takeNextReader(); isCandidate(node) {
				return node, true
			}
		}
		return l.takeNextReader(), isBelowLimit
	}
	record := read.task.Record
	if !read.isDirectory || read.reachesSeal() || len(read.result.Damaged) > 0 || read.access.replyCount > 1 {
		return 0, false
	}
	// A former server may have uploaded to its own disk.
	for _, holder := range record.Copies {
		if isCandidate(holder.Node) {
			return holder.Node, true
		}
	}
	// Two nodes with the same position count as sharing the mount.
	isAtLimit := read.server != nil && read.result.Evidence != nil && len(read.answeredNodes) >= maxComparedReplyCount
	for index := 0; index < len(l.sessions) && read.matchCount < 2 && !isAtLimit; index++ {
		if node := l.takeNextReader(); isCandidate(node) {
			return node, true
		}
	}
	// The archive may have advanced since the server's reply.
	if read.isServerBehind() && read.access.evidence != nil && l.getSession(*read.server).isLive() {
		read.deadline = l.now + archiveComparisonTimeout
		return *read.server, true
	}
	return 0, false
}

// selectReaderWithAccess continues a failed read with a node that may reach the store.
func (l *Leader) selectReaderWithAccess(read *archiveRead, isCandidate func(model.NodeID) bool) (model.NodeID, bool) {
	if read.searchDeadline = cmp.Or(read.searchDeadline, l.now+archiveComparisonTimeout); l.now >= read.searchDeadline {
		return 0, false
	}
	// The failures since the last success may concern only their partitions.
	if node := l.archiveReads.lastSuccessfulReader; node != nil && isCandidate(*node) {
		return *node, true
	}
	for range l.sessions {
		if node := l.takeNextReader(); isCandidate(node) && !l.archiveReads.hasLastReadFailed[node] {
			return node, true
		}
	}
	return 0, false
}

// completeArchiveAnswer adds the differences between the nodes to the stored result of read.
func (l *Leader) completeArchiveAnswer(read *archiveRead) {
	record := read.task.Record
	delete(l.archiveReads.overtakenServers, record.Partition)
	answer := l.partitions[record.Partition].GetArchiveAnswer(record)
	if answer.IncludesServer = read.access.replyCount > 0; read.isServerBehind() || read.access.lacksOlderHistory {
		answer.ServerWithoutAccess = read.server
	}
	if read.isDirectory && read.nodeError != "" && !read.reachesSeal() {
		answer.PartialError = l.GetNodeName(read.failedNode) + ": " + read.nodeError
	}
}

// explainPartialRead warns of a position that may be from a node's own disk, because another node could not read the directory.
func explainPartialRead(answer *planner.ArchiveAnswer) string {
	if answer == nil || answer.PartialError == "" {
		return ""
	}
	return "; the archive could NOT be read by every node, and may hold more: repair the access to it before an approval (" + answer.PartialError + ")"
}
