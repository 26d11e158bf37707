package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node that lacks the mount of a directory store reads its own disk without an error, and finds nothing or an earlier position.
// So one node's reply is only a lower bound of such a store, and a read takes the highest position among several nodes.

// archiveComparisonTimeout bounds the wait for further nodes once a read has a position.
const archiveComparisonTimeout = 10 * time.Second

func isDirectoryStore(url model.ArchiveURL) bool {
	location, err := url.Parse()
	return url != "" && err == nil && location.Bucket == ""
}

// hasDirectoryStore reports whether the cluster's archive or the source of its restore is a directory.
func (l *Leader) hasDirectoryStore() bool {
	source := l.cluster.GetRestoreSource()
	return isDirectoryStore(l.cluster.Settings.Archive) || source != nil && isDirectoryStore(source.URL)
}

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
		r.failureCount++
	}
	if r.server != nil && *r.server == r.reader {
		r.serverLacksEvidence = reply.Evidence == nil
	}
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

// selectNextReader returns the next node to ask, or false if read.result is final.
func (l *Leader) selectNextReader(read *archiveRead) (model.NodeID, bool) {
	if len(read.answeredNodes) == 0 || !read.isDirectory && read.result.Error != "" && read.failureCount < maxArchiveFailureCount {
		return l.takeNextReader(), true
	}
	record := read.task.Record
	reachesSeal := record.Sealed && !record.Rebuilt && read.result.Evidence != nil && getArchivedDecree(&read.result) >= record.LastSeal().Position.Decree
	if !read.isDirectory || reachesSeal || len(read.result.Damaged) > 0 || read.server != nil && read.result.Evidence != nil {
		return 0, false
	}
	isCandidate := func(node model.NodeID) bool {
		return l.getSession(node).isLive() && !slices.Contains(read.answeredNodes, node)
	}
	// A former server may have uploaded to its own disk.
	for _, holder := range record.Copies {
		if isCandidate(holder.Node) {
			return holder.Node, true
		}
	}
	// Two nodes with the same position count as sharing the mount.
	for index := 0; index < len(l.sessions) && read.matchCount < 2; index++ {
		if node := l.takeNextReader(); isCandidate(node) {
			return node, true
		}
	}
	return 0, false
}

// checkServerArchiveAccess fails if the lost blocks of found may be in an archive that other nodes can read, and its server cannot.
func (l *Leader) checkServerArchiveAccess(found *finding) error {
	answer, server := l.partitions[found.record.Partition].GetArchiveAnswer(found.record), l.getActiveServer(found.record.Partition)
	if answer == nil || answer.ServerWithoutAccess == nil || server == nil || server.Node != *answer.ServerWithoutAccess || !l.mayBenefitFromArchive(found) {
		return nil
	}
	return fmt.Errorf("the archive could NOT be read by %s, which serves the partition, but by another node, and may hold the lost keys: "+
		"repair the access of %[1]s, or stop it so that another copy serves, before an approval", l.GetNodeName(server.Node))
}
