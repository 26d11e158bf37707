package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// The disk holds the partition one and a half times, and a merge has replaced every table of its copy.
func TestCopyWithoutSpaceForItsMergedTablesRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	runScenario(t, filledOptions, func(s *scenario) {
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		s.writeAndFlush(keys)
		s.c.Disk.SetFreeBytes(new(int64(filledSize / 2)))
		s.startNodes(s.c)
		isHealthy := s.RunUntil(waitTimeout, s.IsHealthy)
		knownbug.ExpectSymptom(s.t, 200, !isHealthy, "a copy cannot replace its tables in steps, so it needs space for both sets")
		s.waitForAlarm("a copy receives nothing")
		s.c.Disk.SetFreeBytes(nil)
		s.verifyLosslessRecovery()
	})
}

func TestCopyWithoutSpaceForItsMergedTablesIsRebuiltOnAnotherNode(t *testing.T) {
	t.Parallel()
	options := filledOptions
	options.Nodes = 4
	runScenario(t, options, func(s *scenario) {
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		s.writeAndFlush(keys)
		s.c.Disk.SetFreeBytes(new(int64(filledSize / 2)))
		s.startNodes(s.c)
		require.Len(s.t, s.GetRecord(0).Copies, 3)
		require.True(s.t, s.RunUntil(s.Config.Settings.ReplaceAfter+waitTimeout, s.IsHealthy))
		require.NotContains(s.t, getNames(s.getWriteSet()...), getNames(s.c)[0])
		s.verifyLosslessRecovery()
	})
}
