package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

type direction uint8

const (
	ascending direction = iota
	descending
)

// rangeKind tells what the bounds of a sorted set's range are.
type rangeKind uint8

const (
	// byOption is byRank, unless an option selects another.
	byOption rangeKind = iota
	byRank
	byScore
	byMember
)

var (
	errScoreBound     = errors.New("ERR min or max is not a float")
	errMemberBound    = errors.New("ERR min or max not valid string range item")
	errLimitByRank    = errors.New("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	errScoresByMember = errors.New("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
)

func encodeScoreBound(encodedScore uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{scoreTag}, encodedScore)
}

// listEntries skips offset entries of the score index in selected, and returns the next count, or all if that is negative.
func listEntries(key *transaction.Key, selected transaction.Range, offset, count int64) []transaction.Element {
	length := key.GetLength()
	if offset < 0 || offset >= length || count == 0 {
		return nil
	}
	if selected.Limit = int(length); count > 0 && count < length {
		selected.Limit = int(offset + count)
	}
	if head := encodeScoreBound(uint64(key.GetHead())); bytes.Compare(selected.Start, head) < 0 {
		selected.Start = head
	}
	entries := key.ListElements(selected)
	return entries[min(int(offset), len(entries)):]
}

// listRanks reads from the nearer end of the set.
func listRanks(key *transaction.Key, start, stop int64, order direction) []transaction.Element {
	first, count := clampIndexes(start, stop, key.GetLength())
	followingCount := key.GetLength() - first - count
	if first <= followingCount {
		return listEntries(key, transaction.Range{IsReversed: order == descending}, first, count)
	}
	entries := listEntries(key, transaction.Range{IsReversed: order == ascending}, followingCount, count)
	slices.Reverse(entries)
	return entries
}

// parseScoreBound returns the first name that a lower bound includes, or that an upper bound excludes.
func (c *call) parseScoreBound(text []byte, isUpper bool) []byte {
	text, isExclusive := bytes.CutPrefix(text, []byte("("))
	encoded := encodeScore(c.requireScore(text, true))
	if isExclusive != isUpper {
		encoded++
	}
	return encodeScoreBound(encoded)
}

// parseMemberBound is parseScoreBound for the members that have encodedScore.
func (c *call) parseMemberBound(text []byte, encodedScore uint64, isUpper bool) []byte {
	switch {
	case string(text) == "-":
		return encodeScoreBound(0)
	case string(text) == "+":
		return []byte{scoreTag + 1}
	case !c.failUnless(len(text) > 0 && (text[0] == '(' || text[0] == '['), errMemberBound):
		return nil
	case text[0] == '(' != isUpper:
		return append(append(encodeScoreBound(encodedScore), text[1:]...), 0)
	default:
		return append(encodeScoreBound(encodedScore), text[1:]...)
	}
}

// selectEntries returns the entries of the first argument's set that are between the next two. As in Valkey, a range of members assumes equal scores.
func (c *call) selectEntries(kind rangeKind, order direction, offset, count int64) (*transaction.Key, []transaction.Element) {
	lower, upper := c.arguments[1+order], c.arguments[2-order]
	selected := transaction.Range{IsReversed: order == descending}
	switch kind {
	case byScore:
		selected.Start, selected.End = c.parseScoreBound(lower, false), c.parseScoreBound(upper, true)
	case byMember:
		_, _ = c.parseMemberBound(lower, 0, false), c.parseMemberBound(upper, 0, true)
		for _, first := range listEntries(c.openKey(0, model.TypeSortedSet), transaction.Range{}, 0, 1) {
			score := binary.BigEndian.Uint64(first.Name[1:])
			selected.Start, selected.End = c.parseMemberBound(lower, score, false), c.parseMemberBound(upper, score, true)
		}
	default:
		start, stop := c.getInteger(1), c.getInteger(2)
		key := c.openKey(0, model.TypeSortedSet)
		return key, listRanks(key, start, stop, order)
	}
	key := c.openKey(0, model.TypeSortedSet)
	return key, listEntries(key, selected, offset, count)
}

// appendEntries takes whether RESP3 has an array for each member and its score.
func (c *call) appendEntries(entries []transaction.Element, hasScores, isNested bool) {
	isNested = c.appendPairHeader(len(entries), hasScores, isNested)
	for _, entry := range entries {
		if isNested {
			c.appendHeader(arrayPrefix, 2)
		}
		score, member := splitScoreEntry(entry)
		if c.appendBulk(member); hasScores {
			c.appendScore(decodeScore(score))
		}
	}
}

func newRange(defaultKind rangeKind, defaultOrder direction) func(*call) {
	return func(c *call) {
		kind, order, offset, count, hasScores := defaultKind, defaultOrder, int64(0), int64(-1), false
		for index := 3; index < len(c.arguments); index++ {
			switch option := c.arguments[index]; {
			case IsKeyword(option, "WITHSCORES"):
				hasScores = true
			case IsKeyword(option, "LIMIT") && index+2 < len(c.arguments):
				offset, count, index = c.getInteger(index+1), c.getInteger(index+2), index+2
			case IsKeyword(option, "REV") && defaultKind == byOption && order == ascending:
				order = descending
			case IsKeyword(option, "BYSCORE") && kind == byOption:
				kind = byScore
			case IsKeyword(option, "BYLEX") && kind == byOption:
				kind = byMember
			default:
				c.failUnless(false, errSyntax)
			}
		}
		c.failUnless(count == -1 || kind > byRank, errLimitByRank)
		c.failUnless(!hasScores || kind != byMember, errScoresByMember)
		_, entries := c.selectEntries(kind, order, offset, count)
		c.appendEntries(entries, hasScores, true)
	}
}

// newRangeCount returns the function that counts a range and, for a write, removes it.
func newRangeCount(kind rangeKind) func(*call) {
	return func(c *call) {
		key, entries := c.selectEntries(kind, ascending, 0, -1)
		if c.appendInteger(int64(len(entries))); c.spec.access == write {
			c.deleteEntries(key, entries)
		}
	}
}

func newRank(order direction) func(*call) {
	return func(c *call) {
		c.checkArity(len(c.arguments) <= 3)
		hasScore := len(c.arguments) == 3 && c.failUnless(IsKeyword(c.arguments[2], "WITHSCORE"), errSyntax)
		key := c.openKey(0, model.TypeSortedSet)
		score, isFound := c.findMember(key, c.arguments[1])
		preceding := transaction.Range{End: c.encodeScoreEntry(score, c.arguments[1])}
		if order == descending {
			preceding = transaction.Range{Start: append(preceding.End, 0)}
		}
		switch {
		case !isFound && hasScore:
			c.reply = AppendNullArray(c.reply, c.protocol)
		case !isFound:
			c.appendOptional(nil, false)
		case hasScore:
			c.appendHeader(arrayPrefix, 2)
			c.appendInteger(int64(len(listEntries(key, preceding, 0, -1))))
			c.appendScore(decodeScore(score))
		default:
			c.appendInteger(int64(len(listEntries(key, preceding, 0, -1))))
		}
	}
}
