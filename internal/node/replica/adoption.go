package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// A replica's own tables and entries may be the last copy of the keys in another checkpoint's lost block. It never
// discards them for such a checkpoint: they go to quarantine, from which the primary salvages those keys.

// hasDataThrough reports whether a checkpoint at the decree through replaces tables or writes of the log.
func (l *entryLog) hasDataThrough(through model.Decree) bool {
	return !l.manifest.IsEmpty() || l.hasWriteThrough(through)
}

func (l *entryLog) hasWriteThrough(through model.Decree) bool {
	return component.HasWrite(l.entries[:l.countThrough(through)])
}

// needsSalvage reports whether a switch from source to manifest could discard the last copy of a key, because manifest
// has lost it or has made it absent.
func (r *Replica) needsSalvage(source *entryLog, manifest *model.Manifest) bool {
	missing := append(r.env.Tables.GetLostBlocks(r.partition, manifest), source.manifest.ListMissedApprovals(manifest)...)
	return component.HasFurtherBlocks(missing, r.env.Tables.GetLostBlocks(r.partition, source.manifest)) && source.hasDataThrough(manifest.Position.Decree)
}

// displacedItem locates a quarantine item that is needed only until its partition's lost blocks are salvaged.
type displacedItem struct {
	lsn        wal.LSN
	truncation *model.Truncation
}

const displacedDataText = "this copy may hold keys of a lost table block that are not salvaged; the copy is in quarantine"

// DescribeDisplacedData returns the alarm of an item with Truncation.Replaced.
func DescribeDisplacedData(partition model.PartitionID) string {
	return fmt.Sprintf("partition %d: %s; after an approval, `salvor quarantine replay` puts them back", partition, displacedDataText)
}

// maybeQuarantineReplacedData keeps the checkpoint of source and its entries up to the decree through, if target needs them.
func (r *Replica) maybeQuarantineReplacedData(source *entryLog, target *model.Manifest, through model.Decree) {
	if r.needsSalvage(source, target) {
		r.env.RaiseAlarm(DescribeDisplacedData(r.partition))
		r.truncateWithCheckpoint(source, model.Truncation{Keep: through, Replaced: true})
	}
}

// releaseDisplacedItems removes the items of which the durable checkpoint has neither lost nor deleted a key.
func (r *Replica) releaseDisplacedItems() {
	r.displaced = slices.DeleteFunc(r.displaced, func(item displacedItem) bool {
		isWhole := r.record != nil && r.manifestLSN == 0 && !r.damage.HasLostBlocks() && !r.deletions.HasPending()
		return isWhole && len(transfer.ReplaceNil(item.truncation.Manifest).ListMissedApprovals(r.log.manifest)) == 0 &&
			r.env.ReleaseQuarantine(item.lsn, item.truncation, DescribeDisplacedData(r.partition))
	})
}

// awaitsOwnSalvage reports whether the replica is a primary that has quarantined data for a lost block, and has not begun
// a second round of attempts. Until then nothing shows that the block's keys are lost.
func (r *Replica) awaitsOwnSalvage() bool {
	return r.primary != nil && len(r.displaced) > 0 && !r.primary.salvager.HasRepeatedRound()
}
