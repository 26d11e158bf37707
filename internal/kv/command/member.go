package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// This file has what hashes, sets and sorted sets share. A hash's field counts as a member. Members are in the order of their
// hashes, so a number is a cursor that needs no state.

const (
	hashSize = 4
	// hashCount keeps a hash below scoreTag.
	hashCount = 1 << 31
	scoreTag  = 0x80
	// DefaultScanCount is the COUNT of a scan without one.
	DefaultScanCount = 10
	maxScanCount     = 1000
	// readsPerPatternByte makes the compilation of a pattern count toward the transaction's reads.
	readsPerPatternByte = 8
)

func encodeHash(hash uint64) []byte { return binary.BigEndian.AppendUint32(nil, uint32(hash)) }
func getHash(element transaction.Element) uint64 {
	return uint64(binary.BigEndian.Uint32(element.Name))
}
func getMember(element transaction.Element) []byte { return element.Name[hashSize:] }

// encodeMember returns the name of the element of member, which is valid until the next use of nameBuffer.
func (c *call) encodeMember(member []byte) []byte {
	if len(member) > model.MaxKeySize {
		c.transaction.Fail(fmt.Errorf("field or member has %d bytes, limit is %d", len(member), model.MaxKeySize))
	}
	return AppendMemberName(c.nameBuffer[:0], member)
}

// AppendMemberName appends the name of the element of a field or member.
func AppendMemberName(buffer, member []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(xxh3.Hash(member)%hashCount)), member...)
}

func (c *call) findMember(key *transaction.Key, member []byte) (value []byte, isFound bool) {
	return key.GetElement(c.encodeMember(member))
}

// putMember takes the result of findMember as isFound.
func (c *call) putMember(key *transaction.Key, member, value []byte, isFound bool) {
	if isFound {
		key.ReplaceElement(c.encodeMember(member), value)
	} else {
		key.InsertElement(c.encodeMember(member), value)
		key.SetLength(key.GetLength() + 1)
	}
}

// deleteMember takes a member that exists, and its value.
func (c *call) deleteMember(key *transaction.Key, member, value []byte) {
	if key.GetType() == model.TypeSortedSet {
		key.DeleteElement(c.encodeScoreEntry(value, member))
	}
	key.DeleteElement(c.encodeMember(member))
	key.SetLength(key.GetLength() - 1)
}

// listMembers returns up to limit members, or all if it is 0, whose hashes are from start up to end.
func listMembers(key *transaction.Key, start, end uint64, limit int) []transaction.Element {
	return key.ListElements(transaction.Range{Start: encodeHash(start), End: encodeHash(end), Limit: limit})
}

func newLength(valueType model.ValueType) func(*call) {
	return func(c *call) { c.appendInteger(c.openKey(0, valueType).GetLength()) }
}

// newLookup returns the function of `key member`, and of `key member [member ...]`, whose reply is an array.
func newLookup(valueType model.ValueType, appendResult func(c *call, value []byte, isFound bool)) func(*call) {
	return func(c *call) {
		key := c.openKey(0, valueType)
		if c.spec.IsVariadic {
			c.appendHeader(arrayPrefix, len(c.arguments)-1)
		}
		for _, member := range c.arguments[1:] {
			value, isFound := c.findMember(key, member)
			appendResult(c, value, isFound)
		}
	}
}

func newRemoval(valueType model.ValueType) func(*call) {
	return func(c *call) {
		key := c.openKey(0, valueType)
		length := key.GetLength()
		for _, member := range c.arguments[1:] {
			if value, isFound := c.findMember(key, member); isFound {
				c.deleteMember(key, member, value)
			} else {
				key.ConfirmElement(c.encodeMember(member))
			}
		}
		c.appendInteger(length - key.GetLength())
	}
}

var errInvalidCursor = errors.New("ERR invalid cursor")

// parseScanOptions returns a nil pattern without MATCH. Like Valkey, it ignores the options for an absent key.
func (c *call) parseScanOptions(valueType model.ValueType) (pattern *Glob, count int, hasValues bool) {
	count, hasValues = DefaultScanCount, valueType != model.TypeSet
	for index := 2; index < len(c.arguments) && valueType != model.TypeNone; index++ {
		switch option, hasArgument := c.arguments[index], index+1 < len(c.arguments); {
		case IsKeyword(option, "COUNT") && hasArgument:
			index++
			count = int(min(c.getInteger(index), maxScanCount))
			c.failUnless(count > 0, errSyntax)
		case IsKeyword(option, "MATCH") && hasArgument && c.transaction.GetError() == nil:
			index++
			var err error
			pattern, err = CompileGlob(c.arguments[index])
			if c.failUnless(err == nil, err) {
				c.transaction.CountRead(readsPerPatternByte*len(c.arguments[index]), 0)
			}
		case IsKeyword(option, "NOVALUES") && valueType == model.TypeHash, IsKeyword(option, "NOSCORES") && valueType == model.TypeSortedSet:
			hasValues = false
		default:
			c.failUnless(false, errSyntax)
		}
	}
	return pattern, pattern.LimitKeyCount(max(count, 1)), hasValues
}

// newScan returns the function of a scan, whose cursor is the next hash.
func newScan(valueType model.ValueType) func(*call) {
	return func(c *call) {
		cursor, err := strconv.ParseUint(string(c.arguments[1]), 10, 64)
		c.failUnless(err == nil, errInvalidCursor)
		key := c.openKey(0, valueType)
		pattern, count, hasValues := c.parseScanOptions(key.GetType())
		elements, next := listPage(key, min(cursor, hashCount), count)
		if pattern != nil {
			elements = slices.DeleteFunc(elements, func(element transaction.Element) bool {
				c.transaction.CountRead(0, len(pattern.words)*len(element.Name))
				return !pattern.MatchKey(getMember(element))
			})
		}
		c.appendHeader(arrayPrefix, 2)
		c.appendBulk(strconv.AppendUint(nil, next%hashCount, 10))
		c.appendPairHeader(len(elements), hasValues, false)
		for _, element := range elements {
			if c.appendBulk(getMember(element)); hasValues && valueType == model.TypeHash {
				c.appendBulk(element.Value)
			} else if hasValues {
				c.appendBulk(formatScore(c.nameBuffer[:0], decodeScore(element.Value)))
			}
		}
	}
}

// listPage returns about count members, which are all those with a hash from start up to next.
func listPage(key *transaction.Key, start uint64, count int) (elements []transaction.Element, next uint64) {
	elements = listMembers(key, start, hashCount, count+1)
	if len(elements) <= count {
		return elements, hashCount
	}
	if next = getHash(elements[count]); next == getHash(elements[0]) {
		return listMembers(key, start, next+1, 0), next + 1
	}
	return slices.DeleteFunc(elements, func(element transaction.Element) bool { return getHash(element) == next }), next
}
