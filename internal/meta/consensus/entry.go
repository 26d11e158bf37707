package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/hashicorp/raft"
)

const (
	entryHeaderSize = 25
	// fragmentSize is the largest byte string that the library's wire codec decodes without
	// reallocating. Above it, the decoding time is quadratic.
	fragmentSize = 256 << 10
)

// position identifies an entry. It is part of the file formats.
type position struct {
	Term  uint64
	Index uint64
}

// initialPosition is the entry that holds the founders. No member stores or sends it.
var initialPosition = position{Term: 1, Index: 1}

func getPosition(entry *raft.Log) position {
	return position{Term: entry.Term, Index: entry.Index}
}

// comparePositions orders the last entries of logs as a Raft voter does.
func comparePositions(a, b position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func getLaterPosition(a, b position) position {
	if comparePositions(a, b) < 0 {
		return b
	}
	return a
}

// countEntriesWithin returns the length of the longest prefix whose commands have at most maxSize bytes, or 1 if the
// first command has more.
func countEntriesWithin(entries []*raft.Log, maxSize int) int {
	size := 0
	for index, entry := range entries {
		if size += len(entry.Data); size > maxSize {
			return max(index, 1)
		}
	}
	return len(entries)
}

func encodeEntries(entries []*raft.Log) []byte {
	var payload []byte
	for _, entry := range entries {
		payload = binary.LittleEndian.AppendUint64(payload, entry.Term)
		payload = binary.LittleEndian.AppendUint64(payload, entry.Index)
		payload = append(payload, byte(entry.Type))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(len(entry.Data)))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(len(entry.Extensions)))
		payload = append(append(payload, entry.Data...), entry.Extensions...)
	}
	return payload
}

// decodeEntries returns entries that refer to payload.
func decodeEntries(payload []byte) ([]*raft.Log, error) {
	var entries []*raft.Log
	for len(payload) > 0 {
		if len(payload) < entryHeaderSize {
			return nil, fmt.Errorf("entry header has %d bytes, expected %d", len(payload), entryHeaderSize)
		}
		dataEnd := entryHeaderSize + int64(binary.LittleEndian.Uint32(payload[17:]))
		end := dataEnd + int64(binary.LittleEndian.Uint32(payload[21:]))
		if end > int64(len(payload)) {
			return nil, fmt.Errorf("entry has %d bytes, expected %d", len(payload), end)
		}
		entries = append(entries, &raft.Log{
			Term:       binary.LittleEndian.Uint64(payload),
			Index:      binary.LittleEndian.Uint64(payload[8:]),
			Type:       raft.LogType(payload[16]),
			Data:       payload[entryHeaderSize:dataEnd:dataEnd],
			Extensions: payload[dataEnd:end:end],
		})
		payload = payload[end:]
	}
	return entries, nil
}

// splitEntries replaces each large entry with consecutive fragments that have its index.
func splitEntries(entries []*raft.Log) (fragments []*raft.Log) {
	for _, entry := range entries {
		for start := 0; start == 0 || start < len(entry.Data); start += fragmentSize {
			fragment := *entry
			fragment.Data = entry.Data[start:min(start+fragmentSize, len(entry.Data))]
			fragments = append(fragments, &fragment)
		}
	}
	return fragments
}

// joinEntries reverses splitEntries.
func joinEntries(fragments []*raft.Log) (entries []*raft.Log) {
	var parts [][]byte
	for index, fragment := range fragments {
		parts = append(parts, fragment.Data)
		if index+1 == len(fragments) || fragments[index+1].Index != fragment.Index {
			fragment.Data, parts = bytes.Join(parts, nil), parts[:0]
			entries = append(entries, fragment)
		}
	}
	return entries
}
