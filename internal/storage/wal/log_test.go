package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var smallOptions = Options{MaxSize: 256 << 10}

var generatedRecordCount atomic.Uint64

// newRecord returns a record whose content differs from that of every other record.
func newRecord(headerLength, payloadLength int) Record {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], generatedRecordCount.Add(1))
	content := make([]byte, headerLength+payloadLength)
	_, _ = rand.NewChaCha8(seed).Read(content)
	record := Record{Header: content[:headerLength]}
	if payloadLength > 0 {
		record.Payload = content[headerLength:]
	}
	return record
}

func appendRecord(log *Log, headerLength, payloadLength int) Record {
	record := newRecord(headerLength, payloadLength)
	record.LSN = log.Append(record.Header, record.Payload)
	return record
}

func collectRecords(records *[]Record) func(Record) error {
	return func(record Record) error {
		*records = append(*records, record)
		return nil
	}
}

func ignoreRecord(Record) error { return nil }

// openLog also checks that Read agrees with Open.
func openLog(t require.TestingT, fs vfs.FS, options Options) (*Log, []Record, Replay) {
	var readRecords, records []Record
	readReplay, err := readAhead(vfs.NewReadOnly(fs), options.Expected, collectRecords(&readRecords))
	require.NoError(t, err)
	log, replay, err := Open(fs, options, collectRecords(&records))
	require.NoError(t, err)
	readReplay.ID = cmp.Or(readReplay.ID, replay.ID)
	require.Equal(t, readReplay, replay)
	requireRecords(t, readRecords, records)
	return log, records, replay
}

// requireReplay ignores ID and BadSectorFound.
func requireReplay(t require.TestingT, expected, actual Replay) {
	expected.ID, expected.BadSectorFound = actual.ID, actual.BadSectorFound
	require.Equal(t, expected, actual)
}

func requireRecords(t require.TestingT, expected, actual []Record) {
	for i, record := range actual[:min(len(expected), len(actual))] {
		if record.LSN != expected[i].LSN || record.Damaged != expected[i].Damaged ||
			!bytes.Equal(record.Header, expected[i].Header) || !bytes.Equal(record.Payload, expected[i].Payload) {
			require.Failf(t, "records differ", "index %d: expected LSN %d with Damaged=%t, got LSN %d with Damaged=%t",
				i, expected[i].LSN, expected[i].Damaged, record.LSN, record.Damaged)
		}
	}
	require.Equal(t, len(expected), len(actual), "record count")
}

func syncStep(t require.TestingT, log *Log) LSN {
	prepared, err := log.Sync()
	require.NoError(t, err)
	return prepared
}

func syncAll(t require.TestingT, log *Log) {
	for log.HasPending() {
		syncStep(t, log)
	}
}

func commitRecord(t require.TestingT, log *Log, payloadLength int) Record {
	record := appendRecord(log, 60, payloadLength)
	syncAll(t, log)
	return record
}

func listTestFiles(t require.TestingT, fs vfs.FS, kind fileKind) []fileName {
	names, err := listFiles(fs)
	require.NoError(t, err)
	return selectFiles(names, kind)
}

func TestRecordIsPreparedByOneSync(t *testing.T) {
	log, _, replay := openLog(t, vfs.NewMemory(), Options{})
	requireReplay(t, Replay{}, replay)
	require.False(t, log.HasPending())
	require.Equal(t, LSN(1), appendRecord(log, 60, 100).LSN)
	require.Equal(t, LSN(1), syncStep(t, log))
	appendRecord(log, 60, 100)
	require.True(t, log.HasPending())
	require.Equal(t, LSN(2), syncStep(t, log))
	require.False(t, log.HasPending())
	require.Equal(t, LSN(2), syncStep(t, log))

	require.NoError(t, log.Close())
	_, err := log.Sync()
	require.ErrorIs(t, err, iofs.ErrClosed)
}

func TestRecordsOfEverySizeSurviveRestarts(t *testing.T) {
	fs, err := vfs.NewOS(t.TempDir())
	require.NoError(t, err)
	var expected []Record
	for range 3 {
		log, records, replay := openLog(t, fs, Options{})
		requireRecords(t, expected, records)
		requireReplay(t, Replay{LastLSN: LSN(len(expected))}, replay)
		require.NoError(t, log.Preallocate())
		exactLength := sectorBodyLength - entryPrefixLength
		for _, lengths := range [][2]int{
			{0, 0}, {exactLength, 0}, {0, exactLength}, {256 << 10, 1 << 20}, {1, MaxRecordLength - 1}, {60, 1},
		} {
			expected = append(expected, appendRecord(log, lengths[0], lengths[1]))
		}
		syncAll(t, log)
		require.NoError(t, log.Close())
	}
}

