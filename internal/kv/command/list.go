package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The items of a list have consecutive positions from its head on.

type listEnd uint8

const (
	left listEnd = iota
	right
)

var (
	errNoSuchKey  = errors.New("ERR no such key")
	errIndexRange = errors.New("ERR index out of range")
	errCountRange = errors.New("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
)

// AppendPosition appends the name of the item at position.
func AppendPosition(name []byte, position int64) []byte {
	return binary.BigEndian.AppendUint64(name, uint64(position)^1<<63)
}

// encodeIndex returns the name of the item at index, which is valid until the next use of nameBuffer.
func (c *call) encodeIndex(key *transaction.Key, index int64) []byte {
	return AppendPosition(c.nameBuffer[:0], key.GetHead()+index)
}

// listItems returns count items from the index first on.
func (c *call) listItems(key *transaction.Key, first, count int64) []transaction.Element {
	start := key.GetHead() + first
	if count != 1 {
		return key.ListElements(transaction.Range{Start: AppendPosition(nil, start), End: AppendPosition(nil, start+count), Limit: int(count)})
	}
	if item, isFound := key.GetElement(c.encodeIndex(key, first)); isFound {
		return []transaction.Element{{Value: item}}
	}
	return nil
}

func (c *call) appendItems(items []transaction.Element) {
	c.appendHeader(arrayPrefix, len(items))
	for _, item := range items {
		c.appendBulk(item.Value)
	}
}

func (c *call) pushItem(key *transaction.Key, end listEnd, item []byte) {
	index := key.GetLength()
	if end == left {
		key.SetHead(key.GetHead() - 1)
		index = 0
	}
	key.InsertElement(c.encodeIndex(key, index), item)
	key.SetLength(key.GetLength() + 1)
}

// dropItems removes count items, at most all. It takes them in the list's order, or fewer in a run that does not count.
// It keeps an empty list, which the caller must refill or delete.
func (c *call) dropItems(key *transaction.Key, end listEnd, count int64, items []transaction.Element) (remainingCount int64) {
	first, remainingCount := int64(0), key.GetLength()-count
	if end == right {
		first = remainingCount
	}
	if count > model.MaxTransactionReadCount {
		c.transaction.Fail(transaction.ErrWriteLimit)
		return remainingCount
	}
	for index := range count {
		var value []byte
		if index < int64(len(items)) {
			value = items[index].Value
		}
		key.DeleteItem(c.encodeIndex(key, first+index), value)
	}
	if end == left {
		key.SetHead(key.GetHead() + count)
	}
	return remainingCount
}

// popItems returns the removed items, that at the end first.
func (c *call) popItems(key *transaction.Key, end listEnd, count int64) (items []transaction.Element) {
	if count = min(count, key.GetLength()); end == left {
		items = c.listItems(key, 0, count)
	} else {
		items = c.listItems(key, key.GetLength()-count, count)
	}
	if key.SetLength(c.dropItems(key, end, count, items)); end == right {
		slices.Reverse(items)
	}
	return items
}

func newPush(end listEnd, createsKey bool) func(*call) {
	return func(c *call) {
		key := c.openKey(0, model.TypeList)
		if createsKey && !exists(key) {
			key.CreateCollection(model.TypeList)
		}
		for _, item := range c.arguments[1:] {
			c.pushItem(key, end, item)
		}
		c.appendInteger(key.GetLength())
	}
}

func newPop(end listEnd) func(*call) {
	return func(c *call) {
		c.checkArity(len(c.arguments) <= 2)
		count, hasCount := c.getOptionalCount()
		key := c.openKey(0, model.TypeList)
		hasExisted := exists(key)
		switch items := c.popItems(key, end, count); {
		case hasCount && hasExisted:
			c.appendItems(items)
		case hasCount:
			c.reply = AppendNullArray(c.reply, c.protocol)
		case len(items) == 0:
			c.appendOptional(nil, false)
		default:
			c.appendBulk(items[0].Value)
		}
	}
}

// getChoice returns 0 or 1 for the argument at index, which must be one of two keywords.
func (c *call) getChoice(index int, first, second string) int {
	if IsKeyword(c.arguments[index], first) {
		return 0
	}
	c.failUnless(IsKeyword(c.arguments[index], second), errSyntax)
	return 1
}

func runListMove(c *call) {
	from, to := right, left
	if len(c.arguments) > 2 {
		from, to = listEnd(c.getChoice(2, "LEFT", "RIGHT")), listEnd(c.getChoice(3, "LEFT", "RIGHT"))
	}
	source := c.openKey(0, model.TypeList)
	if !exists(source) {
		c.appendOptional(nil, false)
		return
	}
	expiresAt := c.openKey(1, model.TypeList).GetExpiry() // The pop can delete the destination, if that is the source.
	if c.err != nil {
		return
	}
	inheritance := source.GetInheritance()
	for _, item := range c.popItems(source, from, 1) {
		destination := c.openCollection(1, model.TypeList)
		c.pushItem(destination, to, item.Value)
		if destination == source {
			destination.SetExpiry(expiresAt)
			destination.SetInheritance(inheritance)
		}
		c.appendBulk(item.Value)
	}
}

// getItemIndex returns the second argument as an index from the head.
func (c *call) getItemIndex(key *transaction.Key) (index int64, isValid bool) {
	if index = c.getInteger(1); index < 0 {
		index += key.GetLength()
	}
	return index, 0 <= index && index < key.GetLength()
}

func runListIndex(c *call) {
	if key := c.openKey(0, model.TypeList); exists(key) {
		if index, isValid := c.getItemIndex(key); isValid {
			c.appendOptional(key.GetElement(c.encodeIndex(key, index)))
			return
		}
	}
	c.appendOptional(nil, false)
}

func runListSet(c *call) {
	key := c.openKey(0, model.TypeList)
	c.failUnless(exists(key), errNoSuchKey)
	if index, isValid := c.getItemIndex(key); c.failUnless(isValid, errIndexRange) {
		name := c.encodeIndex(key, index)
		replaced, _ := key.GetElement(name)
		key.DeleteItem(name, replaced)
		key.InsertElement(name, c.arguments[2])
		c.appendOK()
	}
}

func (c *call) openListRange() (key *transaction.Key, first, count int64) {
	start, stop := c.getInteger(1), c.getInteger(2)
	key = c.openKey(0, model.TypeList)
	first, count = clampIndexes(start, stop, key.GetLength())
	return key, first, count
}

func runListRange(c *call) { c.appendItems(c.listItems(c.openListRange())) }

func runListTrim(c *call) {
	key, first, count := c.openListRange()
	if count > 0 {
		c.popItems(key, left, first)
		c.popItems(key, right, key.GetLength()-count)
	}
	key.SetLength(count)
	c.appendOK()
}

func runListRemove(c *call) {
	count := c.getInteger(1)
	c.failUnless(count != math.MinInt64, errCountRange)
	key := c.openKey(0, model.TypeList)
	items := c.listItems(key, 0, key.GetLength())
	kept, removedCount := slices.Clone(items), int64(0)
	if count < 0 {
		slices.Reverse(kept)
	}
	kept = slices.DeleteFunc(kept, func(item transaction.Element) bool {
		isRemoved := bytes.Equal(item.Value, c.arguments[2]) && (count == 0 || removedCount < max(count, -count))
		if isRemoved {
			removedCount++
		}
		return isRemoved
	})
	if count < 0 {
		slices.Reverse(kept)
	}
	c.replaceItems(key, items, kept)
	c.appendInteger(removedCount)
}

var (
	errZeroRank       = errors.New("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
	errNegativeCount  = errors.New("ERR COUNT can't be negative")
	errNegativeLength = errors.New("ERR MAXLEN can't be negative")
)

// parsePositionOptions returns a count of -1 without COUNT.
func (c *call) parsePositionOptions() (rank, count, maxLength int64) {
	rank, count = 1, -1
	for option := range slices.Chunk(c.arguments[2:], 2) {
		switch {
		case len(option) == 2 && IsKeyword(option[0], "RANK"):
			rank = c.requireInteger(option[1], errNotInteger)
			c.failUnless(rank != math.MinInt64, errCountRange)
			c.failUnless(rank != 0, errZeroRank)
		case len(option) == 2 && IsKeyword(option[0], "COUNT"):
			count = c.requireNatural(option[1], errNegativeCount)
		case len(option) == 2 && IsKeyword(option[0], "MAXLEN"):
			maxLength = c.requireNatural(option[1], errNegativeLength)
		default:
			c.failUnless(false, errSyntax)
		}
	}
	return rank, count, cmp.Or(maxLength, math.MaxInt64)
}

func runListPosition(c *call) {
	rank, count, maxLength := c.parsePositionOptions()
	key := c.openKey(0, model.TypeList)
	first, length := int64(0), min(maxLength, key.GetLength())
	if rank < 0 {
		first = key.GetLength() - length
	}
	var indexes []int64
	for offset, item := range c.listItems(key, first, length) {
		if bytes.Equal(item.Value, c.arguments[1]) {
			indexes = append(indexes, first+int64(offset))
		}
	}
	if rank < 0 {
		slices.Reverse(indexes)
	}
	indexes = indexes[max(min(max(rank, -rank)-1, int64(len(indexes))), 0):]
	if count != 0 {
		indexes = indexes[:min(max(count, 1), int64(len(indexes)))]
	}
	if count >= 0 {
		c.appendHeader(arrayPrefix, len(indexes))
	} else if len(indexes) == 0 {
		c.appendOptional(nil, false)
	}
	for _, index := range indexes {
		c.appendInteger(index)
	}
}

func runListInsert(c *call) {
	offset := c.getChoice(1, "BEFORE", "AFTER")
	key := c.openKey(0, model.TypeList)
	items := c.listItems(key, 0, key.GetLength())
	if index := slices.IndexFunc(items, func(item transaction.Element) bool { return bytes.Equal(item.Value, c.arguments[2]) }); index >= 0 {
		c.replaceItems(key, items, slices.Insert(slices.Clone(items), index+offset, transaction.Element{Value: c.arguments[3]}))
	} else if exists(key) {
		c.appendInteger(-1)
		return
	}
	c.appendInteger(key.GetLength())
}

// replaceItems takes all items of the list. It rewrites them from the end that has fewer unchanged ones.
func (c *call) replaceItems(key *transaction.Key, items, replacement []transaction.Element) {
	prefixCount, suffixCount, limit := 0, 0, min(len(items), len(replacement))
	for prefixCount < limit && bytes.Equal(items[prefixCount].Value, replacement[prefixCount].Value) {
		prefixCount++
	}
	for suffixCount < limit && bytes.Equal(items[len(items)-1-suffixCount].Value, replacement[len(replacement)-1-suffixCount].Value) {
		suffixCount++
	}
	end, first, last, dropped := right, prefixCount, len(replacement), items[prefixCount:]
	if suffixCount > prefixCount {
		end, first, last, dropped = left, 0, len(replacement)-suffixCount, items[:len(items)-suffixCount]
	}
	c.dropItems(key, end, int64(len(dropped)), dropped)
	if end == left {
		key.SetHead(key.GetHead() - int64(last))
	}
	for index := first; index < last; index++ {
		key.InsertElement(c.encodeIndex(key, int64(index)), replacement[index].Value)
	}
	key.SetLength(int64(len(replacement)))
}

// closeListGaps gives consecutive positions to the items that a loss has left. The longest run of them stays where it is.
func closeListGaps(key *transaction.Key, items []transaction.Element) {
	getHead := func(index int) int64 { return int64(binary.BigEndian.Uint64(items[index].Name)^1<<63) - int64(index) }
	head, longestRun := int64(0), 0
	for start, index := 0, 0; index < len(items); index++ {
		if getHead(index) != getHead(start) {
			start = index
		}
		if index-start >= longestRun {
			head, longestRun = getHead(start), index-start+1
		}
	}
	for index, item := range items {
		if getHead(index) != head {
			key.DeleteItem(item.Name, item.Value)
		}
	}
	for index, item := range items {
		if getHead(index) != head {
			key.InsertElement(AppendPosition(nil, head+int64(index)), item.Value)
		}
	}
	key.SetHead(head)
	key.SetLength(int64(len(items)))
}
