package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	maxApprovalCount = 64
	// maxEarlierDetailSize bounds the keys and key ranges of all of a partition's approvals except the newest.
	maxEarlierDetailSize = 16 << 10
	// These end the Reason of a summary, which is the only stored sign of one.
	summaryPrefix = "; the report listed "
	summaryFormat = "%d keys and %d blocks, which the history has since summarized"
)

// MayHaveDroppedApprovals reports whether a history with approvalCount approvals may have dropped older ones.
func MayHaveDroppedApprovals(approvalCount int) bool { return approvalCount >= maxApprovalCount }

// History is a partition's newest events. It is stored as an array of Event. No method modifies what a copy of
// the History refers to, so a snapshot can share it.
type History struct {
	approvals []Event
	// encoded holds the other events, oldest first. That takes a third of their decoded size, and no pointer.
	encoded      []byte
	encodedCount int
	// isEncodedShared is set while encoded is part of the snapshot that it was read from.
	isEncodedShared bool
}

// GetEvents returns the partition's stored events, oldest first.
func (p *Partition) GetEvents() []Event {
	history := &p.History
	events := make([]Event, history.encodedCount, history.encodedCount+len(history.approvals))
	rest := history.encoded
	for index := range events {
		var err error
		if rest, err = events[index].UnmarshalMsg(rest); err != nil {
			events = events[:index] // A later program wrote the remaining events.
			break
		}
	}
	events = append(events, history.approvals...)
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return events
}

// AppendEvent adds event to the partition's history.
func (p *Partition) AppendEvent(event *Event) {
	history := &p.History
	if event.Kind == EventApproval {
		history.approvals = limitApprovals(append(slices.Clone(history.approvals), *event))
		return
	}
	if event.Kind == EventReturn && event.Loss != nil {
		history.addReturnedWrites(event.Loss)
		event = new(*event)
		event.Loss = nil
	}
	var buffer [512]byte // MarshalMsg would grow encoded by an upper bound of the event's size.
	history.encoded = append(history.encoded, model.Append(buffer[:0], event)...)
	history.encodedCount++
}

// limitSize removes the oldest events other than approvals until they take at most maxSize bytes. It keeps the newest.
func (h *History) limitSize(maxSize int) {
	for ; len(h.encoded) > maxSize && h.encodedCount > 1; h.encodedCount-- {
		h.encoded, _ = msgp.Skip(h.encoded) // encoded holds encodedCount values
	}
	if h.isEncodedShared {
		h.encoded, h.isEncodedShared = slices.Clone(h.encoded), false
	}
}

// limitApprovals returns the newest approvals. Those whose details exceed maxEarlierDetailSize become summaries.
func limitApprovals(approvals []Event) []Event {
	approvals = slices.Clone(approvals[max(0, len(approvals)-maxApprovalCount):])
	totalSize := 0
	for index := len(approvals) - 2; index >= 0; index-- {
		approval := &approvals[index]
		if approval.Loss == nil || len(approval.Loss.Keys) == 0 && len(approval.Loss.Blocks) <= 1 {
			continue
		}
		if totalSize += approval.Loss.Msgsize(); totalSize > maxEarlierDetailSize {
			summarizeApproval(approval)
		}
	}
	return approvals
}

// summarizeApproval removes the keys of the loss, and replaces its blocks with one whose key range covers them all.
func summarizeApproval(approval *Event) {
	loss := *approval.Loss
	approval.Reason += fmt.Sprintf(summaryPrefix+summaryFormat, len(loss.Keys), len(loss.Blocks))
	loss.Keys, loss.HasAllKeys, approval.Loss = nil, false, &loss
	if len(loss.Blocks) > 0 {
		loss.Blocks = []model.LostBlock{CoverBlocks(loss.Blocks[0], loss.Blocks)}
	}
}

// CountSummarizedBlocks returns the number of approved blocks that only the key range of the first of Loss.Blocks still covers.
func (e *Event) CountSummarizedBlocks() int {
	var keyCount, blockCount int
	if index := strings.LastIndex(e.Reason, summaryPrefix); index >= 0 {
		_, _ = fmt.Sscanf(e.Reason[index+len(summaryPrefix):], summaryFormat, &keyCount, &blockCount) // Any other text leaves 0.
	}
	return max(blockCount-1, 0)
}

// CoverBlocks returns covering with a key range that also includes those of blocks.
func CoverBlocks(covering model.LostBlock, blocks []model.LostBlock) model.LostBlock {
	for _, block := range blocks {
		if slices.Compare(block.Keys.Start, covering.Keys.Start) < 0 {
			covering.Keys.Start = block.Keys.Start
		}
		if len(covering.Keys.End) > 0 && (len(block.Keys.End) == 0 || slices.Compare(block.Keys.End, covering.Keys.End) > 0) {
			covering.Keys.End = block.Keys.End
		}
	}
	return covering
}

// MarshalMsg implements msgp.Marshaler.
func (h *History) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer = msgp.AppendArrayHeader(buffer, uint32(len(h.approvals)+h.encodedCount))
	for index := range h.approvals {
		buffer = model.Append(buffer, &h.approvals[index])
	}
	return append(buffer, h.encoded...), nil
}

// Msgsize implements msgp.Sizer.
func (h *History) Msgsize() int {
	size := msgp.ArrayHeaderSize + len(h.encoded)
	for index := range h.approvals {
		size += h.approvals[index].Msgsize()
	}
	return size
}

// UnmarshalMsg implements msgp.Unmarshaler. The History refers to data until limitSize is called.
func (h *History) UnmarshalMsg(data []byte) ([]byte, error) {
	*h = History{isEncodedShared: true}
	count, rest, err := msgp.ReadArrayHeaderBytes(data)
	for ; err == nil && count > 0; count-- {
		if isApproval(rest) {
			h.approvals = append(h.approvals, Event{})
			rest, err = h.approvals[len(h.approvals)-1].UnmarshalMsg(rest)
			continue
		}
		start := rest
		for rest, err = msgp.Skip(rest); err == nil && count > 1 && !isApproval(rest); count-- {
			rest, err = msgp.Skip(rest)
			h.encodedCount++
		}
		h.encodedCount++
		if consecutive := slices.Clip(start[:len(start)-len(rest)]); h.encoded == nil {
			h.encoded = consecutive
		} else {
			h.encoded = append(h.encoded, consecutive...)
		}
	}
	h.approvals = limitApprovals(h.approvals)
	return rest, err
}

// isApproval reports whether data starts with an Event of the kind EventApproval.
func isApproval(data []byte) bool {
	_, fields, _ := msgp.ReadArrayHeaderBytes(data)
	kind, _, err := msgp.ReadUint8Bytes(fields)
	return err == nil && EventKind(kind) == EventApproval
}
