package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var largeLogOptions = sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize, settings.LogSize = 64<<20, 32<<20 }}

// The disks have room for a step of the merge, but not for all of its output.
func TestDeletesFreeSpaceInAPartitionWithAGap(t *testing.T) {
	t.Parallel()
	for _, damagedIndex := range []int{0, 3} {
		runScenario(t, largeLogOptions, func(s *scenario) {
			s.description = fmt.Sprint("file ", damagedIndex)
			s.SetValueSize(64 << 10)
			writes := s.writeKeys(440)
			s.flushAllEntries()
			writes = append(writes, s.writeKeys(130)...)
			s.flushAllEntries()
			s.waitUntil("a full merge has cut the run into files", func() bool { return table.CountRuns(s.getManifest()) == 1 })
			s.waitForIdleDisks()
			size := s.getManifest().GetSize()
			var limitSpace func()
			limitSpace = func() {
				for _, node := range s.Nodes {
					node.Disk.SetFreeBytes(new(int64(15 << 20)))
				}
				s.After(time.Millisecond, limitSpace)
			}
			limitSpace()
			s.damageBlock(s.getManifest().Files[damagedIndex], 100)
			require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
			s.approveLostBlocks()
			require.NotEmpty(s.t, s.getManifest().Gaps)

			present, absent := s.splitByPresence(writes)
			var kept []*sim.Call
			for index, write := range present {
				if index%5 < 2 {
					s.deleteKey(write.Key)
				} else {
					kept = append(kept, write)
				}
			}
			s.flushAllEntries()
			s.waitUntil("a merge has freed the space", func() bool { return s.getManifest().GetSize() < size*3/4 && len(s.getManifest().Gaps) == 0 })
			s.requireValues(kept...)
			s.requireAbsent(absent...)
		})
	}
}
