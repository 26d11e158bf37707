package feedsource

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// AppendChanges appends one change for each user's key that entry writes. It omits outcomes and score indexes.
func AppendChanges(changes []wire.FeedChange, entry *model.Entry) []wire.FeedChange {
	first := len(changes)
	for _, operation := range entry.Operations() {
		if entry.Kind != model.EntryTransaction || model.IsUserKey(operation.Key) {
			changes = append(changes, newChange(entry, operation))
		} else if owner, incarnation, name, _ := model.ParseElementKey(operation.Key); incarnation != 0 && len(changes) > first {
			if change := &changes[len(changes)-1]; change.Type.IsCollection() && bytes.Equal(change.Key, owner) {
				addElement(change, name, operation)
			}
		}
	}
	for index := first; index < len(changes); index++ {
		if changes[index].Type == model.TypeList {
			slices.SortFunc(changes[index].Elements, func(a, b wire.FeedElement) int { return cmp.Compare(a.Position, b.Position) })
		}
	}
	return changes
}

func newChange(entry *model.Entry, operation model.Operation) wire.FeedChange {
	change := wire.FeedChange{
		Ballot: entry.Ballot, Decree: entry.Decree, Time: entry.Time - int64(entry.Disputed)*int64(time.Millisecond),
		Key: operation.Key, Type: operation.Type, ExpiresAt: operation.ExpiresAt,
	}
	if operation.Type.IsCollection() {
		header, _ := model.DecodeCollectionHeader(operation.Value) // The entry's digest covers it.
		if change.IsUpdate, change.Length = header.Incarnation != entry.Decree, header.Length; operation.Type == model.TypeList {
			change.Head = header.Head
		}
	} else {
		change.Value = operation.Value
	}
	return change
}

// addElement omits the deletes that change implies: those in a new collection, and those outside a list's positions.
func addElement(change *wire.FeedChange, name []byte, operation model.Operation) {
	element := wire.FeedElement{IsDeleted: operation.Type == model.TypeNone}
	switch {
	case element.IsDeleted && (!change.IsUpdate || change.Type == model.TypeList):
		return
	case change.Type == model.TypeList:
		element.Position, _ = command.ParsePosition(name)
		element.Value = operation.Value
	default:
		var isMember bool
		if element.Name, isMember = command.ParseMemberName(name); !isMember {
			return
		} else if change.Type == model.TypeHash {
			element.Value = operation.Value
		} else if change.Type == model.TypeSortedSet && !element.IsDeleted {
			element.Score = command.ParseScore(operation.Value)
		}
	}
	change.Elements = append(change.Elements, element)
}