func TestOversizedRecordIsRefused(t *testing.T) {
	log, _, _ := openLog(t, vfs.NewMemory(), Options{})
	payload := make([]byte, MaxRecordLength)
	require.Panics(t, func() { log.Append([]byte{1}, payload) })
	require.ErrorContains(t, log.Reclaim(1, []Record{{Header: []byte{1}, Payload: payload}}), "exceeds the limit")
	require.Equal(t, LSN(1), commitRecord(t, log, 1).LSN)
}

func TestVisitorErrorFailsOpen(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, Options{})
	commitRecord(t, log, 1)
	expected := errors.New("visitor error")
	_, _, err := Open(fs, Options{}, func(Record) error { return expected })
	require.ErrorIs(t, err, expected)
}

func TestCommitDoesNotAllocate(t *testing.T) {
	fs, err := vfs.NewOS(t.TempDir())
	require.NoError(t, err)
	log, _, _ := openLog(t, fs, Options{})
	defer log.Close()
	record := newRecord(60, 240)
	allocationCount := testing.AllocsPerRun(5, func() {
		for range 100 {
			log.Append(record.Header, record.Payload)
		}
		syncStep(t, log)
	})
	require.Less(t, allocationCount, 20.0, "allocations for 100 records")
}

func TestReclaimReplacesRecordsBelowTheCut(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, smallOptions)
	commitRecord(t, log, 10)
	cut := log.Rotate()
	retained := commitRecord(t, log, 10)
	live := []Record{
		{LSN: 99, Header: []byte("state")},
		{LSN: 1, Header: []byte("damaged"), Damaged: true},
		{LSN: 1, Header: []byte("entry"), Payload: newRecord(0, 3*sideFrameLength).Payload},
		{LSN: 0, Header: []byte("second frame")},
	}
	require.NoError(t, log.Reclaim(cut, live))
	require.ErrorContains(t, log.Reclaim(cut-1, nil), "cut 1 is outside")
	require.ErrorContains(t, log.Reclaim(retained.LSN+2, nil), "cut 4 is outside")

	log, records, replay := openLog(t, fs, smallOptions)
	requireRecords(t, append(live, retained), records)
	requireReplay(t, Replay{LastLSN: 2}, replay)

	require.NoError(t, log.Reclaim(log.Rotate(), nil))
	require.Len(t, listTestFiles(t, fs, kindSide), 1)
	log, records, replay = openLog(t, fs, smallOptions)
	require.Empty(t, records)
	requireReplay(t, Replay{LastLSN: 2}, replay)
	require.Equal(t, LSN(3), commitRecord(t, log, 1).LSN)
}

func TestReclamationBoundsDiskUse(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, Options{MaxSize: 4 << 20})
	for range 1500 {
		commitRecord(t, log, 9000)
		require.NoError(t, log.Preallocate())
		if cut, needed := log.GetReclaimCut(); needed {
			require.NoError(t, log.Reclaim(cut, nil))
			require.NotEmpty(t, listTestFiles(t, fs, kindFree), "segments are recycled")
			_, needed = log.GetReclaimCut()
			require.False(t, needed)
		}
		names, err := listFiles(fs)
		require.NoError(t, err)
		sectorCount := 0
		for _, name := range names {
			sectorCount += name.sectorCount
		}
		require.Less(t, convertToBytes(sectorCount), int64(5<<20))
	}
}

func TestConcurrentCallsLoseNoRecord(t *testing.T) {
	const recordCount = 3000
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, smallOptions)
	var isAppending atomic.Bool
	isAppending.Store(true)
	credits := make(chan struct{}, 20)
	var group errgroup.Group
	repeatCall := func(call func() error) {
		group.Go(func() (err error) {
			for err == nil && (isAppending.Load() || log.HasPending()) {
				err = call()
			}
			return err
		})
	}
	var released LSN
	repeatCall(func() error {
		prepared, err := log.Sync()
		for ; released < prepared; released++ {
			<-credits
		}
		return err
	})
	repeatCall(log.Preallocate)
	repeatCall(func() error {
		if _, damaged, err := log.Verify(); err != nil || damaged > 0 {
			return fmt.Errorf("%d damaged sectors: %w", damaged, err)
		}
		if cut, needed := log.GetReclaimCut(); needed {
			return log.Reclaim(cut, nil)
		}
		return nil
	})
	var expected []Record
	for i := range recordCount {
		credits <- struct{}{}
		expected = append(expected, appendRecord(log, 60, i%7*500))
		if i%100 == 0 {
			log.Rotate()
		}
	}
	isAppending.Store(false)
	require.NoError(t, group.Wait())

	_, records, replay := openLog(t, fs, smallOptions)
	requireReplay(t, Replay{LastLSN: recordCount}, replay)
	requireRecords(t, expected[log.getCut()-1:], records)
}
