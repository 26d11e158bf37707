package meta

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

// tickSealedEnds has the archive state that the sealed partitions without a server have not opened. An archived seal alone
// would not show that: the next server may have missed the store.
func (l *Leader) tickSealedEnds() {
	if l.now < l.archiveReads.nextSealedEndsAt || l.halted || l.stateCounts[wire.StateHealthy] == len(l.partitions) ||
		l.cluster.Settings.Archive == "" || !l.cluster.HasVersion(model.SealedEndsVersion) {
		return
	}
	l.archiveReads.nextSealedEndsAt = l.now + sealedEndsInterval
	message := &wire.SealedEnds{Time: l.getCorrectedWallTime()}
	for index := range l.partitions {
		partition := model.PartitionID(index)
		if record := l.getRecord(partition); record.Sealed && !record.Rebuilt && l.getActiveServer(partition) == nil {
			message.Ends = append(message.Ends, model.SealedEnd{Partition: partition, Position: record.LastSeal().Position})
		}
	}
	writerCount := 0
	for _, hasError := range []bool{false, true} { // The batches of a node with an error may still succeed.
		for _, session := range l.sessions {
			stats := session.stats.Archive
			if len(message.Ends) > 0 && writerCount < sealedEndsWriterCount && session.isLive() && stats != nil && (stats.Error != "") == hasError {
				l.driver.SendNode(session.connection, message)
				writerCount++
			}
		}
	}
}
