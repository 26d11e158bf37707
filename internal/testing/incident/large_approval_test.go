package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// zeroBlockOfNewestTable is damageBlock without its read of the whole file.
func (s *scenario) zeroBlockOfNewestTable(block int64) {
	s.t.Helper()
	file := s.getManifest().Files[0]
	for _, node := range s.getWriteSet() {
		s.damageSector(node, fault.Sector{File: getFirstSector(file).File, Offset: block * file.BlockSize}, fault.ModeZero)
	}
}

// The keys of the lost blocks exceed the size of a manifest.
func TestApprovalOfManyBlocksWithLongKeysFinishes(t *testing.T) {
	t.Parallel()
	runScenario(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(4096)
		var writes []*sim.Call
		for index := range 700 {
			writes = append(writes, s.putKey(fmt.Sprintf("%-*d", model.MaxKeySize, 1000+index)))
		}
		s.flushAllEntries()
		for block := range int64(500) {
			s.zeroBlockOfNewestTable(block + block/250*100)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		for range 2 {
			s.approveLoss(0, s.diagnosePartition(0).Loss)
			s.Run(3 * time.Second)
		}
		require.Nil(s.t, s.diagnosePartition(0).Loss)
		s.requireAbsent(writes[0], writes[200], writes[450])
		s.requireValues(writes[270], writes[699])
	})
}
