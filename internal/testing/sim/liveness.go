package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// settleRoundCount bounds the rounds of one second in which a cluster without faults must become healthy.
const settleRoundCount = 30

// endFaults repairs the network and the machines. It calls wait in between.
func (s *schedule) endFaults(wait func()) {
	s.tracef("the faults end")
	if s.wallClocks.worst == history.ManyClocksWrong {
		s.synchronizeWallClocks()
		s.confirmClockJumpsRepeatedly()
	}
	s.Filter = nil
	s.Heal()
	for _, node := range s.Nodes {
		node.EndSlowness()
	}
	wait()
	for _, node := range s.Nodes {
		node.Disk.SetFreeBytes(nil)
		node.Resume()
		if s.machines[node.ID].needsRestart {
			node.Kill()       // A failed disk and a drain end with the next start.
			node.Disk.Crash() // An error that was injected into a stopped node would hit that start.
		}
	}
}

// checkLiveness ends the faults. Every partition must then become healthy and writable, and without an
// approval if its surviving data holds a proof.
func (s *schedule) checkLiveness() error {
	s.endFaults(func() {
		s.Run(time.Second) // Operator requests that are in flight end.
		if s.meta.leader == nil {
			s.ElectLeader()
		}
	})
	var err error
	for round := range settleRoundCount {
		// A node may still be finishing a clean shutdown.
		for _, node := range s.Nodes {
			s.startOrAcceptLostFiles(node)
		}
		if s.GetState().Policy.Paused {
			_, _ = s.SetRebuild(api.RebuildChange{Paused: new(false)})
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

// startOrAcceptLostFiles starts node. If damage to its log prevents a normal run, it prepares the next start instead.
func (s *schedule) startOrAcceptLostFiles(node *Node) {
	node.Start()
	needsOperator := !node.IsRunning() || node.run.node.IsReadOnly()
	if needsOperator && s.machines[node.ID].hasDamagedLog && s.machines[node.ID].hasReplacedDisk {
		node.acceptLostFiles() // The sectors do not return.
	}
}

// verifyService returns nil if every partition is healthy, writable and readable. It approves the losses that
// the real damage explains.
func (s *schedule) verifyService(round int) error {
	isHealthy := s.RunUntil(time.Second, s.IsHealthy)
	if slices.ContainsFunc(s.Nodes, func(node *Node) bool { return !node.IsRunning() }) {
		return fmt.Errorf("liveness: a node does not run: %v", s.listExitErrors())
	}
	if isHealthy && slices.ContainsFunc(s.machines, func(truth machineTruth) bool { return truth.hasDamagedTables }) {
		if _, err := s.RunTask(wire.TaskScrub); err != nil {
			return fmt.Errorf("liveness: scrub: %w", err)
		}
	}
	var problem error
	for partition := range model.PartitionID(s.Config.Partitions) {
		diagnosis, err := s.Diagnose(partition)
		switch {
		case err != nil:
			return err
		case diagnosis.Loss != nil:
			problem = fmt.Errorf("liveness: partition %d is %s: %s", partition, diagnosis.State, diagnosis.Reason)
			s.tracef("loss report of partition %d: survivors %+v, blocks %+v", partition, diagnosis.Survivors, diagnosis.Loss.KeyRanges)
			if round >= 2 && !s.ignoresArchive(partition, diagnosis.Loss) && s.isLossExplained(partition, diagnosis.Loss) {
				_, _ = s.Approve(partition, diagnosis.Loss.Token)
			}
		case s.isApplyingApproval(partition):
			if strings.Contains(diagnosis.Reason, api.DeletionAwaitsUpgradeMessage) {
				s.finalizeUpgrade()
			}
			problem = fmt.Errorf("liveness: the primary of partition %d has not deleted or salvaged an approved block", partition)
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
	for index := range s.keyCount + conditionalKeyCount {
		key := fmt.Sprint("key", index)
		if index >= s.keyCount {
			key = fmt.Sprint("hold", index-s.keyCount)
		}
		if call := s.Get(key); !call.IsOK() {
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
