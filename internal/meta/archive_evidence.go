package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The leader has no access to the object store. Live nodes read the archive's evidence for it.

const (
	// archiveReadsPerNode and maxArchiveReadCount bound the reads that run at once.
	archiveReadsPerNode, maxArchiveReadCount = 8, 1024
	// An unanswered request is repeated after archiveRetryInterval, until archiveReadTimeout.
	archiveRetryInterval, archiveReadTimeout = time.Second, 5 * time.Minute
	// maxArchiveFailureCount reads must fail before the store counts as unreadable, and each live node's if needsEveryReader holds.
	// Otherwise a node's failure for another partition counts too, so that an outage does not have each node read each partition.
	maxArchiveFailureCount = 3
	// archiveSurveyTimeout is how long a diagnosis waits for the archive.
	archiveSurveyTimeout = 3 * time.Second
)

// archiveReadState schedules the reads.
type archiveReadState struct {
	// isPending has the partitions whose read is queued or running.
	isPending map[model.PartitionID]bool
	queue     []model.PartitionID
	// requestedAt has the time of the request of each pending read.
	requestedAt map[model.PartitionID]time.Duration
	// nextReader rotates through the sessions.
	nextReader int
	// overtakenServers has the server of each running read that has yet to reply, although another node has found a position.
	overtakenServers map[model.PartitionID]model.NodeID
	// hasLastReadFailed is the outcome of each node's last read, of any partition.
	hasLastReadFailed    map[model.NodeID]bool
	lastSuccessfulReader *model.NodeID
	// nextSealedEndsAt is when the leader repeats its wire.SealedEnds.
	nextSealedEndsAt time.Duration
}

func (s *archiveReadState) recordOutcome(reader model.NodeID, reply *wire.TaskReply) {
	if s.hasLastReadFailed[reader] = reply.Error != ""; reply.Error == "" {
		s.lastSuccessfulReader = &reader
	}
}

// archiveRead is one running read.
type archiveRead struct {
	task         *wire.Task
	reader       model.NodeID
	deadline     time.Duration
	failureCount int
	// searchDeadline ends the selection of further readers after maxArchiveFailureCount failures, but not the wait for a selected one.
	searchDeadline time.Duration
	// isDirectory is set if a store is a directory, whose content can differ between nodes.
	isDirectory bool
	// server is the node that serves the partition, or nil.
	server *model.NodeID
	access serverAccess
	probes archiveProbes
	// nodeError is the first error of any reply, which failedNode has sent.
	nodeError  string
	failedNode model.NodeID
	// result combines the replies of answeredNodes, of which matchCount have its position.
	result        wire.TaskReply
	answeredNodes []model.NodeID
	matchCount    int
}

// requestArchiveEvidence has partition planned again with a new answer.
func (l *Leader) requestArchiveEvidence(partition model.PartitionID) {
	state := &l.archiveReads
	if state.isPending == nil {
		state.isPending, state.requestedAt = map[model.PartitionID]bool{}, map[model.PartitionID]time.Duration{}
		state.hasLastReadFailed = map[model.NodeID]bool{}
	}
	if !state.isPending[partition] {
		state.isPending[partition], state.queue = true, append(state.queue, partition)
		state.requestedAt[partition] = l.now
		l.startArchiveReads()
	}
}

// isArchiveReadOverdue reports whether the read of partition has outlasted the repetition of an approval by the operator's tool.
// Without a live node, the store has not been asked.
func (l *Leader) isArchiveReadOverdue(partition model.PartitionID) bool {
	requestedAt, isPending := l.archiveReads.requestedAt[partition]
	return isPending && l.now-requestedAt >= 2*storeTimeout && l.mayHaveLiveNode()
}

func (l *Leader) startArchiveReads() {
	state, limit := &l.archiveReads, min(archiveReadsPerNode*len(l.sessions), maxArchiveReadCount)
	for len(state.queue) > 0 && len(state.isPending)-len(state.queue) < limit {
		record := l.getRecord(state.queue[0])
		state.queue = state.queue[1:]
		read := &archiveRead{
			task: &wire.Task{ID: l.newReplyID(), Kind: wire.TaskReadArchive, Record: record}, reader: l.takeNextReader(), deadline: l.now + archiveReadTimeout,
		}
		// An assembler knows whether the archive has failed to supply what it lists.
		if index := slices.IndexFunc(record.Copies, func(holder model.Copy) bool {
			return holder.Role == model.RoleAssembler && l.holdsRole(&holder) && l.canStoreEntries(holder.Node)
		}); index >= 0 {
			read.reader = record.Copies[index].Node
		}
		// Only the server's own access repairs or salvages a lost block.
		if server := l.getActiveServer(record.Partition); server != nil && (server.Role == model.RolePrimary || l.hasLostBlocks(record.Partition)) {
			read.reader, read.server = server.Node, new(server.Node)
		}
		read.isDirectory = l.hasDirectoryStore()
		l.sendArchiveRead(read)
	}
}

// takeNextReader returns the next live node, or any node if none is live.
func (l *Leader) takeNextReader() model.NodeID {
	state := &l.archiveReads
	for range l.sessions {
		if state.nextReader = (state.nextReader + 1) % len(l.sessions); l.sessions[state.nextReader].isLive() {
			break
		}
	}
	return l.sessions[state.nextReader].node
}

