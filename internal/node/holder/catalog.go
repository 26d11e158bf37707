package holder

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *segment) addRevision(revision model.Revision) {
	s.Newest, s.FirstEpoch = model.GetLaterRevision(s.Newest, revision), cmp.Or(s.FirstEpoch, revision.Epoch)
}

func (c *catalog) raiseConfirmed(revision model.Revision) {
	if revision.Epoch.IsAfter(c.Confirmed.Epoch) && !c.Confirmed.Epoch.IsZero() {
		c.EarlierConfirmed = append(c.EarlierConfirmed, c.Confirmed)
	}
	c.Confirmed = model.GetLaterRevision(c.Confirmed, revision)
}

// applyBase frees the segments that precede the base of request, and forgets a loss that does. It reports whether the catalog
// must be stored. That one write shows the base to be confirmed, and drops the segments.
func (c *catalog) applyBase(request *wire.HoldRequest) (hasChanged bool) {
	if base := request.Base; base.IsAfter(c.Base) {
		c.Base, c.EntrySize, hasChanged = base, 0, true
		c.raiseConfirmed(base)
		c.Segments = slices.DeleteFunc(c.Segments, func(held segment) bool {
			return base.IsAfter(held.Newest) && (!request.KeepsEarlierEpochs || held.FirstEpoch == base.Epoch)
		})
		if !request.KeepsEarlierEpochs {
			c.EarlierConfirmed, c.EarlierLoss = nil, ""
		}
	}
	if c.Loss == "" {
		return hasChanged
	}
	if c.LossEnd = cmp.Or(c.LossEnd, model.GetLaterRevision(request.Committed, c.Newest)); c.LossEnd.IsAfter(c.Base) {
		return hasChanged
	}
	if request.KeepsEarlierEpochs {
		c.EarlierLoss = c.Loss
	}
	c.Loss, c.LossEnd = "", model.Revision{}
	return true
}

// isReplacedBy reports whether the snapshot at base is another one than any in b, and includes all of b.
func (b *batch) isReplacedBy(base model.Revision) bool {
	return !slices.ContainsFunc(b.Entries, func(entry model.HeldEntry) bool { return entry.Revision.IsAfter(base) }) &&
		!slices.ContainsFunc(b.Chunks, func(chunk model.SnapshotChunk) bool { return !base.IsAfter(chunk.Snapshot.Revision) })
}
