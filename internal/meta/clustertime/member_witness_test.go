package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// manualClockDriver is the Driver of a member whose wall clock is wallOffset ahead of its monotonic one.
type manualClockDriver struct {
	leadership.Driver
	now, wallOffset time.Duration
}

func (d *manualClockDriver) Now() time.Duration { return d.now }
func (d *manualClockDriver) GetWallTime() int64 { return int64(d.now + d.wallOffset) }

func TestMemberContinuesARecentTrustedTimeWhateverItsWallClock(t *testing.T) {
	driver := &manualClockDriver{now: time.Minute}
	witness := NewMemberWitness(driver)
	trusted := model.TrustedTime{Time: toClusterTime(100 * time.Hour), Origin: 1}
	witness.AcceptTrustedTime(&trusted, driver.now-2*maxReadingDelay)
	require.Nil(t, witness.ContinueTrustedTime())

	witness.AcceptTrustedTime(&trusted, driver.now)
	witness.AcceptTrustedTime(&model.TrustedTime{Time: 2 * trusted.Time, Origin: 2}, driver.now)
	driver.now, driver.wallOffset = driver.now+time.Hour, 200*time.Hour
	require.Equal(t, &model.TrustedTime{Time: toClusterTime(101 * time.Hour), Origin: 1}, witness.ContinueTrustedTime())
}
