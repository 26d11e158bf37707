package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const entryHeaderSize = 25

// initialRevision is the entry that holds the static membership. Every member creates it identically.
var initialRevision = proto.Revision{Term: 1, Index: 1}

func getRevision(entry *raft.Log) proto.Revision {
	return proto.Revision{Term: entry.Term, Index: entry.Index}
}

// compareRevisions orders the last entries of logs as a Raft voter does.
func compareRevisions(a, b proto.Revision) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func getLaterRevision(a, b proto.Revision) proto.Revision {
	if compareRevisions(a, b) < 0 {
		return b
	}
	return a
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
