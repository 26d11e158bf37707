package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFeedSchedules runs a tenth of -schedules.
func TestFeedSchedules(t *testing.T) {
	coverage := runSchedules(t, (*scheduleCount+9)/10, RunFeedSchedule)
	if coverage["schedules"] >= 10 {
		require.Positive(t, coverage["feed string compared"])
		require.Positive(t, coverage["feed collection compared"])
	}
}
