package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// RunMaskSchedule approves lost blocks while one node is down or exchanges no table blocks, under the workload and faults that lose no
// data. Random schedules rarely leave checkMasks such a copy.
func RunMaskSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.keyCount, s.faults = 64, []func(*schedule, *Node){(*schedule).runOperatorCommand}
	for range s.random.IntN(3) {
		s.faults = append(s.faults, losslessFaults[s.random.IntN(len(losslessFaults))])
	}
	return s.runWithFaults(func() {
		s.startMonitor(func(transition, *Node) {}, s.checkApprovalIsNeeded) // A triggered fault may lose data.
		s.network.onSend, s.faultsEnd = s.recordLateCopies, 0
		s.RunUntil(operatorTimeout, s.IsHealthy)
		s.finalizeUpgrade()
		writeTables := func() {
			for range s.random.IntN(3) {
				s.sendRequests(s.random.IntN(100))
				s.Run(100 * time.Millisecond)
				_, _ = s.RunTask(wire.TaskCheckpoint) // A failure only leaves fewer tables.
			}
		}
		s.sendRequests(150)
		writeTables()
		late := s.drawNode()
		if s.random.IntN(3) == 0 {
			s.withholdTables(late, s.now+s.drawDuration(5*time.Second, 15*time.Second))
		} else {
			late.Kill()
		}
		writeTables()
		for range 1 + s.random.IntN(3) {
			s.damageSharedBlocks(late, fault.ModeFlip)
		}
		_, _ = s.RunTask(wire.TaskScrub) // The workload finds the blocks too.
		s.faultsEnd = s.now + s.drawDuration(3*time.Second, 8*time.Second)
		s.After(0, s.sendBurst)
		for s.now < s.faultsEnd && s.Err() == nil {
			s.approveLoss(nil)
			s.Run(time.Second)
		}
		s.faults = slices.Insert(s.faults, 0, (*schedule).approveLoss)
		s.runFaultPhase(s.drawDuration(0, 3*time.Second))
	}, func() error { return nil })
}
