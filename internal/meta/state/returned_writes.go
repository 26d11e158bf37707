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

func (h *History) addReturnedWrites(returned *StoredLoss) {
	index := slices.IndexFunc(h.approvals, func(approval Event) bool { return approval.Loss.IsOfForcedRebuild() })
	if index < 0 {
		return
	}
	loss := *h.approvals[index].Loss
	loss.ToTime, loss.ReturnedToTime = max(loss.ToTime, returned.ToTime), max(loss.ReturnedToTime, returned.ToTime)
	loss.LikelyToTime = max(loss.LikelyToTime, returned.ToTime)
	known, size := loss.Keys, 0
	for _, key := range known {
		size += len(key)
	}
	loss.Keys = slices.Clone(known)
	for _, key := range returned.Keys {
		if _, isKnown := slices.BinarySearchFunc(known, key, bytes.Compare); !isKnown && size < maxReturnedKeySize {
			loss.Keys, size = append(loss.Keys, key), size+len(key)
		}
	}
	slices.SortFunc(loss.Keys, bytes.Compare)
	loss.Keys = slices.CompactFunc(loss.Keys, bytes.Equal)
	approvals := slices.Clone(h.approvals)
	approvals[index].Loss = &loss
	h.approvals = limitApprovals(approvals)
}
