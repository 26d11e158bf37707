package sim

import (
	"cmp"
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// grantKey identifies one grant of a role in a partition.
type grantKey struct {
	node  model.NodeID
	since model.Epoch
}

// observedPartition is what the monitor has seen of one partition.
type observedPartition struct {
	record *model.Record
	// acknowledged holds the highest prepared point that has been delivered under each grant.
	acknowledged map[grantKey]model.Decree
	// isPromotionRequested holds the grants of the learners that a primary has asked to promote.
	isPromotionRequested map[grantKey]bool
	// committed holds the committed point of each ballot's primary.
	committed map[model.Ballot]model.Decree
	// installs maps each encoded manifest to the lowest decree that installs it. A primary may repeat a void install.
	installs map[string]model.Decree
	// fence is the highest ballot of a fence, and fenceSender the leader that first sent it.
	fence       model.Ballot
	fenceSender *process
	// evidence holds the answers to fences, by node and epoch.
	evidence map[grantKey][]model.Evidence
}

func newObservedPartition() observedPartition {
	return observedPartition{
		acknowledged: make(map[grantKey]model.Decree), isPromotionRequested: make(map[grantKey]bool),
		committed: make(map[model.Ballot]model.Decree), installs: make(map[string]model.Decree),
		evidence: make(map[grantKey][]model.Evidence),
	}
}

func (m *monitor) observeAcks(sender *observedRun, acks []wire.Ack) {
	for _, ack := range acks {
		acknowledged, key := m.partitions[ack.Partition].acknowledged, grantKey{sender.machine.ID, ack.Since}
		acknowledged[key] = max(acknowledged[key], ack.Prepared)
	}
}

func (m *monitor) observeInstalls(batch *wire.Replication) {
	for _, prepare := range batch.Prepares {
		installs := m.partitions[prepare.Partition].installs
		for _, entry := range prepare.Entries {
			if entry.Kind == model.EntryInstall {
				installs[string(entry.Key)] = min(entry.Decree, cmp.Or(installs[string(entry.Key)], entry.Decree))
			}
		}
	}
}

// checkChangeRequests requires that a primary asks to promote only a learner that has answered under its present grant.
func (m *monitor) checkChangeRequests(run *observedRun, changes []wire.ChangeRequest) {
	for _, change := range changes {
		m.onTransition(transitionPromise, run.machine)
		if change.Kind != wire.ChangePromote {
			continue
		}
		partition, key := &m.partitions[change.Partition], grantKey{change.Node, change.Since}
		if _, hasAnswered := partition.acknowledged[key]; !hasAnswered {
			m.failf("I2: %v asks to promote n%d in partition %d without an Ack of grant %d", run.address, key.node, change.Partition, key.since)
		}
		partition.isPromotionRequested[key] = true
		m.onTransition(transitionPromotionRequest, m.Nodes[change.Node])
	}
}

// checkGrants reports the new roles of record, and requires a primary's request for each promotion.
func (m *monitor) checkGrants(previous, record *model.Record) {
	for _, grant := range record.Copies {
		if former := previous.FindCopy(grant.Node); former != nil && former.Role == grant.Role && former.Since == grant.Since {
			continue
		}
		switch node := m.Nodes[grant.Node]; {
		case grant.Role == model.RolePrimary:
			m.onTransition(transitionOpen, node)
		case grant.Role == model.RoleReader:
			m.onTransition(transitionReaderGrant, node)
		case grant.Role == model.RoleLearner:
			m.onTransition(transitionLearnerGrant, node)
		case grant.Role == model.RoleBackup && previous.Ballot == record.Ballot:
			m.onTransition(transitionPromotion, node)
			if !m.partitions[record.Partition].isPromotionRequested[grantKey{grant.Node, grant.Since}] {
				m.failf("I2: n%d joined the write set of partition %d without a request for grant %d", grant.Node, record.Partition, grant.Since)
			}
		}
	}
}

// checkRuns checks every running replica after a step.
func (m *monitor) checkRuns() {
	for _, node := range m.listMachines() {
		if node.run == nil {
			continue
		}
		run := m.runs[node.run.process]
		for index := range run.replicas {
			if r := run.node.GetReplica(model.PartitionID(index)); r != nil {
				m.checkReplica(node, r, &run.replicas[index])
			}
		}
	}
}

func (m *monitor) checkReplica(node *Node, r *replica.Replica, observed *observedReplica) {
	partition, role := r.GetPartition(), r.GetRole()
	if r.GetPrepared() > observed.synced {
		m.failf("I1: n%d has prepared decree %d of partition %d, and synced %d", node.ID, r.GetPrepared(), partition, observed.synced)
	}
	if ballot := r.GetProgress().Ballot; role != model.RoleNone && ballot < observed.promised {
		m.failf("I3: n%d has a role in partition %d under ballot %d, and has promised %d", node.ID, partition, ballot, observed.promised)
	}
	if manifest := r.GetManifest(); manifest != observed.manifest {
		if observed.manifest != nil {
			m.onTransition(transitionInstall, node)
		}
		observed.manifest = manifest
		if decree := m.partitions[partition].installs[string(model.Append(nil, manifest))]; decree > m.checker.partitions[partition].highestCommitted {
			m.failf("I1: n%d has installed the manifest of the uncommitted decree %d of partition %d", node.ID, decree, partition)
		}
	}
	if role == model.RolePrimary {
		m.checkCommittedPoint(node, r)
	}
	if last := r.GetLastDecree(); role == model.RoleAssembler && last != observed.assembled {
		observed.assembled = last
		m.checkEntries(node, r)
	}
	if role != model.RoleNone && !observed.isChainChecked {
		observed.isChainChecked = true
		m.checkEntries(node, r)
	}
}

// checkCommittedPoint requires that a primary waits for each backup, and for each learner from its promotion request on.
func (m *monitor) checkCommittedPoint(node *Node, primary *replica.Replica) {
	progress, record := primary.GetProgress(), primary.GetRecord()
	partition := &m.partitions[progress.Partition]
	if progress.Committed <= max(partition.committed[progress.Ballot], record.LastSeal().Position.Decree) {
		return
	}
	partition.committed[progress.Ballot] = progress.Committed
	for _, grant := range record.Copies {
		key := grantKey{grant.Node, grant.Since}
		if (grant.Role == model.RoleBackup || partition.isPromotionRequested[key]) && partition.acknowledged[key] < progress.Committed {
			m.failf("I2: n%d has committed decree %d of partition %d, and n%d has acknowledged %d",
				node.ID, progress.Committed, progress.Partition, grant.Node, partition.acknowledged[key])
		}
	}
}

// checkEntries requires that the log of a role holder is one digest chain, of which no seal voids any part.
func (m *monitor) checkEntries(node *Node, r *replica.Replica) {
	last := r.GetManifest().Position
	for _, stored := range r.CaptureEntries(math.MaxInt64)(nil) {
		var header model.LogHeader
		m.checkError(model.Decode(stored.Header, &header))
		entry := &header.Entry.Entry
		if entry.Decree <= last.Decree {
			continue // It belongs to a replaced checkpoint.
		}
		if entry.Value = stored.Payload; !stored.Damaged && entry.Digest != entry.ComputeDigest(r.GetPartition(), last.Digest) {
			m.failf("P6: decree %d of partition %d on n%d does not chain from decree %d", entry.Decree, r.GetPartition(), node.ID, last.Decree)
		}
		last = entry.Position()
	}
	if r.GetRecord().IsVoid(last) {
		m.failf("P6: n%d has a role in partition %d with the void decree %d of ballot %d", node.ID, r.GetPartition(), last.Decree, last.Ballot)
	}
}
