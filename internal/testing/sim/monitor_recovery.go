package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// slowSyncInterval is far below the time without a group commit after which a node may take its disk to be stalled.
const slowSyncInterval = 300 * time.Millisecond

// checkFence requires that a new leader's ballots are above those of all earlier leaders, stored or not.
func (m *monitor) checkFence(leader *process, receiver *observedRun, fence *wire.Fence) {
	if fence.Survey != 0 || m.meta.leader == nil || m.meta.leader.process != leader {
		return
	}
	m.onTransition(transitionFence, receiver.machine)
	for _, item := range fence.Items {
		switch partition := &m.partitions[item.Partition]; {
		case item.Ballot > partition.fence:
			partition.fence, partition.fenceSender = item.Ballot, leader
		case item.Ballot > partition.record.Ballot && partition.fenceSender != leader:
			m.failf("I3: partition %d is fenced at ballot %d, and an earlier leader has issued %d", item.Partition, item.Ballot, partition.fence)
		}
	}
}

// checkEvidence requires that a run with a working disk syncs its entries before it answers a fence, and that a member with a
// verified tail still has what it acknowledged.
func (m *monitor) checkEvidence(run *observedRun, reply *wire.FenceReply) {
	if reply.Survey != 0 {
		return
	}
	m.onTransition(transitionPromise, run.machine)
	m.onTransition(transitionEvidence, run.machine)
	hasWorkingDisk := m.now-run.syncedAt < slowSyncInterval && m.now-run.slowSyncAt > slowSyncInterval
	for _, evidence := range reply.Evidence {
		partition, observed := &m.partitions[evidence.Partition], &run.replicas[evidence.Partition]
		key := grantKey{run.machine.ID, evidence.Epoch}
		partition.evidence[key], observed.promised = append(partition.evidence[key], evidence), max(observed.promised, evidence.Promised)
		if run.isHandlingFence && hasWorkingDisk && run.node.GetReplica(evidence.Partition).GetLastDecree() > observed.synced {
			m.failf("I3: %v answers the fence of partition %d with unsynced entries after decree %d", run.address, evidence.Partition, observed.synced)
		}
		grant := partition.record.FindCopy(run.machine.ID)
		if grant == nil || !grant.Role.IsMember() || grant.GetMember() != evidence.Member || evidence.Epoch != partition.record.Epoch {
			continue
		}
		if committed := partition.committed[partition.record.Ballot]; evidence.Tail == model.TailVerified && evidence.GetPrepared().Decree < committed {
			m.failf("P2: the witness %v has a verified tail at decree %d of partition %d, and %d is committed",
				run.address, evidence.GetPrepared().Decree, evidence.Partition, committed)
		}
	}
}

// checkDecisions examines the seal or the approval, if any, that follows the record previous.
func (m *monitor) checkDecisions(previous *model.Record, stored *metastate.Partition) {
	record := stored.Record
	for _, event := range stored.GetEvents() {
		if event.Epoch != record.Epoch {
			continue
		}
		if event.Kind == metastate.EventApproval && !slices.Contains(m.checker.approvedTokens, event.Loss.Token) {
			m.failf("P1: partition %d stored the approval of token %s, which no operator submitted", record.Partition, event.Loss.Token)
		}
		if event.Kind == metastate.EventApproval {
			m.onApproval(previous, &event)
		}
		if event.Kind == metastate.EventSeal {
			m.checkWitnesses(previous, record.LastSeal().Fence, event.Evidence)
		}
	}
	if record.LastSeal().Fence != previous.LastSeal().Fence {
		m.onTransition(transitionSeal, m.Nodes[record.Copies[m.random.IntN(len(record.Copies))].Node])
		m.checkClipping(record)
	}
}

// checkWitnesses requires that each witness of a seal has promised its fence, with a log that has lost no unidentified record.
func (m *monitor) checkWitnesses(previous *model.Record, fence model.Ballot, survivors []metastate.SurvivorSummary) {
	isWitness := func(evidence model.Evidence) bool {
		return evidence.Promised >= fence && evidence.Tail != model.TailUnbounded
	}
	for _, survivor := range survivors {
		answers := m.partitions[previous.Partition].evidence[grantKey{survivor.Node, previous.Epoch}]
		if survivor.Witness && !slices.ContainsFunc(answers, isWitness) {
			m.failf("P2: n%d is a witness of partition %d at fence %d with the evidence %+v", survivor.Node, previous.Partition, fence, answers)
		}
	}
}

// checkClipping evaluates the running copies, which have yet to learn of record's seal, as a diagnosis would. It requires that
// exactly their void entries are disregarded.
func (m *monitor) checkClipping(record *model.Record) {
	for _, node := range m.Nodes {
		r := node.GetReplica(record.Partition)
		if r == nil {
			continue
		}
		evidence := r.GetEvidence(record.Epoch, model.Member{Node: node.ID})
		survivor, sealed := recovery.NewSurvivor(record, evidence), record.LastSeal().Position
		last, clipped := evidence.GetPrepared(), survivor.GetPrepared()
		if !isClippedCorrectly(record, &evidence, &survivor) {
			m.failf("P2: the seal of partition %d at decree %d clips n%d from decree %d to %d, with %d committed",
				record.Partition, sealed.Decree, node.ID, last.Decree, clipped.Decree, survivor.Committed.Decree)
		}
	}
}

// isClippedCorrectly reports whether survivor is a correct result of clipping evidence by the seals of record.
func isClippedCorrectly(record *model.Record, evidence *model.Evidence, survivor *recovery.Survivor) bool {
	sealed, last, clipped := record.LastSeal().Position, evidence.GetPrepared(), survivor.GetPrepared()
	if record.IsVoid(clipped) || survivor.Committed.Decree > clipped.Decree {
		return false
	}
	if last.Ballot != sealed.Ballot || last.Decree < sealed.Decree || evidence.Checkpoint.Decree > sealed.Decree {
		return true
	}
	if evidence.Tail != model.TailUnbounded {
		return clipped.Decree == sealed.Decree
	}
	// A log that has lost records may lack the sealed entry, or hold void entries before it if it lost a truncation record.
	expected := findEndBeforeVoidEntry(record, evidence)
	if !record.IsValid(expected, evidence.Checkpoint.Decree) {
		return clipped.Decree < expected.Decree && record.IsValid(clipped, evidence.Checkpoint.Decree)
	}
	return clipped.Decree == expected.Decree
}

// findEndBeforeVoidEntry returns the ballot and decree of the last entry of evidence that precedes all of its void entries.
func findEndBeforeVoidEntry(record *model.Record, evidence *model.Evidence) model.Position {
	end := evidence.Checkpoint
	for _, span := range evidence.Spans {
		for decree := span.First; decree <= span.Last.Decree; decree++ {
			position := model.Position{Ballot: span.Last.Ballot, Decree: decree}
			if record.IsVoid(position) {
				return end
			}
			end = position
		}
	}
	return end
}
