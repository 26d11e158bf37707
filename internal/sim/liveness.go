package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

// settleRoundCount bounds the rounds of one second in which a cluster without faults must become healthy.
const settleRoundCount = 30

// checkLiveness ends the faults. Every partition must then become healthy and writable, and without an
// approval if its surviving data holds a proof.
func (s *schedule) checkLiveness() error {
	s.tracef("the faults end")
	s.Filter = nil
	s.Heal()
	s.Run(time.Second) // Operator requests that are in flight end.
	if s.meta.leader == nil {
		s.ElectLeader()
	}
	for _, node := range s.Nodes {
		node.Disk.SetFreeBytes(nil)
		node.Resume()
		if s.machines[node.ID].needsRestart {
			node.Kill() // A failed disk and a drain end with the next start.
		}
	}
	var err error
	for round := range settleRoundCount {
		// A node may still be finishing a clean shutdown.
		for _, node := range s.Nodes {
			node.Start()
			if !node.IsRunning() && s.machines[node.ID].hasDamagedLog && s.machines[node.ID].hasReplacedDisk {
				node.Wipe() // A disk with a mostly unreadable log file is replaced.
			}
		}
		if s.GetState().Policy.Paused {
			_, _ = s.SetRebuild(admin.RebuildChange{Paused: new(false)})
		}
		if s.options.Manual {
			_, _ = s.Recover()
		}
		err = s.verifyService(round)
		if err == nil || s.Err() != nil {
			break
		}
		s.Run(200 * time.Millisecond)
	}
	return cmp.Or(s.Err(), err)
}

// verifyService returns nil if every partition is healthy, writable and readable. It approves the losses that
// the real damage explains.
func (s *schedule) verifyService(round int) error {
	isHealthy := s.RunUntil(time.Second, s.IsHealthy)
	if slices.ContainsFunc(s.Nodes, func(node *Node) bool { return !node.IsRunning() }) {
		return fmt.Errorf("liveness: a node does not run: %v", s.listExitErrors())
	}
	if isHealthy && slices.ContainsFunc(s.machines, func(truth machineTruth) bool { return truth.hasDamagedTables }) {
		if _, err := s.RunTask(proto.TaskScrub); err != nil {
			return fmt.Errorf("liveness: scrub: %w", err)
		}
	}
	var problem error
	for partition := range proto.PartitionID(s.Config.Partitions) {
		diagnosis, err := s.Diagnose(partition)
		switch {
		case err != nil:
			return err
		case diagnosis.Loss != nil:
			problem = fmt.Errorf("liveness: partition %d is %s: %s", partition, diagnosis.State, diagnosis.Reason)
			if round >= 2 && s.isLossExplained(partition, diagnosis.Loss.LastDecreeSource) {
				_, _ = s.Approve(partition, diagnosis.Loss.Token)
			}
		case !isHealthy:
			problem = cmp.Or(problem, fmt.Errorf("liveness: partition %d is %s: %s", partition, diagnosis.State, diagnosis.Reason))
		}
	}
	if problem != nil {
		return problem
	}
	if counts := s.GetLeader().GetStatus().Partitions; counts.Healthy != s.Config.Partitions {
		return fmt.Errorf("every partition is healthy, and the status counts %v", counts)
	}
	for index := range s.keyCount {
		if call := s.Get(fmt.Sprintf("key%d", index)); !call.IsOK() {
			return fmt.Errorf("liveness: a read of %s failed: %+v", call.Key, call.Response)
		}
	}
	for index := range 2 * s.Config.Partitions {
		if call := s.Put(fmt.Sprintf("probe%d", 3*index)); !call.IsOK() {
			return fmt.Errorf("liveness: a write of %s failed: %+v", call.Key, call.Response)
		}
	}
	return nil
}

func (s *schedule) listExitErrors() (exitErrors []error) {
	for _, node := range s.Nodes {
		exitErrors = append(exitErrors, node.ExitErr)
	}
	return exitErrors
}

// isLossExplained reports whether what really happened to the machines leaves partition without a proof. It
// does not use the decision under test.
func (s *schedule) isLossExplained(partition proto.PartitionID, source string) bool {
	record := s.GetRecord(partition)
	if source == recovery.SourceBlock {
		return slices.ContainsFunc(s.machines, func(truth machineTruth) bool { return truth.hasDamagedTables })
	}
	if record.Sealed {
		// Any copy that holds the sealed position intact is a proof.
		return !slices.ContainsFunc(record.Copies, func(holder proto.Copy) bool {
			r, sealed := s.Nodes[holder.Node].GetReplica(partition), record.LastSeal().Position.Decree
			return sealed == 0 || r != nil && r.GetPrepared() >= sealed
		})
	}
	witnessCount := 0
	for _, member := range record.WriteSet {
		truth, r := s.machines[member.Node], s.Nodes[member.Node].GetReplica(partition)
		isNewGeneration := s.GetState().GetNode(member.Node).Generation != member.Generation
		if truth.hasReplacedDisk && (isNewGeneration || truth.hasDamagedLog) || r != nil && r.CountDamagedEntries() > 0 {
			continue
		}
		witnessCount++
		if !truth.hasLostPower && !truth.hasReplacedDisk {
			return false
		}
	}
	return witnessCount < 2 || s.hasDamagedEntries(partition)
}

func (s *schedule) hasDamagedEntries(partition proto.PartitionID) bool {
	return slices.ContainsFunc(s.Nodes, func(node *Node) bool {
		r := node.GetReplica(partition)
		return r != nil && r.CountDamagedEntries() > 0
	})
}
