package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// manualClockDriver is the Driver of a member whose wall clock is wallOffset ahead of its monotonic one.
type manualClockDriver struct {
	leadership.Driver
	now, wallOffset time.Duration
}

func (d *manualClockDriver) Now() time.Duration { return d.now }
func (d *manualClockDriver) GetWallTime() int64 { return int64(d.now + d.wallOffset) }

func TestMemberContinuesOnlyANewTrustedTime(t *testing.T) {
	const wallOffset = 100 * time.Hour
	for name, test := range map[string]struct {
		uptime    time.Duration
		ages      []time.Duration
		isWitness bool
	}{
		"new":                                   {time.Minute, []time.Duration{0}, true},
		"old":                                   {time.Minute, []time.Duration{10 * time.Second}, false},
		"a clock that stood still in an outage": {maxCommandAge / 2, []time.Duration{maxCommandAge}, false},
		"a clock that was set back":             {time.Minute, []time.Duration{0, -time.Minute}, false},
		"a delayed entry after a new one":       {time.Minute, []time.Duration{0, 10 * time.Second}, true},
	} {
		driver := &manualClockDriver{wallOffset: wallOffset}
		witness := NewMemberWitness(driver)
		driver.now = test.uptime
		for _, age := range test.ages {
			witness.ApplyTrustedTime(&metastate.Command{TrustedTime: &model.TrustedTime{Time: toClusterTime(wallOffset + test.uptime - age)}})
		}
		driver.now, driver.wallOffset = driver.now+time.Hour, 2*wallOffset
		var expected *model.TrustedTime
		if test.isWitness {
			expected = &model.TrustedTime{Time: toClusterTime(wallOffset + driver.now)}
		}
		require.Equal(t, expected, witness.ContinueTrustedTime(), name)
	}
}
