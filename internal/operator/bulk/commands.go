package bulk

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// These constants belong to orderVersion.
const (
	// maxCommandCost bounds a command with several elements. A cost is an upper bound of the bytes in a log entry.
	maxCommandCost = 256 << 10
	// recordCost covers the framing of one table record, and the primary's time for it.
	recordCost = 128
	// commandIndexBits is the part of a sequence number that counts the commands of one segment.
	commandIndexBits = 26
)

var loadName = []byte(command.NameLoad)

// loadCommand is one command.NameLoad.
type loadCommand struct {
	words     [][]byte
	partition model.PartitionID
	// sequence rises in the order of the input, and is the same in each run of the import.
	sequence uint64
	cost     int
	segment  *pendingSegment
}

// commandBuilder turns the records of one segment into commands.
type commandBuilder struct {
	keyMap   model.KeyMap
	job      model.Digest
	segment  *segment
	commands []loadCommand
	// words and attributes back the commands.
	words      [][]byte
	attributes []byte
}

// computeTag returns the tag that the collection of r has before one command of one of its parts. It is never 0.
func (b *commandBuilder) computeTag(r *record, partIndex uint64, commandIndex int) uint64 {
	return cmp.Or(xxh3.Hash(fmt.Appendf(nil, "%s %s %d %d %s", b.job[:], b.segment.file.checksum, partIndex, commandIndex, r.key)), 1)
}

// countFittingItems returns how many of items, which belong to r, the next command takes, and its cost.
func countFittingItems(r *record, items [][]byte) (count, cost int) {
	stride := command.GetItemStride(r.valueType)
	for cost = recordCost + 3*len(r.key); count < len(items); count += stride {
		elementCost := len(items[count])
		if r.valueType != model.TypeString && r.valueType != model.TypeList {
			elementCost *= 2 // A member is in the command and in a table key.
		}
		if r.valueType != model.TypeString {
			elementCost += recordCost + len(r.key)
		}
		if r.valueType == model.TypeSortedSet {
			elementCost *= 2
		}
		if stride == 2 {
			elementCost += len(items[count+1])
		}
		if count > 0 && cost+elementCost > maxCommandCost {
			break
		}
		cost += elementCost
	}
	return count, cost
}

func (b *commandBuilder) addRecord(r *record) {
	const wordChunkCount = 1024
	partition, attributes := b.keyMap.FindPartition(r.key), command.LoadAttributes{Type: r.valueType, ExpiresAt: r.expiresAt}
	if r.partIndex != 0 {
		attributes.NextTag = b.computeTag(r, r.partIndex, 0)
	}
	for index, items := 0, r.items; len(items) > 0; index++ {
		count, cost := countFittingItems(r, items)
		switch attributes.Tag, attributes.NextTag = attributes.NextTag, 0; {
		case count < len(items):
			attributes.NextTag = b.computeTag(r, r.partIndex, index+1)
		case r.hasMore:
			attributes.NextTag = b.computeTag(r, r.partIndex+1, 0)
		}
		if wordCount := 3 + count; cap(b.words) < wordCount {
			b.words = make([][]byte, 0, max(wordCount, wordChunkCount))
		}
		start := len(b.attributes)
		b.attributes = attributes.Append(b.attributes)
		words := append(append(b.words, loadName, r.key, b.attributes[start:]), items[:count]...)
		b.words, items = words[len(words):], items[count:]
		sequence := b.segment.index<<commandIndexBits + uint64(len(b.commands)) + 1
		b.commands = append(b.commands, loadCommand{words: words, partition: partition, sequence: sequence, cost: cost})
	}
}
