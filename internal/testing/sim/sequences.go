package sim

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// writeDuration is the time in which nearly every write is prepared.
const writeDuration = 15 * time.Millisecond

// writeSet is the members of an open partition at the start of a fault sequence. backups is in random order.
type writeSet struct {
	partition model.PartitionID
	primary   *Node
	backups   []*Node
}

func (w writeSet) listMembers() []*Node { return append([]*Node{w.primary}, w.backups...) }

// faultSequences lists correlated faults of one write set. They reach states that need three or more independent faults in order.
var faultSequences = []func(*schedule, writeSet){
	(*schedule).cutWriteSetFromMeta, (*schedule).decommissionCutPrimary, (*schedule).restartPromotedLearner,
	(*schedule).delayAcksAcrossGrants, (*schedule).replaceLeaderDuringFence, (*schedule).leaveVoidDonor, (*schedule).leaveVoidCheckpoint,
	(*schedule).changeEvidenceDuringApproval, (*schedule).damageLastWrite, (*schedule).loseTailAfterStop, (*schedule).loseTruncation,
	(*schedule).damageEarlierWrite,
}

// startSequence runs sequence on a random partition, if that is open.
func (s *schedule) startSequence(sequence func(*schedule, writeSet)) {
	record := s.GetRecord(model.PartitionID(s.random.IntN(s.Config.Partitions)))
	if record == nil || record.Sealed {
		return
	}
	members := writeSet{partition: record.Partition, primary: s.Nodes[record.FindServer().Node]}
	for _, index := range s.random.Perm(len(record.Copies)) {
		if holder := record.Copies[index]; holder.Role == model.RoleBackup {
			members.backups = append(members.backups, s.Nodes[holder.Node])
		}
	}
	sequence(s, members)
}

// sendWrites sends count writes of valueSize bytes to node's copy of partition, and returns the last.
func (s *schedule) sendWrites(node *Node, partition model.PartitionID, count, valueSize int) (last *Call) {
	s.SetValueSize(valueSize)
	for index := 0; count > 0; {
		if key := fmt.Sprintf("key%d", index); s.Config.GetKeyMap().FindPartition([]byte(key)) == partition {
			last = s.Send(node.ID, wire.OperationSet, key)
			count--
		} else {
			index++
		}
	}
	return last
}

func (s *schedule) restartNode(node *Node) {
	s.killNode(node)
	node.Start()
}

// approveDuring approves the reported losses a few times a second, for duration.
func (s *schedule) approveDuring(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += s.drawDuration(100*time.Millisecond, 500*time.Millisecond) {
		s.runDuringFaults(delay, func() { s.approveLoss(nil) })
	}
}

// cutWriteSetFromMeta lets a write set serve without the metadata service, up to its decree limit or its isolation timeout.
// Meanwhile an operator may approve its loss, and replace the primary's disk.
func (s *schedule) cutWriteSetFromMeta(members writeSet) {
	const maxWriteCount = 2 * model.MinDecreeLead
	duration := s.Config.Settings.IsolationTimeout + s.drawPause()
	for _, node := range members.listMembers() {
		s.blockMeta(node, duration)
	}
	switch s.random.IntN(3) {
	case 0:
		s.sendWrites(members.primary, members.partition, int(maxWriteCount), 8)
	case 1:
		s.runDuringFaults(s.drawPause(), func() { s.wipeNode(members.primary) })
		fallthrough
	default:
		s.approveDuring(duration)
	}
}

// decommissionCutPrimary decommissions a primary that returns to a new leader after its copy has left the record.
func (s *schedule) decommissionCutPrimary(members writeSet) {
	duration := 1500*time.Millisecond + s.drawPause()
	s.blockMeta(members.primary, duration)
	s.unroutedNode = members.primary // An idle primary sends no request that would make the leader answer with the record.
	s.addOpenTrigger(members.partition, func(*Node) { s.decommissionNode(members.primary) })
	s.runDuringFaults(duration-time.Millisecond, s.ElectLeader)
}

