package sim

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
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
	coverage := runSchedules(t, (*scheduleCount+4)/5, RunRollbackSchedule)
	knownbug.AllowSymptom(t, 256, coverage[falseImageSymptom] > 0, "a rebuild takes an intact disk for an image")
	knownbug.AllowSymptom(t, 256, coverage[unstoredSealSymptom] > 0, "a rebuild stops a partition over a seal that no member has stored")
}
