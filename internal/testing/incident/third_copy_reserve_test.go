package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Both remaining nodes of each partition are just above their reserves, most of which a sixteenth of log_size takes.
func TestThirdCopiesLeaveTheReserveOfTheirTargets(t *testing.T) {
	const logSize, logReserve, keyCount = 128 << 20, 8 << 20, 32
	options := sim.Options{Nodes: 4, Partitions: 8, Configure: func(settings *config.Settings) {
		settings.MemoryTableSize, settings.LogSize, settings.ReplaceAfter = 2<<20, logSize, 5*time.Second
	}}
	runScript(t, options, func(s *scenario) {
		s.SetValueSize(fillingValueSize)
		var keys []string
		for partition := range model.PartitionID(options.Partitions) {
			for range keyCount {
				keys = append(keys, s.putKey(s.newKey(partition)).Key)
			}
			s.requestFlush(partition)
		}
		s.Run(observationPeriod)
		remaining := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node == s.c })
		for _, node := range remaining {
			s.limitFreeBytes(node, logReserve+3<<19)
		}
		s.SetValueSize(8)
		s.putKey(keys[0])
		s.c.Kill()
		s.Run(s.Config.Settings.ReplaceAfter + waitTimeout)
		for index := 0; index < len(keys); index += keyCount {
			require.True(s.t, s.Put(keys[index]).IsOK(), "the third copies have made the disks full")
		}
		require.Zero(s.t, s.GetLeader().GetStatus().Rebuild.SpareBytes)

		for _, node := range remaining {
			node.Disk.SetFreeBytes(nil)
		}
		s.waitUntilHealthy()
	})
}
