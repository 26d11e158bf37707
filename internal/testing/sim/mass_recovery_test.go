package sim

import "testing"

// TestMassRecoverySchedules runs a tenth of -schedules.
func TestMassRecoverySchedules(t *testing.T) {
	runSchedules(t, (*scheduleCount+9)/10, RunMassRecoverySchedule)
}
