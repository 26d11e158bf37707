package archiveread

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// sealedEndsInterval is well below the 15 s after which a reader of the archive reports a silent partition.
	sealedEndsInterval = 3 * time.Second
	// sealedEndsWriterCount nodes store each statement, so one may fail.
	sealedEndsWriterCount = 2
)

// TickSealedEnds has the archive state that the sealed partitions without a server have not opened. An archived seal alone
// would not show that: the next server may have missed the store.
func (c *Coordinator) TickSealedEnds() {
	if c.Now() < c.nextSealedEndsAt || c.IsHalted() || c.partitions.GetStateCounts()[wire.StateHealthy] == c.partitions.GetCount() ||
		c.GetDefinition().Settings.Archive == "" {
		return
	}
	c.nextSealedEndsAt = c.Now() + sealedEndsInterval
	message := &wire.SealedEnds{Time: c.clock.GetCorrectedWallTime()}
	for partition := range model.PartitionID(c.partitions.GetCount()) {
		if record := c.GetRecord(partition); record.Sealed && !record.Rebuilt && c.partitions.GetActiveServer(partition) == nil {
			message.Ends = append(message.Ends, model.SealedEnd{Partition: partition, Position: record.LastSeal().Position})
		}
	}
	writerCount := 0
	for _, hasError := range []bool{false, true} { // The batches of a node with an error may still succeed.
		for _, session := range c.nodes.ListSessions() {
			stats := session.GetStats().Archive
			if len(message.Ends) > 0 && writerCount < sealedEndsWriterCount && session.IsLive() && stats != nil && (stats.Error != "") == hasError {
				c.Driver.SendNode(session.GetConnection(), message)
				writerCount++
			}
		}
	}
}
