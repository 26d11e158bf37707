package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The members that a forced rebuild has replaced may acknowledge writes even after the approval of its report. That report covers
// their receipts, and gets their keys and times when a copy returns with them.

// maxReturnedKeySize is the size of a report's keys from which no returned key is added.
const maxReturnedKeySize = 64 << 10

// NewReturnEvent returns the EventReturn of found, which has IsCovered.
func NewReturnEvent(found *model.Contradiction, nodeName string) *Event {
	return &Event{
		Kind: EventReturn, Loss: &StoredLoss{Keys: found.Keys, ToTime: found.ToTime},
		Reason: fmt.Sprintf("%s returned with the decrees %d to %d (up to ballot %d), which the approval after `salvor meta rebuild` has lost",
			nodeName, found.First, found.Last.Decree, found.Last.Ballot),
	}
}

// IsOfForcedRebuild reports whether the report is that of a record which a forced rebuild has stored.
func (l *StoredLoss) IsOfForcedRebuild() bool {
	return l != nil && l.Source == recovery.SourceDecreeLimit && l.LastBallot == 0 && l.Last >= l.First+UnknownDecreeLead/2
}

// addReturnedWrites extends the time window of each forced rebuild's report, since any of them may be the one that covers the receipts.
// The newest gets the keys.
func (h *History) addReturnedWrites(returned *StoredLoss) {
	approvals := slices.Clone(h.approvals)
	var newest *StoredLoss
	for index := range approvals {
		if approval := &approvals[index]; approval.Loss.IsOfForcedRebuild() {
			newest = new(*approval.Loss)
			newest.ToTime, newest.LikelyToTime = max(newest.ToTime, returned.ToTime), max(newest.LikelyToTime, returned.ToTime)
			approval.Loss, newest.ReturnedToTime = newest, max(newest.ReturnedToTime, returned.ToTime)
		}
	}
	if newest != nil {
		newest.Keys = mergeReturnedKeys(newest.Keys, returned.Keys)
		h.approvals = limitApprovals(approvals)
	}
}

// mergeReturnedKeys returns the sorted union of known, which is sorted, and returned, within maxReturnedKeySize.
func mergeReturnedKeys(known, returned [][]byte) [][]byte {
	merged, size := slices.Clone(known), 0
	for _, key := range known {
		size += len(key)
	}
	for _, key := range returned {
		if _, isKnown := slices.BinarySearchFunc(known, key, bytes.Compare); !isKnown && size < maxReturnedKeySize {
			merged, size = append(merged, key), size+len(key)
		}
	}
	slices.SortFunc(merged, bytes.Compare)
	return slices.CompactFunc(merged, bytes.Equal)
}
