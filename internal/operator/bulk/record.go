// Package bulk exports the keys of a running cluster to files, and imports such files. It is a client of the nodes.
//
// An export reads one snapshot of each partition. An import sends each partition its records in a fixed order, as large transactions
// that also store how far they have come, so it keeps no state of its own (journal/export-and-import.md).
package bulk

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// record is one key, or one part of a collection.
type record struct {
	key       []byte
	valueType model.ValueType
	expiresAt model.ClusterTime
	// items are those of command.NameLoad.
	items [][]byte
	// head is the position of a list's first item, by which the feed names items. An import ignores it.
	head int64
	// partIndex counts the earlier records of the collection. hasMore is set in each but the last.
	partIndex uint64
	hasMore   bool
}

// validate refuses a record that no cluster would store.
func (r *record) validate() error {
	stride := command.GetItemStride(r.valueType)
	switch {
	case r.valueType != model.TypeString && !r.valueType.IsCollection():
		return fmt.Errorf("type %d is unknown", r.valueType)
	case r.expiresAt < 0:
		return fmt.Errorf("expiry %d is negative", r.expiresAt)
	case len(r.items) == 0:
		return fmt.Errorf("the %s has no element, and an empty collection does not exist", r.valueType)
	case len(r.items)%stride != 0 || r.valueType == model.TypeString && len(r.items) > 1:
		return fmt.Errorf("a %s cannot have %d items", r.valueType, len(r.items))
	case r.valueType == model.TypeString && (r.partIndex != 0 || r.hasMore):
		return errors.New("a string cannot have parts")
	}
	hasMembers := r.valueType != model.TypeString && r.valueType != model.TypeList
	for index, item := range r.items {
		switch isMember := hasMembers && index%stride == 0; {
		case isMember && len(item) > model.MaxKeySize:
			return fmt.Errorf("a field or member of %d bytes exceeds the limit of %d", len(item), model.MaxKeySize)
		case len(item) > model.MaxValueSize:
			return fmt.Errorf("a value of %d bytes exceeds the limit of %d", len(item), model.MaxValueSize)
		case !isMember && r.valueType == model.TypeSortedSet && !command.IsScore(item):
			return fmt.Errorf("score %.32q is not a number", item)
		}
	}
	return model.ValidateUserKey(r.key)
}
