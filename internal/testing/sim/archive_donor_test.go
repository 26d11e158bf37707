package sim

import "testing"

// TestDonorSchedules runs a tenth of -schedules.
func TestDonorSchedules(t *testing.T) { runSchedules(t, (*scheduleCount+9)/10, RunDonorSchedule) }
