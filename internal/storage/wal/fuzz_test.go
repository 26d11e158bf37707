package wal

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// FuzzReplay applies edits to the files of a valid log. An edit has 6 bytes: file index, sector index,
// offset (2 bytes), value and flags. Flag 1 recomputes the sector's checksum, so that the value reaches
// the parser; flag 2 truncates the file at the edit.
func FuzzReplay(f *testing.F) {
	const editLength, allocationLimit = 6, 8 << 20
	original := vfs.NewMemory()
	buildSampleLog(f, original)
	names, err := listFiles(original)
	require.NoError(f, err)
	f.Add([]byte{})
	for offset := byte(8); offset < sectorHeaderLength+entryPrefixLength; offset++ {
		f.Add([]byte{offset, 0, offset, 0, 0xff, 1})
		f.Add([]byte{offset, 1, offset, 0, 3, 1, 0, 9, 0, 1, 0, 2})
	}
	f.Fuzz(func(t *testing.T, edits []byte) {
		fs := original.Clone()
		for ; len(edits) >= editLength; edits = edits[editLength:] {
			name := names[int(edits[0])%len(names)]
			index, offset := int(edits[1])%name.sectorCount, binary.LittleEndian.Uint16(edits[2:])%vfs.SectorSize
			sector := readSector(t, fs, sectorAddress{name, index})
			sector[offset] = edits[4]
			if edits[5]&1 != 0 {
				binary.LittleEndian.PutUint64(sector, xxh3.Hash(sector[8:]))
			}
			writeSector(t, fs, sectorAddress{name, index}, sector)
			if edits[5]&2 != 0 {
				require.NoError(t, openFile(t, fs, name).Truncate(convertToBytes(index)+int64(offset)))
			}
		}

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		log, replay, err := Open(fs, Options{MaxSize: smallOptions.MaxSize, AcceptLoss: true}, ignoreRecord)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(allocationLimit))
		if err != nil {
			require.ErrorContains(t, err, "format version")
			return
		}
		require.Equal(t, replay.LastLSN+1, commitRecord(t, log, 10).LSN)
		_, _, _ = log.Verify()
		require.NoError(t, log.Close())
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add("0000000001-16.segment")
	f.Add("0000000007-9-120-3.side")
	f.Add("1-2-3-4-5.free")
	f.Fuzz(func(t *testing.T, base string) {
		if name, ok := parseFileName(base); ok {
			require.Equal(t, directory+"/"+base, name.getPath())
			require.GreaterOrEqual(t, name.sectorCount, 0)
		}
	})
}

func FuzzDecodeCatalog(f *testing.F) {
	sample := catalog{id: 1, files: []fileName{{kind: kindSide, number: 3, sectorCount: 9, cut: 7}, {number: 4, sectorCount: 16}}, retired: []fileName{{number: 2}}}
	f.Add(sample.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeCatalog(data); err == nil {
			again, err := decodeCatalog(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
