package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMaskSchedules runs a tenth of -schedules.
func TestMaskSchedules(t *testing.T) {
	coverage := runSchedules(t, (*scheduleCount+9)/10, RunMaskSchedule)
	if coverage["schedules"] >= 30 {
		require.Positive(t, coverage["checked late copy"])
		require.Positive(t, coverage["checked masked record"])
	}
}
