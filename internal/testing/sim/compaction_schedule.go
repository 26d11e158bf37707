package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// storedKeyCount is the number of keys in the tables of a compaction schedule. Its workload overwrites only the first few.
const storedKeyCount = 240

// RunCompactionSchedule loses blocks on every copy, and then runs flushes, merges and approvals amid faults that destroy
// nothing. Only the keys that the damage itself has made unreadable may ever be unreadable or lost.
func RunCompactionSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.faults = []func(*schedule, *Node){(*schedule).runOperatorCommand, (*schedule).overloadNodes}
	for range s.random.IntN(4) {
		s.faults = append(s.faults, losslessFaults[s.random.IntN(len(losslessFaults))])
	}
	if s.random.IntN(2) == 0 {
		s.faults = append(s.faults, (*schedule).approveLoss)
	}
	isDamaged := make(map[string]bool)
	s.listReports = func(partition model.PartitionID) []api.Loss {
		return narrowReports(s.listStoredReports(partition), isDamaged)
	}
	return s.runWithFaults(func() {
		s.startMonitor(func(transition, *Node) {}, s.checkApprovalIsNeeded) // A triggered fault may lose data.
		s.faultsEnd = 0
		s.RunUntil(operatorTimeout, s.IsHealthy)
		s.finalizeUpgrade()
		for round := range 1 + s.random.IntN(2) {
			s.writeTables(round == 0)
			s.damageSharedBlocks(nil, fault.ModeFlip)
			s.findDamagedKeys(isDamaged)
			firstIndex := len(s.clients.calls)
			s.runFaultPhase(s.drawDuration(time.Second, 5*time.Second))
			s.restartAllNodes()
			s.readStoredKeys()
			for _, call := range s.clients.calls[firstIndex:] {
				if call.Response.Status == wire.StatusDamaged && !isDamaged[call.Key] {
					s.failf("%s was readable after the last damage, and is damaged at %v", call.Key, call.answeredAt)
				}
			}
		}
	}, func() error { return nil })
}

// writeTables flushes a few tables of sparse updates, after one with every key if isFirst is set.
func (s *schedule) writeTables(isFirst bool) {
	for tableIndex := range 2 + s.random.IntN(2) {
		stride := 8 + s.random.IntN(30)
		if isFirst && tableIndex == 0 {
			stride = 1
		}
		s.SetValueSize(32 << s.random.IntN(4))
		for index := s.random.IntN(stride); index < storedKeyCount; index += stride {
			operation := wire.OperationSet
			if s.random.IntN(8) == 0 {
				operation = wire.OperationDelete
			}
			s.RouteRequest(operation, fmt.Sprint("key", index))
		}
		_, err := s.RunTask(wire.TaskCheckpoint)
		s.checkError(err)
	}
	s.Run(time.Second)
}

// restartAllNodes ends the faults, and empties the caches, which could hide a lost block.
func (s *schedule) restartAllNodes() {
	s.endFaults(func() { s.Run(time.Second) })
	s.ElectLeader()
	for _, node := range s.Nodes {
		s.machines[node.ID].needsRestart, s.machines[node.ID].losesPowerOnExit = false, false
		node.Kill()
		node.Disk.EvictCache()
		node.Start()
	}
	for round := 0; !s.RunUntil(time.Second, s.IsHealthy) && s.Err() == nil; round++ {
		if _, _ = s.Recover(); round == settleRoundCount {
			s.failf("liveness: the cluster is not healthy after a restart")
		}
	}
}

// findDamagedKeys adds the keys that cannot be read to isDamaged.
func (s *schedule) findDamagedKeys(isDamaged map[string]bool) {
	s.restartAllNodes()
	for _, read := range s.readStoredKeys() {
		if !read.IsOK() {
			s.Coverage["damaged key"]++
			isDamaged[read.Key] = true
		}
	}
}

func (s *schedule) readStoredKeys() (reads []*Call) {
	for index := range storedKeyCount {
		reads = append(reads, s.Get(fmt.Sprint("key", index)))
	}
	for index := range conditionalKeyCount {
		reads = append(reads, s.Get(fmt.Sprint("hold", index)))
	}
	return reads
}

// narrowReports replaces the key ranges of reports with those keys of isDamaged that they contain.
func narrowReports(reports []api.Loss, isDamaged map[string]bool) []api.Loss {
	for index, report := range slices.Clone(reports) {
		reports[index].KeyRanges = nil
		for key := range isDamaged {
			if report.IsInLostBlock([]byte(key)) {
				reports[index].KeyRanges = append(reports[index].KeyRanges, api.KeyRange{Start: api.Text(key), End: api.Text(key)})
			}
		}
	}
	return reports
}
