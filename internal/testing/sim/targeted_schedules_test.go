package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	knownbug.AllowSymptom(t, 2601, coverage[VoidedWitnessCoverage] > 0, VoidedWitnessCoverage)
}

// TestTransactionSchedules runs a fifth of -schedules.
func TestTransactionSchedules(t *testing.T) {
	runSchedules(t, (*scheduleCount+4)/5, RunTransactionSchedule)
}

// TestAbsentWriteSetSchedules runs a hundredth of -schedules.
func TestAbsentWriteSetSchedules(t *testing.T) {
	coverage := runSchedules(t, (*scheduleCount+99)/100, RunAbsentWriteSetSchedule)
	if coverage["schedules"] >= 10 {
		require.Positive(t, coverage["rule marked_decree"])
	}
}

// TestLostWriteSetSchedules runs a twentieth of -schedules.
func TestLostWriteSetSchedules(t *testing.T) {
	coverage := runSchedules(t, (*scheduleCount+19)/20, RunLostWriteSetSchedule)
	if coverage["schedules"] >= 10 {
		require.Positive(t, coverage["approved range that ends by remote_mark"])
	}
}
