package archiveread

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Only a partition's server salvages a lost block, so an approval needs that server's own access to the archive.

const (
	// maxProbeCount is the number of other nodes that read the archive while a reader's request is outstanding.
	// If needsEveryReader holds, each timeout adds that many.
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

// archiveProbes has the nodes that read beside a reader that has not replied. Its request may hang for minutes.
type archiveProbes struct {
	// pendingNodes lists those of selectedNodes whose replies are outstanding.
	selectedNodes, pendingNodes []model.NodeID
	// substituteReply is a successful reply of substituteNode, which can replace the reader's.
	substituteReply *wire.TaskReply
	substituteNode  model.NodeID
}

// acceptsSubstitute reports whether another node's reply can be as good as the reader's. A server and an assembler report their own access.
func (r *archiveRead) acceptsSubstitute() bool {
	isAssembler := func(holder model.Copy) bool { return holder.Node == r.reader && holder.Role == model.RoleAssembler }
	return (!r.isDirectory || r.task.Record.Sealed) && (r.server == nil || r.reader != *r.server) && !slices.ContainsFunc(r.task.Record.Copies, isAssembler)
}

// needsEveryReader reports whether the answer of read may permit a waiver, which one node with access must prevent.
func (c *Coordinator) needsEveryReader(read *archiveRead) bool {
	return read.server != nil && c.partitions.HasLostBlocks(read.task.Record.Partition)
}

// selectProbedNodes follows each timeout of read. It prefers the partition's copies.
func (c *Coordinator) selectProbedNodes(read *archiveRead) {
	probes, limit := &read.probes, maxProbeCount
	switch isServerUnconfirmed := read.server != nil && read.access.evidence == nil; {
	case !isServerUnconfirmed && !read.acceptsSubstitute():
		return
	case c.needsEveryReader(read):
		limit += len(probes.selectedNodes)
	case read.server == nil: // After an outage, thousands of these reads may share a slow store.
		limit = min(limit, len(probes.selectedNodes)+1)
	}
	addNode := func(node model.NodeID) {
		isAsked := node == read.reader || slices.Contains(probes.selectedNodes, node) || slices.Contains(read.answeredNodes, node)
		if len(probes.selectedNodes) < limit && !isAsked && c.nodes.GetSession(node).IsLive() {
			probes.selectedNodes, probes.pendingNodes = append(probes.selectedNodes, node), append(probes.pendingNodes, node)
		}
	}
	for _, holder := range read.task.Record.Copies {
		addNode(holder.Node)
	}
	for index := range c.nodes.ListSessions() {
		addNode(c.nodes.ListSessions()[(c.nextReader+index)%len(c.nodes.ListSessions())].GetNode())
	}
}

func (c *Coordinator) handleProbeReply(read *archiveRead, node model.NodeID, reply *wire.TaskReply) {
	probes := &read.probes
	probes.pendingNodes = slices.DeleteFunc(probes.pendingNodes, func(other model.NodeID) bool { return other == node })
	if reply == nil {
		return
	}
	if reply.Error == "" && read.acceptsSubstitute() && (!read.isDirectory || read.isAtSeal(reply)) {
		probes.substituteNode, probes.substituteReply = node, reply
	}
	if partition := read.task.Record.Partition; reply.Evidence != nil && read.server != nil && read.access.evidence == nil && node != *read.server {
		c.overtakenServers[partition] = *read.server
		c.partitions.MarkDirty(partition)
	}
}

// LacksAccess reports whether another node has read more of record's archive than server has.
func (c *Coordinator) LacksAccess(record *model.Record, server model.NodeID) bool {
	overtaken, isOvertaken := c.overtakenServers[record.Partition]
	answer := c.GetAnswer(record)
	return isOvertaken && overtaken == server || answer != nil && answer.ServerWithoutAccess != nil && *answer.ServerWithoutAccess == server
}
