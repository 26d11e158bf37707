package sim

import (
	"testing"
)

// TestCompactionSchedules runs a twentieth of -schedules.
func TestCompactionSchedules(t *testing.T) {
	runSchedules(t, (*scheduleCount+19)/20, RunCompactionSchedule)
}

// TestRestoreSchedules runs a fifth of -schedules.
func TestRestoreSchedules(t *testing.T) { runSchedules(t, (*scheduleCount+4)/5, RunRestoreSchedule) }

// TestDuplicateSchedules runs a fifth of -schedules.
func TestDuplicateSchedules(t *testing.T) {
	runSchedules(t, (*scheduleCount+4)/5, RunDuplicateSchedule)
}

// TestRollbackSchedules runs a fifth of -schedules.
func TestRollbackSchedules(t *testing.T) {
	runSchedules(t, (*scheduleCount+4)/5, RunRollbackSchedule)
}