// restartPromotedLearner makes a primary repeat its promotion request after the learner has a new grant.
func (s *schedule) restartPromotedLearner(members writeSet) {
	s.restartNode(members.backups[0])
	s.addTrigger(transitionPromotionRequest, members.backups[0], func(learner *Node) {
		s.blockDirections(time.Second, [2]Address{Meta, members.primary.Address()})
		s.restartNode(learner)
	})
}

// delayAcksAcrossGrants delivers the acknowledgements of a backup after it has been dropped and has become a learner.
func (s *schedule) delayAcksAcrossGrants(members writeSet) {
	backup := members.backups[0]
	heal := s.blockDirections(5*time.Second, [2]Address{backup.Address(), members.primary.Address()})
	s.sendWrites(members.primary, members.partition, 1, 8)
	s.addTrigger(transitionLearnerGrant, backup, func(*Node) {
		s.blockDirections(s.drawPause(), [2]Address{Meta, backup.Address()})
		s.runDuringFaults(s.drawDuration(0, 10*networkLatency), heal)
	})
}

// replaceLeaderDuringFence has a backup answer the fence of one leader to the next, whose own fence may be lost.
func (s *schedule) replaceLeaderDuringFence(members writeSet) {
	backup, end := members.backups[0], s.now+s.drawDuration(200*time.Millisecond, 1500*time.Millisecond)
	backup.StallDisk(end - s.now)
	s.sendWrites(members.primary, members.partition, 1, 8)
	s.runDuringFaults(writeDuration, func() { s.restartNode(members.primary) })
	s.addTrigger(transitionFence, backup, func(*Node) {
		s.ElectLeader()
		s.Filter = func(_, to Address, message wire.Message) Fate {
			if _, isFence := message.(*wire.Fence); isFence && to == backup.Address() && s.now < end {
				return Drop
			}
			return Deliver
		}
	})
}

// leaveVoidCheckpoint is leaveVoidDonor with an approval that voids the former primary's checkpoint.
func (s *schedule) leaveVoidCheckpoint(members writeSet) {
	if r := members.primary.GetReplica(members.partition); r != nil {
		r.RequestCheckpoint()
	}
	s.runDuringFaults(200*time.Millisecond, func() {
		s.leaveVoidDonor(members)
		for _, backup := range members.backups {
			s.wipeNode(backup)
			backup.Start()
		}
		s.approveDuring(2 * time.Second)
	})
}

// leaveVoidDonor keeps a former primary from learning of the seal that voids its last entries. Its successor then fails as the
// only source of the next seal, so that the assemblers ask the former primary.
func (s *schedule) leaveVoidDonor(members writeSet) {
	s.blockMeta(members.primary, s.faultsEnd)
	healOutbound := s.blockOutbound(members.primary, s.faultsEnd)
	s.sendWrites(members.primary, members.partition, 2, 8)
	s.addOpenTrigger(members.partition, func(successor *Node) {
		healOutbound()
		s.blockOutbound(successor, time.Second)
		s.runDuringFaults(writeDuration, func() { s.sendWrites(successor, members.partition, 2, 8) })
		s.runDuringFaults(2*writeDuration, func() {
			for _, node := range s.Nodes {
				if node != members.primary {
					s.restartNode(node)
				}
			}
		})
	})
}

// changeEvidenceDuringApproval leaves one unverified copy, which fails between the survey and the fence of an approval.
func (s *schedule) changeEvidenceDuringApproval(members writeSet) {
	for _, node := range s.Nodes {
		if node == members.primary {
			s.cutPower(node)
		} else {
			s.wipeNode(node)
		}
	}
	s.approveDuring(3 * time.Second)
	s.addTrigger(transitionApprovalRequest, nil, func(*Node) { s.addTrigger(transitionFence, members.primary, s.killNode) })
}
