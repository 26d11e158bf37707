package command

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The head of a sorted set is a lower bound of its encoded scores. A read starts there, and so passes few of the entries that ZPOPMIN has deleted.

const scoreSize = 8

// encodeScore returns a number whose order is that of the scores.
func encodeScore(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

func decodeScore(encoded []byte) float64 {
	bits := binary.BigEndian.Uint64(encoded)
	if bits>>63 == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ (1 << 63))
}

// encodeScoreEntry returns the name of an entry of the score index, which is valid until the next use of nameBuffer.
func (c *call) encodeScoreEntry(encodedScore, member []byte) []byte {
	return append(append(append(c.nameBuffer[:0], scoreTag), encodedScore...), member...)
}

func splitScoreEntry(entry transaction.Element) (encodedScore, member []byte) {
	return entry.Name[1 : 1+scoreSize], entry.Name[1+scoreSize:]
}

func (c *call) appendStoredScore(encoded []byte, isFound bool) {
	if isFound {
		c.appendScore(decodeScore(encoded))
	} else {
		c.appendOptional(nil, false)
	}
}

var (
	errPresenceOptions = errors.New("ERR XX and NX options at the same time are not compatible")
	errOrderOptions    = errors.New("ERR GT, LT, and/or NX options at the same time are not compatible")
	errManyIncrements  = errors.New("ERR INCR option supports a single increment-element pair")
	errScoreIsNaN      = errors.New("ERR resulting score is not a number (NaN)")
)

type addOptions struct{ onlyNew, onlyExisting, onlyGreater, onlyLess, countsChanges, increments bool }

func (o *addOptions) findFlag(keyword []byte) *bool {
	flags := [...]*bool{&o.onlyNew, &o.onlyExisting, &o.onlyGreater, &o.onlyLess, &o.countsChanges, &o.increments}
	for index, name := range [...]string{"NX", "XX", "GT", "LT", "CH", "INCR"} {
		if IsKeyword(keyword, name) {
			return flags[index]
		}
	}
	return nil
}

// parseAddOptions returns the scores and members, in turn.
func (c *call) parseAddOptions(options *addOptions) (pairs [][]byte) {
	for pairs = c.arguments[1:]; len(pairs) > 0 && options.findFlag(pairs[0]) != nil; pairs = pairs[1:] {
		*options.findFlag(pairs[0]) = true
	}
	c.failUnless(len(pairs) > 0 && len(pairs)%2 == 0, errSyntax)
	c.failUnless(!options.onlyNew || !options.onlyExisting, errPresenceOptions)
	isContradictory := options.onlyGreater && options.onlyLess || options.onlyNew && (options.onlyGreater || options.onlyLess)
	c.failUnless(!isContradictory, errOrderOptions)
	c.failUnless(!options.increments || len(pairs) == 2, errManyIncrements)
	for index := 0; index < len(pairs); index += 2 {
		c.requireScore(pairs[index], false)
	}
	return pairs
}

func newSortedAdd(defaults addOptions) func(*call) {
	return func(c *call) {
		options, count := defaults, int64(0)
		pairs := c.parseAddOptions(&options)
		key := c.openKey(0, model.TypeSortedSet)
		for ; len(pairs) > 0 && c.err == nil; pairs = pairs[2:] {
			score, previous := c.requireScore(pairs[0], false), 0.0
			stored, isFound := c.findMember(key, pairs[1])
			if isFound {
				previous = decodeScore(stored)
			}
			if options.increments && isFound {
				score += previous
			}
			isSkipped := isFound && options.onlyNew || !isFound && options.onlyExisting || !c.failUnless(!math.IsNaN(score), errScoreIsNaN) ||
				isFound && (options.onlyGreater && score <= previous || options.onlyLess && score >= previous)
			var annotations model.Annotations
			if options.increments || options.onlyGreater || options.onlyLess {
				annotations = key.GetElementAnnotations(c.encodeMember(pairs[1]))
			}
			if !isSkipped && (!isFound || score != previous) {
				c.putScore(c.openCollection(0, model.TypeSortedSet), pairs[1], score, stored, isFound)
				if !isFound || options.countsChanges {
					count++
				}
			} else if !isSkipped {
				key.ConfirmElement(c.encodeMember(pairs[1]))
			} else if c.err == nil {
				key.ConfirmElementCondition(c.encodeMember(pairs[1]))
			}
			if !isSkipped && !annotations.IsZero() {
				key.SetElementAnnotations(c.encodeMember(pairs[1]), annotations)
			}
			if options.increments && isSkipped {
				c.appendStoredScore(nil, false)
				return
			} else if options.increments {
				c.appendScore(score) // Unlike a stored score, it can be -0.
				return
			}
		}
		c.appendInteger(count)
	}
}

// putScore takes the results of findMember as stored and isFound.
func (c *call) putScore(key *transaction.Key, member []byte, score float64, stored []byte, isFound bool) {
	if isFound {
		key.DeleteElement(c.encodeScoreEntry(stored, member))
	}
	var encoded [scoreSize]byte
	binary.BigEndian.PutUint64(encoded[:], encodeScore(score))
	key.InsertElement(c.encodeScoreEntry(encoded[:], member), nil)
	key.SetHead(int64(min(uint64(key.GetHead()), encodeScore(score))))
	c.putMember(key, member, encoded[:], isFound)
}

func (c *call) deleteEntries(key *transaction.Key, entries []transaction.Element) {
	for _, entry := range entries {
		score, member := splitScoreEntry(entry)
		c.deleteMember(key, member, score)
	}
}

func newSortedPop(order direction) func(*call) {
	return func(c *call) {
		c.failUnless(len(c.arguments) <= 2, errSyntax)
		count, hasCount := c.getOptionalCount()
		key := c.openKey(0, model.TypeSortedSet)
		entries := listEntries(key, transaction.Range{IsReversed: order == descending}, 0, count)
		c.appendEntries(entries, true, hasCount)
		if c.deleteEntries(key, entries); order == ascending && len(entries) > 0 {
			score, _ := splitScoreEntry(entries[len(entries)-1])
			key.SetHead(int64(binary.BigEndian.Uint64(score)))
		} else if len(entries) > 0 {
			key.SetEnd(entries[len(entries)-1].Name)
		}
	}
}

// repairScoreIndex restores a member from whichever of its two elements a loss has left.
func (c *call) repairScoreIndex(key *transaction.Key, elements []transaction.Element) {
	memberCount, _ := slices.BinarySearchFunc(elements, transaction.Element{Name: []byte{scoreTag}}, compareNames)
	length := int64(memberCount)
	for _, entry := range elements[memberCount:] {
		score, member := splitScoreEntry(entry)
		if stored, isFound := c.findMember(key, member); !isFound {
			key.InsertElement(c.encodeMember(member), score)
			length++
		} else if string(stored) != string(score) {
			key.DeleteElement(entry.Name)
		}
	}
	for _, element := range elements[:memberCount] {
		name := c.encodeScoreEntry(element.Value, getMember(element))
		if _, isIndexed := slices.BinarySearchFunc(elements, transaction.Element{Name: name}, compareNames); !isIndexed {
			key.InsertElement(name, nil)
		}
	}
	key.SetHead(0)
	key.SetLength(length)
}
