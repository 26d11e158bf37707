package archiveread

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node that lacks the mount of a directory store reads its own disk without an error, and finds nothing or an earlier position.
// So one node's reply is only a lower bound of such a store, and a read takes the highest position among several nodes.

// archiveComparisonTimeout bounds the wait for further nodes once a read has a position, or maxArchiveFailureCount failures.
const archiveComparisonTimeout = 10 * time.Second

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

func (r *archiveRead) reachesSeal() bool { return r.isAtSeal(&r.result) }

// isAtSeal reports whether reply has the whole sealed history, which no other node's view of the store can improve.
func (r *archiveRead) isAtSeal(reply *wire.TaskReply) bool {
	record := r.task.Record
	return record.Sealed && !record.Rebuilt && reply.Evidence != nil && getArchivedDecree(reply) >= record.LastSeal().Position.Decree
}

// selectNextReader returns the next node to ask, or false if read.result is final.
func (c *Coordinator) selectNextReader(read *archiveRead) (model.NodeID, bool) {
	if len(read.answeredNodes) == 0 {
		return c.takeNextReader(), true
	}
	isCandidate := func(node model.NodeID) bool {
		return c.nodes.GetSession(node).IsLive() && !slices.Contains(read.answeredNodes, node)
	}
	if !read.isDirectory && read.result.Error != "" {
		isBelowLimit := read.failureCount < maxArchiveFailureCount
		if !isBelowLimit && !c.needsEveryReader(read) {
			return c.selectReaderWithAccess(read, isCandidate)
		}
		for range c.nodes.ListSessions() {
			if node := c.takeNextReader(); isCandidate(node) {
				return node, true
			}
		}
		return c.takeNextReader(), isBelowLimit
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
	for index := 0; index < len(c.nodes.ListSessions()) && read.matchCount < 2 && !isAtLimit; index++ {
		if node := c.takeNextReader(); isCandidate(node) {
			return node, true
		}
	}
	// The archive may have advanced since the server's reply.
	if read.isServerBehind() && read.access.evidence != nil && c.nodes.GetSession(*read.server).IsLive() {
		read.deadline = c.Now() + archiveComparisonTimeout
		return *read.server, true
	}
	return 0, false
}

// selectReaderWithAccess continues a failed read with a node that may reach the store.
func (c *Coordinator) selectReaderWithAccess(read *archiveRead, isCandidate func(model.NodeID) bool) (model.NodeID, bool) {
	if read.searchDeadline = cmp.Or(read.searchDeadline, c.Now()+archiveComparisonTimeout); c.Now() >= read.searchDeadline {
		return 0, false
	}
	// The failures since the last success may concern only their partitions.
	if node := c.lastSuccessfulReader; node != nil && isCandidate(*node) {
		return *node, true
	}
	for range c.nodes.ListSessions() {
		if node := c.takeNextReader(); isCandidate(node) && !c.hasLastReadFailed[node] {
			return node, true
		}
	}
	return 0, false
}

// completeArchiveAnswer adds the differences between the nodes to the stored result of read.
func (c *Coordinator) completeArchiveAnswer(read *archiveRead) {
	record := read.task.Record
	delete(c.overtakenServers, record.Partition)
	answer := c.GetAnswer(record)
	if answer.IncludesServer = read.access.replyCount > 0; read.isServerBehind() || read.access.lacksOlderHistory {
		answer.ServerWithoutAccess = read.server
	}
	if read.isDirectory && read.nodeError != "" && !read.reachesSeal() {
		answer.PartialError = c.GetNodeName(read.failedNode) + ": " + read.nodeError
	}
}
