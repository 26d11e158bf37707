package fault

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	recordVersion    = 1
	recordHeaderSize = 72
	// maxSavedBytes bounds the range of old content in one record.
	maxSavedBytes = 256 << 10
)

type recordKind uint8

const (
	// kindContent precedes a write or truncate of inode, whose size was oldSize. The range (offset,
	// length) held payload, or zeros if payload is empty.
	kindContent recordKind = iota + 1
	// kindFileSync follows a sync that made inode's records up to syncedThrough durable.
	kindFileSync
	// kindNewInode voids the earlier records of inode, whose number a new file has reused.
	kindNewInode
	// kindName precedes a change of the name in payload, which referred to inode (0: to nothing).
	kindName
	// kindUnlink is a kindName that removes the last name of inode. The file is parked.
	kindUnlink
	// kindDirectorySync follows a sync that made the name records of the directory in payload, up to
	// syncedThrough, durable.
	kindDirectorySync
)

type record struct {
	kind recordKind
	// sequence orders operations. The records of one operation share it.
	sequence       uint64
	time           time.Duration
	inode          uint64
	syncedThrough  uint64
	oldSize        int64
	offset, length int64
	payload        []byte
}

func appendRecord(buffer []byte, r record) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, recordVersion, byte(r.kind), 0, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.payload)))
	for _, field := range [...]uint64{
		r.sequence, uint64(r.time), r.inode, r.syncedThrough, uint64(r.oldSize), uint64(r.offset), uint64(r.length),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = append(buffer, r.payload...)
	binary.LittleEndian.PutUint64(buffer[start:], xxh3.Hash(buffer[start+8:]))
	return buffer
}

// decodeRecords parses a segment. It ignores an incomplete last record, which a kill leaves.
func decodeRecords(data []byte) ([]record, error) {
	var records []record
	for len(data) >= recordHeaderSize {
		size := recordHeaderSize + int64(binary.LittleEndian.Uint32(data[12:]))
		if size > int64(len(data)) {
			break
		}
		if binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:size]) || data[8] != recordVersion {
			return nil, fmt.Errorf("undo record %d has a bad checksum or version %d", len(records), data[8])
		}
		getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[16+8*index:]) }
		records = append(records, record{
			kind: recordKind(data[9]), sequence: getField(0), time: time.Duration(getField(1)),
			inode: getField(2), syncedThrough: getField(3),
			oldSize: int64(getField(4)), offset: int64(getField(5)), length: int64(getField(6)),
			payload: data[recordHeaderSize:size],
		})
		data = data[size:]
	}
	return records, nil
}
