package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunningMedianIgnoresOutliersAndFollowsAChange(t *testing.T) {
	var median runningMedian
	random := rand.New(rand.NewPCG(1, 2))
	for _, expected := range []time.Duration{30 * time.Millisecond, time.Millisecond} {
		for range 1000 {
			median.addSample([]time.Duration{expected / 100, expected, expected, time.Minute}[random.IntN(4)])
		}
		require.InEpsilon(t, expected, median.value, 0.2)
	}
}
