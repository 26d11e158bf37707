package bulk

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxPartSize is the size at which an export starts the next part of a collection.
	maxPartSize = 256 << 10
	// itemOverhead bounds the framing of one item.
	itemOverhead = 8
)

// errIncompleteKey is the failure of an export that meets a collection without all its elements.
var errIncompleteKey = errors.New("is incomplete")

// openCollection is a header whose elements may still follow.
type openCollection struct {
	record
	header model.CollectionHeader
	prefix []byte
	// size covers record.items, and checksum all elements so far.
	size     int
	checksum uint64
}

// assembler turns the table records of one snapshot, which arrive in order, into records.
type assembler struct {
	// emit must not keep its argument.
	emit func(*record)
	// open is a stack, because other keys can sort between a header and its elements.
	open []*openCollection
	// current is a buffer.
	current record
}

// addOperation keeps references to the bytes of an element until its part is emitted.
func (a *assembler) addOperation(operation *model.Operation) error {
	for len(a.open) > 0 {
		top := a.open[len(a.open)-1]
		if name, isElement := bytes.CutPrefix(operation.Key, top.prefix); isElement {
			a.addElement(top, name, operation.Value)
			return nil
		} else if bytes.Compare(operation.Key, top.prefix) < 0 {
			break
		}
		if err := a.closeCollection(); err != nil {
			return err
		}
	}
	switch {
	case operation.Type == model.TypeString:
		a.current = record{key: operation.Key, valueType: operation.Type, expiresAt: operation.ExpiresAt, items: append(a.current.items[:0], operation.Value)}
		a.emit(&a.current)
	case operation.Type.IsCollection():
		header, err := model.DecodeCollectionHeader(operation.Value)
		a.open = append(a.open, &openCollection{
			record: record{key: bytes.Clone(operation.Key), valueType: operation.Type, expiresAt: operation.ExpiresAt},
			header: header, prefix: model.AppendElementPrefix(nil, operation.Key, header.Incarnation),
		})
		if operation.Type == model.TypeList {
			a.open[len(a.open)-1].head = header.Head
		}
		return err
	}
	return nil // Any other element belongs to a deleted, replaced or expired collection.
}

func (a *assembler) addElement(collection *openCollection, name, value []byte) {
	collection.checksum += model.HashElement(collection.valueType, name, value)
	var buffer [2][]byte
	items := command.AppendLoadItems(buffer[:0], collection.valueType, name, value)
	if len(items) > 0 && collection.size >= maxPartSize {
		collection.hasMore = true
		a.emit(&collection.record)
		collection.items, collection.size, collection.hasMore = collection.items[:0], 0, false
		collection.partIndex++
	}
	collection.size += len(collection.prefix) * min(len(items), 1) // The items keep their pages in memory.
	for _, item := range items {
		collection.items, collection.size = append(collection.items, item), collection.size+len(item)+itemOverhead
	}
}

func (a *assembler) closeCollection() error {
	top := a.open[len(a.open)-1]
	switch a.open = a.open[:len(a.open)-1]; {
	case top.header.ImportTag != 0:
		return fmt.Errorf("the %s %q %w: an import has not finished it; finish that, or delete the key", top.valueType, top.key, errIncompleteKey)
	case top.checksum != top.header.Checksum:
		return fmt.Errorf("the %s %q %w: an approved loss has taken a part of it; keep the rest with SALVOR.ACCEPT, or delete the key",
			top.valueType, top.key, errIncompleteKey)
	}
	a.emit(&top.record)
	return nil
}

// addPage adds the next page of the snapshot.
func (a *assembler) addPage(page *wire.ExportPage) (err error) {
	for operation, err := range model.IterateOperations(page.Records) {
		if err == nil {
			err = a.addOperation(&operation)
		}
		if err != nil {
			return err
		}
	}
	for page.IsLast && len(a.open) > 0 && err == nil {
		err = a.closeCollection()
	}
	return err
}
