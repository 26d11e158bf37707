package command

import (
	"encoding/binary"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// runScanRemaining is HSCAN, SSCAN or ZSCAN, or the same for a list, also if an approved loss has left the collection incomplete.
func runScanRemaining(c *call) {
	key := c.transaction.OpenKey(c.arguments[0])
	key.ReadUnchecked(func() {
		switch valueType := key.GetType(); valueType {
		case model.TypeList:
			c.scanList(key)
		case model.TypeSet, model.TypeSortedSet:
			newScan(valueType)(c)
		default:
			newScan(model.TypeHash)(c)
		}
	})
}

// scanList takes the name of the first item as its cursor.
func (c *call) scanList(key *transaction.Key) {
	cursor, err := strconv.ParseUint(string(c.arguments[1]), 10, 64)
	c.failUnless(err == nil, errInvalidCursor)
	pattern, count, _ := c.parseScanOptions(model.TypeList)
	c.failUnless(pattern == nil, errSyntax)
	items, next := key.ListElements(transaction.Range{Start: binary.BigEndian.AppendUint64(nil, cursor), Limit: count + 1}), uint64(0)
	if len(items) > count {
		items, next = items[:count], binary.BigEndian.Uint64(items[count].Name)
	}
	c.appendHeader(arrayPrefix, 2)
	c.appendBulk(strconv.AppendUint(nil, next, 10))
	c.appendHeader(arrayPrefix, len(items))
	for _, item := range items {
		c.appendBulk(item.Value)
	}
}
