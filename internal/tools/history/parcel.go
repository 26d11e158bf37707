package history

import (
	"fmt"
	"strings"
)

// Suffixes of the keys of the parcel workload. Operation.Key of a parcel is that of its hash.
const (
	ParcelSuffix  = "}"
	EventsSuffix  = ":events"
	CounterSuffix = "}:scans"
)

// ParcelReply is the result of an operation on a parcel or a counter.
type ParcelReply struct {
	// Count is a counter, or the counter in a parcel's hash.
	Count int64 `json:"count,omitempty"`
	// Length is that of the list after a scan.
	Length int `json:"length,omitempty"`
	// IsDuplicate is set if the reply and the receipt are those of an earlier write with the same Value.
	IsDuplicate bool      `json:"duplicate,omitempty"`
	Events      []ValueID `json:"events,omitempty"`
	Status      ValueID   `json:"status,omitzero"`
	// IsDamaged is set for a read that has failed with DAMAGED.
	IsDamaged bool `json:"damaged,omitempty"`
}

// String describes the reply of an operation of any kind.
func (r *ParcelReply) String() string {
	if r.Events != nil || r.Status != (ValueID{}) {
		return fmt.Sprintf("events %v, status %v, count %d", r.Events, r.Status, r.Count)
	}
	return fmt.Sprintf("count %d, length %d, duplicate %t", r.Count, r.Length, r.IsDuplicate)
}

// IsTransaction reports whether the kind belongs to the parcel workload.
func (k Kind) IsTransaction() bool { return k >= Scan }

// GetReadKind returns the kind that reads key.
func GetReadKind(key string) Kind {
	switch {
	case strings.HasSuffix(key, CounterSuffix):
		return GetCounter
	case strings.HasSuffix(key, ParcelSuffix):
		return GetParcel
	}
	return Get
}

// IsDuplicate reports whether the operation has repeated the reply of an earlier one.
func (o *Operation) IsDuplicate() bool { return o.Parcel != nil && o.Parcel.IsDuplicate }
