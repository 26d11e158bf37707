package sim

import "testing"

// Each kind runs a twentieth of -schedules.
func TestSchedulesFromTheLastRelease(t *testing.T) {
	for name, run := range map[string]func(uint64, func(string)) ScheduleResult{
		"random": RunSchedule, "archive": RunArchiveSchedule, "rollback": RunRollbackSchedule,
	} {
		t.Run(name, func(t *testing.T) {
			runSchedules(t, (*scheduleCount+19)/20, func(seed uint64, trace func(string)) ScheduleResult {
				return run(FirstReleaseSeed+seed, trace)
			})
		})
	}
}
