package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Each lost block has 8 KiB of keys. Four such partitions would exceed wire.MaxMessageSize.
func TestEvidenceOfManyLostBlocksFitsInAMessage(t *testing.T) {
	t.Parallel()
	runScenario(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		const blockCount = 2200
		s.SetValueSize(64 << 10)
		var writes []*sim.Call
		for index := range 200 {
			writes = append(writes, s.putKey(fmt.Sprintf("%-*d", model.MaxKeySize, 1000+index)))
		}
		s.flushAllEntries()
		for block := range int64(blockCount) {
			s.zeroBlockOfNewestTable(block)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		maxSize := 0
		interceptMessages(s, anyAddress, anyAddress, sim.Deliver, func(reply *wire.FenceReply) bool {
			maxSize = max(maxSize, len(model.Append(nil, reply)))
			return false
		})
		loss := s.diagnosePartition(0).Loss
		require.Positive(s.t, maxSize)
		require.Less(s.t, maxSize, wire.MaxMessageSize/4)
		require.Len(s.t, loss.KeyRanges, blockCount)
		for _, write := range writes {
			require.True(s.t, s.Get(write.Key).IsOK() || loss.IsInLostBlock([]byte(write.Key)))
		}
	})
}
