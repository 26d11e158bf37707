package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each donation needs longer on the link than the assembler first waits for it.
func TestAssemblyOnASlowLinkRequestsFewDuplicates(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const valueSize, batchSize, batchCount, bytesPerSecond = 64 << 10, 16, 12, 1 << 20
		const transferTime = valueSize * batchSize * batchCount / bytesPerSecond * time.Second
		s.stopNodes(s.c)
		s.waitForWriteSet(s.a, s.b)
		s.SetValueSize(valueSize)
		for range batchCount {
			require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, respTimeout))
		}
		s.killNodes(s.b)
		s.waitForReader(s.a)
		s.setLinkRates(bytesPerSecond)
		s.c.Start()
		require.True(s.t, s.RunUntil(2*transferTime, func() bool { return !s.GetRecord(0).Sealed }), "the partition is still read-only")
		s.waitForWriteSet(s.a, s.c)
	})
}
