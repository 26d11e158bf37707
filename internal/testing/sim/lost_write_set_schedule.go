package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/markproof"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// writeSetAbsence outlasts a diagnosis, an approval and an election.
const writeSetAbsence = 4 * time.Second

// RunLostWriteSetSchedule is RunSchedule for a larger cluster, in which whole write sets disappear while their mark holders remain or return.
func RunLostWriteSetSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newShapedSchedule(seed, trace, 6+int(seed%3), 8)
	s.faults = append(s.faults[:1], (*schedule).changeHolderCount, (*schedule).killNode, (*schedule).replaceLeader)[:1+s.random.IntN(4)]
	s.faultsEnd, s.keyCount, s.burstInterval = s.faultsEnd+2*writeSetAbsence, 32, s.burstInterval/4
	if seed/3%2 == 0 {
		s.After(0, func() { s.setSettingsUntilStored([]string{"archive=" + string(ArchiveURL)}) })
	}
	for delay := s.drawDuration(time.Second, 3*time.Second); delay < s.faultsEnd; delay += writeSetAbsence + 2*s.drawPause() {
		s.After(delay, s.loseWriteSet)
	}
	return s.run(func() error { return nil })
}

// RunAbsentWriteSetSchedule is RunLostWriteSetSchedule with an archive, and one absence that outlasts markproof.Delay. The other faults
// begin when the seals by marks are due, because each election restarts that wait.
func RunAbsentWriteSetSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newShapedSchedule(seed, trace, 6+int(seed%3), 8)
	start := s.drawDuration(2*time.Second, 4*time.Second)
	quietPeriod := s.Config.Settings.IsolationTimeout + markproof.Delay + s.drawDuration(0, 3*time.Second)
	absence := quietPeriod + s.drawDuration(0, writeSetAbsence)
	s.faultsEnd, s.keyCount, s.burstInterval = start+quietPeriod+writeSetAbsence, 32, 4*s.burstInterval
	return s.runWithFaults(func() {
		s.After(0, func() { s.setSettingsUntilStored([]string{"archive=" + string(ArchiveURL)}) })
		s.After(0, s.sendBurst)
		s.startMonitor(s.handleTransition, s.checkApprovalIsNeeded)
		s.Run(start)
		s.removeWriteSet(absence)
		s.Run(quietPeriod)
		s.startFaults()
		s.Run(writeSetAbsence)
	}, func() error { return nil })
}

func (s *schedule) loseWriteSet() {
	if !s.removeWriteSet(writeSetAbsence) {
		return
	}
	for delay := time.Duration(0); delay < writeSetAbsence; delay += s.drawDuration(100*time.Millisecond, 500*time.Millisecond) {
		s.runDuringFaults(delay, s.checkMarkBounds)
	}
	s.runDuringFaults(s.drawPause(), func() { s.approveDuring(writeSetAbsence) })
}

// removeWriteSet cuts the power of a write set, or its connections to the metadata service, for absence. The other nodes may lose power
// with it, and the lying disk is often one of its holders. It returns false if no record exists yet.
func (s *schedule) removeWriteSet(absence time.Duration) bool {
	record := s.GetRecord(model.PartitionID(s.random.IntN(s.Config.Partitions)))
	if record == nil {
		return false
	}
	s.countFault("lost write set", record.Partition)
	s.sendRequests(8)
	isCutOff, isSiteOutage := s.random.IntN(4) == 0, s.random.IntN(3) != 0
	s.After(s.drawDuration(0, 5*time.Millisecond), func() {
		for _, node := range s.Nodes {
			isMember := slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Node == node.ID })
			if isMember && isCutOff {
				s.blockMeta(node, absence)
			} else if isMember {
				s.cutPowerFor(node, absence)
			} else if isSiteOutage && !isCutOff || node == s.lossyNode {
				s.cutPowerFor(node, s.drawPause()/4)
			}
		}
	})
	return true
}

func (s *schedule) cutPowerFor(node *Node, duration time.Duration) {
	truth, cut := &s.machines[node.ID], fault.PowerCut{Torn: s.random.IntN(2) == 0, Seed: s.random.Uint64()}
	if truth.losesPowerOnExit = false; node == s.lossyNode && s.random.IntN(4) != 0 {
		truth.hasReplacedDisk, cut.LoseSynced = true, 1+s.drawPause()
	}
	node.CutPower(cut)
	s.runDuringFaults(duration, node.Start)
}

// checkMarkBounds requires that each report that marks end reaches every write that was acknowledged before its diagnosis.
func (s *schedule) checkMarkBounds() {
	acknowledged, decisionCounts := make([]model.Decree, s.Config.Partitions), make([]int, s.Config.Partitions)
	for partition, truth := range s.checker.partitions {
		for _, write := range truth.acknowledged {
			acknowledged[partition] = max(acknowledged[partition], write.Response.Decree)
		}
		decisionCounts[partition] = len(truth.decisions)
	}
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) }, func(diagnosis api.Diagnosis, err error) {
		for _, found := range diagnosis.Partitions {
			if err != nil || found.Loss == nil || found.Loss.LastDecreeSource != recovery.SourceRemoteMark ||
				decisionCounts[found.ID] != len(s.checker.partitions[found.ID].decisions) {
				continue
			}
			if s.Coverage["checked range that ends by remote_mark"]++; found.Loss.LastDecree < acknowledged[found.ID] {
				s.failf("P1: marks end the range of partition %d at decree %d, and decree %d is acknowledged", found.ID, found.Loss.LastDecree, acknowledged[found.ID])
			}
		}
	})
}
