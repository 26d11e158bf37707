package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A backup with a full disk discards entries, and still echoes the checks of reads. Only a probe makes it ask for those entries.
func TestReadsDoNotHideABackupThatLacksEntries(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.IsolationTimeout = time.Minute }}
	runScript(t, options, func(s *scenario) {
		primary := s.getServer()
		backup, readKey := s.listOtherReplicas(primary)[0], s.newKey(0)
		s.DeposeLeader(0)
		s.waitUntil("the lease has expired", func() bool { return !primary.HasLease() })
		runReads := func(duration time.Duration) {
			for end := s.Now() + duration; s.Now() < end; s.Run(20 * time.Millisecond) {
				s.Send(primary.ID, wire.OperationGet, readKey)
			}
		}
		backup.Disk.SetFreeBytes(new(int64(0)))
		s.SetValueSize(16 << 10)
		var write *sim.Call
		for count := 0; write == nil || write.IsOK(); count++ {
			require.Less(s.t, count, 100, "writes that the full disk has stored")
			write = s.RouteWrite(wire.OperationSet, s.newKey(0), waitTimeout)
			for end := s.Now() + time.Second; s.Now() < end && !write.Answered; {
				runReads(20 * time.Millisecond)
			}
		}
		require.False(s.t, write.Answered, "%+v", write.Response)

		backup.Disk.SetFreeBytes(nil)
		runReads(10 * time.Second)
		require.True(s.t, write.IsOK(), "the write has not been committed: %+v", write.Response)
	})
}
