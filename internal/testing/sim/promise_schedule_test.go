package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// runPromiseSchedule is RunSchedule in which interrupted rebuilds repeatedly fence one node. No entry is lost, so the service must not halt.
func runPromiseSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	fenced := s.drawNode()
	var fenceNode func()
	fenceNode = func() {
		if epoch := s.GetState().Applied.Epoch; fenced.IsRunning() && !fenced.run.paused && !epoch.IsZero() {
			epoch.Number += []uint32{1, 1025, 3075}[s.random.IntN(3)]
			s.countFault("interrupted rebuild", epoch)
			fenced.run.runAfter(0, func() {
				fenced.ReceiveFromLeader(&wire.Task{Kind: wire.TaskDumpRecords, Name: wire.DumpWithLineage, Epoch: epoch})
			})
		}
		s.runDuringFaults(4*s.drawPause(), fenceNode)
	}
	s.After(s.drawPause(), fenceNode)
	return s.run(func() error {
		if s.IsHalted() {
			return fmt.Errorf("the service has halted: %s", s.GetState().Rollback)
		}
		if s.GetState().Applied.Epoch.IsAfter(model.ServiceEpoch{Number: 2}) {
			s.Coverage["raised epoch"]++
		}
		return nil
	})
}

// TestPromiseSchedules runs a tenth of -schedules.
func TestPromiseSchedules(t *testing.T) {
	coverage := runSchedules(t, (*scheduleCount+9)/10, runPromiseSchedule)
	if coverage["schedules"] >= 10 {
		require.Positive(t, coverage["raised epoch"])
	}
}
