package meta

import (
	"fmt"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Only a partition's server salvages a lost block, so an approval needs that server's own access to the archive.

const (
	// maxProbeCount is the number of other nodes that read the archive while the server's read is outstanding.
	maxProbeCount = 3
	// maxComparedReplyCount ends the comparison of a served partition, whose position may advance between any two replies.
	maxComparedReplyCount = 5
)

// serverAccess compares the server's view of the archive with those of other nodes.
type serverAccess struct {
	// evidence is that of the last of the server's replyCount replies.
	evidence   *model.Evidence
	replyCount int
	// lacksOlderHistory is set if a later reply of another node starts before evidence. One store only loses history.
	lacksOlderHistory bool
	// probedNodes lists the other nodes whose replies are outstanding. It is nil until the server's first timeout.
	probedNodes []model.NodeID
}

func (a *serverAccess) addReply(reply *wire.TaskReply, isServer bool) {
	if isServer {
		a.evidence, a.replyCount = reply.Evidence, a.replyCount+1
	} else if a.evidence != nil && reply.Evidence != nil && reply.Evidence.Checkpoint.Decree < a.evidence.Checkpoint.Decree {
		a.lacksOlderHistory = true
	}
}

// isServerBehind reports whether the server has replied with a lower position than another node, or with none.
func (r *archiveRead) isServerBehind() bool {
	return r.access.replyCount > 0 && r.result.Evidence != nil &&
		(r.access.evidence == nil || r.access.evidence.Committed.Decree < getArchivedDecree(&r.result))
}

// listProbedNodes returns the nodes that read beside a server that has not replied. Its request may hang for minutes.
func (r *archiveRead) listProbedNodes() []model.NodeID {
	if r.server == nil || r.reader != *r.server || r.access.replyCount > 0 {
		return nil
	}
	return r.access.probedNodes
}

// selectProbedNodes follows the first timeout of read. It prefers the partition's copies.
func (l *Leader) selectProbedNodes(read *archiveRead) {
	if read.server == nil || read.access.probedNodes != nil {
		return
	}
	nodes := []model.NodeID{}
	addNode := func(node model.NodeID) {
		if len(nodes) < maxProbeCount && node != *read.server && l.getSession(node).isLive() && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	for _, holder := range read.task.Record.Copies {
		addNode(holder.Node)
	}
	for index := range l.sessions {
		addNode(l.sessions[index].node)
	}
	read.access.probedNodes = nodes
}

func (l *Leader) handleProbeReply(read *archiveRead, node model.NodeID, reply *wire.TaskReply) {
	read.access.probedNodes = slices.DeleteFunc(read.access.probedNodes, func(other model.NodeID) bool { return other == node })
	if partition := read.task.Record.Partition; reply != nil && reply.Evidence != nil {
		if l.archiveReads.overtakenServers == nil {
			l.archiveReads.overtakenServers = map[model.PartitionID]model.NodeID{}
		}
		l.archiveReads.overtakenServers[partition] = *read.server
		l.markDirty(partition)
	}
}

// lacksArchiveAccess reports whether another node has read more of record's archive than server has.
func (l *Leader) lacksArchiveAccess(record *model.Record, server model.NodeID) bool {
	overtaken, isOvertaken := l.archiveReads.overtakenServers[record.Partition]
	answer := l.partitions[record.Partition].GetArchiveAnswer(record)
	return isOvertaken && overtaken == server || answer != nil && answer.ServerWithoutAccess != nil && *answer.ServerWithoutAccess == server
}

// checkServerArchiveAccess fails if the lost blocks of found may be in an archive that other nodes can read, and its server cannot.
func (l *Leader) checkServerArchiveAccess(found *finding) error {
	answer, server := l.partitions[found.record.Partition].GetArchiveAnswer(found.record), l.getActiveServer(found.record.Partition)
	switch {
	case server == nil || !l.mayBenefitFromArchive(found):
		return nil
	case l.lacksArchiveAccess(found.record, server.Node):
		remedy := ""
		if l.hasDirectoryStore() {
			remedy = ", and check that every live node has mounted the same directory"
		}
		return fmt.Errorf("the archive could NOT be read by %s, which serves the partition, but by another node, and may hold the lost keys: "+
			"repair the access of %[1]s, or stop it so that another copy serves, before an approval%s", l.GetNodeName(server.Node), remedy)
	case l.hasDirectoryStore() && (answer == nil || !answer.IncludesServer):
		// The server cannot tell its own disk from the store.
		return fmt.Errorf("the archive has NOT been read yet by %s and the other nodes, and may hold more: diagnose again before an approval",
			l.GetNodeName(server.Node))
	default:
		return nil
	}
}

// maybeRevokeArchiveWaiver makes a stored approval await the archive once another node has read what the server has not. It
// reports whether it has proposed a record.
func (l *Leader) maybeRevokeArchiveWaiver(record *model.Record) bool {
	if len(record.AcceptedBlocks) == 0 || record.AwaitsArchive || !l.state.Definition.HasVersion(3) {
		return false
	}
	server := l.getActiveServer(record.Partition)
	if server == nil || server.Role != model.RolePrimary || !l.lacksArchiveAccess(record, server.Node) || len(record.ListApprovalsWithoutDeletion()) == 0 {
		return false
	}
	next := metastate.NewEpoch(record)
	next.AwaitsArchive = true
	l.proposeRecord(next, nil)
	return true
}