func (l *Leader) sendArchiveRead(read *archiveRead) {
	var reply *wire.TaskReply
	collect := func(node model.NodeID, message wire.Message) {
		if received, _ := message.(*wire.TaskReply); node == read.reader {
			reply = received
		} else {
			l.handleProbeReply(read, node, received)
		}
	}
	nodes := append([]model.NodeID{read.reader}, read.probes.pendingNodes...)
	getTask := func(model.NodeID) wire.Message { return read.task }
	l.askNodes(read.task.ID, nodes, getTask, archiveRetryInterval, collect, func(_ []model.NodeID, err error) {
		if err == nil {
			l.handleArchiveReply(read, reply)
		}
	})
}

// handleArchiveReply ends or repeats read. reply is nil after a timeout.
func (l *Leader) handleArchiveReply(read *archiveRead, reply *wire.TaskReply) {
	if reply == nil && read.probes.substituteReply != nil {
		read.reader, reply = read.probes.substituteNode, read.probes.substituteReply
	}
	if reply == nil && l.now >= read.deadline {
		reply = &wire.TaskReply{Error: "no answer within " + archiveReadTimeout.String()}
	}
	if reply == nil && l.getSession(read.reader).isLive() {
		l.selectProbedNodes(read)
		l.sendArchiveRead(read)
		return
	}
	if reply != nil {
		read.addReply(reply, l.now)
		l.archiveReads.recordOutcome(read.reader, reply)
	}
	if reader, isFound := l.selectNextReader(read); isFound {
		read.reader, read.probes = reader, archiveProbes{}
		l.sendArchiveRead(read)
		return
	}
	record := read.task.Record
	state := &l.partitions[record.Partition]
	// The position of another branch would hide the decrees of record from the loss report.
	if archived := read.result.Record; archived != nil && !l.state.Contains(archived.Revision) {
		read.result = wire.TaskReply{Error: archive.ErrForked.Error()}
	}
	state.SetArchiveAnswer(record, &read.result, l.now)
	l.completeArchiveAnswer(read)
	state.rebuild.size = max(state.rebuild.size, read.result.CheckpointSize)
	delete(l.archiveReads.isPending, record.Partition)
	delete(l.archiveReads.requestedAt, record.Partition)
	l.markDirty(record.Partition)
	l.startArchiveReads()
}

// needsArchive reports whether the archive may reduce the loss of found.
func (l *Leader) needsArchive(found *finding) bool {
	return found.decision.Problem != recovery.ProblemNone && l.cluster.HasArchive(found.record) && l.getActiveServer(found.record.Partition) == nil
}

// mayBenefitFromArchive is needsArchive, and also holds for lost blocks, which the nodes repair from a readable archive.
func (l *Leader) mayBenefitFromArchive(found *finding) bool {
	loss := found.decision.Loss
	return l.needsArchive(found) || loss != nil && len(loss.Blocks) > 0 && l.cluster.HasArchive(found.record)
}

// addArchiveToSurvey decides again those of findings that the archive may improve, and then calls done. evidence has
// the answers of each finding's nodes. A survey of one partition, as before an approval, takes no earlier answer on trust.
func (l *Leader) addArchiveToSurvey(findings []finding, evidence [][]model.Evidence, done func(error)) {
	var awaited []model.PartitionID
	for index := range findings {
		record := findings[index].record
		if l.mayBenefitFromArchive(&findings[index]) && (len(findings) == 1 || !l.partitions[record.Partition].GetArchiveAnswer(record).IsCurrent(l.now)) {
			awaited = append(awaited, record.Partition)
			l.requestArchiveEvidence(record.Partition)
		}
	}
	finish := func(err error) {
		for index := range findings {
			found := &findings[index]
			if answer := l.partitions[found.record.Partition].GetArchiveAnswer(found.record); answer != nil && l.needsArchive(found) {
				found.decision = l.evaluateEvidence(answer.CompleteRecord(found.record), found.decision.Floor, answer.AppendEvidence(evidence[index], found.record.Epoch))
			}
		}
		done(err)
	}
	if len(awaited) == 0 || !l.mayHaveLiveNode() {
		finish(nil)
		return
	}
	l.startOperation(archiveSurveyTimeout, &operation{finish: finish, isComplete: func() bool {
		for len(awaited) > 0 && !l.archiveReads.isPending[awaited[0]] {
			awaited = awaited[1:]
		}
		return len(awaited) == 0
	}})
}

// explainArchive continues the reason of a diagnosis that lacks the archive among its survivors.
func (l *Leader) explainArchive(found *finding) string {
	switch answer := l.partitions[found.record.Partition].GetArchiveAnswer(found.record); {
	case !l.mayBenefitFromArchive(found):
		return ""
	case found.decision.UsesArchive():
		return explainPartialRead(answer)
	case l.checkServerArchiveAccess(found) != nil:
		return "; " + l.checkServerArchiveAccess(found).Error()
	case l.isArchiveReadPending(found):
		return "; the archive has NOT been read yet, and may hold more: diagnose again before an approval"
	case answer.Error != "":
		return "; the archive could NOT be read, and may hold more: repair the access to it before an approval (" + answer.Error + ")"
	case l.isDirectoryEmpty(found):
		return "; " + api.ArchiveNotFoundWarning + ", and may hold more: no live node has a restorable position in its directory, " +
			"so check that it is mounted before an approval"
	case !l.needsArchive(found) || answer.PartialError != "":
		return explainPartialRead(answer)
	default:
		return "; the archive holds no restorable position"
	}
}
