package holder

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fixture is one disk with the Holder of its current run, and implements Host.
type fixture struct {
	*Holder
	t       *testing.T
	disk    *fault.Disk
	run     model.RunID
	steps   []func()
	replies []wire.Message
	// epoch and lastIndex locate the last entry, and template has the other fields of each request.
	epoch     uint32
	lastIndex uint64
	template  wire.HoldRequest
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, disk: fault.NewDisk(func() time.Duration { return 0 }), epoch: 1}
	f.restart()
	return f
}

func (f *fixture) Go(work, done func())          { f.steps = append(f.steps, work, done) }
func (f *fixture) SendMeta(message wire.Message) { f.replies = append(f.replies, message) }
func (f *fixture) ReportWriteError(error)        {}

func (f *fixture) restart() {
	f.run++
	var err error
	f.Holder, err = Open(f, Options{FS: f.disk.FS(), Run: f.run})
	require.NoError(f.t, err)
}

// finishWork returns the last reply.
func (f *fixture) finishWork() wire.Message {
	for ; len(f.steps) > 0; f.steps = f.steps[1:] {
		f.steps[0]()
	}
	return f.replies[len(f.replies)-1]
}

func (f *fixture) getRevision() model.Revision {
	return model.Revision{Term: 1, Index: f.lastIndex, Epoch: model.ServiceEpoch{Number: f.epoch}}
}

func (f *fixture) sendRequest(entries []model.HeldEntry, chunk *model.SnapshotChunk) *wire.HoldReply {
	request := f.template
	request.Committed, request.Entries, request.Chunk = f.getRevision(), entries, chunk
	f.HandleHoldRequest(&request)
	return f.finishWork().(*wire.HoldReply)
}

func (f *fixture) sendEntry(size int) (model.HeldEntry, *wire.HoldReply) {
	previous := f.getRevision()
	f.lastIndex++
	entry := model.HeldEntry{Previous: previous, Revision: f.getRevision(), Command: generateBytes(size, f.lastIndex)}
	return entry, f.sendRequest([]model.HeldEntry{entry}, nil)
}

// sendSnapshot makes the snapshot the base of later requests, and reports whether all of it was acknowledged.
func (f *fixture) sendSnapshot(data []byte, chunkSize int) bool {
	snapshot, offset := model.HeldSnapshot{Revision: f.getRevision(), Size: uint64(len(data))}, uint64(0)
	for part := range slices.Chunk(data, chunkSize) {
		if f.sendRequest(nil, &model.SnapshotChunk{Snapshot: snapshot, Offset: offset, Data: part}).Failure != "" {
			return false
		}
		offset += uint64(len(part))
	}
	f.template.Base = snapshot.Revision
	return true
}

func (f *fixture) readLog(request wire.HeldLogRequest) *wire.HeldLogReply {
	f.HandleReadRequest(&request)
	reply := f.finishWork().(*wire.HeldLogReply)
	require.Empty(f.t, reply.Failure)
	return reply
}

func (f *fixture) listLog() *wire.HeldLogListing { return f.readLog(wire.HeldLogRequest{}).Listing }

// requireEntries requires the package's invariant for entries, without a loss.
func (f *fixture) requireEntries(entries []model.HeldEntry) {
	listing := f.listLog()
	require.Empty(f.t, listing.Loss)
	for _, entry := range entries {
		if !listing.Confirmed.IsAfter(entry.Revision) {
			require.Equal(f.t, []model.HeldEntry{entry}, f.readLog(wire.HeldLogRequest{Entries: []model.Revision{entry.Revision}}).Entries)
		}
	}
}

func (f *fixture) overwriteSectors(name string, first, count int) {
	file, err := f.disk.FS().Open(name)
	require.NoError(f.t, err)
	require.NoError(f.t, vfs.WriteDurablyAt(file, generateBytes(count*vfs.SectorSize, 0), int64(first)*vfs.SectorSize))
	require.NoError(f.t, file.Close())
}

func generateBytes(size int, seed uint64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

// fillThreeFrames writes frames of 2, 4 and 2 sectors.
func (f *fixture) fillThreeFrames() (entries []model.HeldEntry) {
	for _, size := range []int{10, 10_000, 10} {
		entry, _ := f.sendEntry(size)
		entries = append(entries, entry)
	}
	return entries
}

func TestAnyOneBadSectorLosesNothing(t *testing.T) {
	for name, sectorCount := range map[string]int{catalogFile: 2, formatSegmentName(0): 8} {
		for sector := range sectorCount {
			f := newFixture(t)
			entries := f.fillThreeFrames()
			f.overwriteSectors(name, sector, 1)
			f.restart()
			f.requireEntries(entries)
			require.Equal(t, name != catalogFile, f.GetSummary().NeedsSnapshot)
		}
	}
}

func TestLossIsListedUntilALaterSnapshotIsTheBase(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"frame":   func(f *fixture) { f.overwriteSectors(formatSegmentName(0), 2, 2) },
		"catalog": func(f *fixture) { f.overwriteSectors(catalogFile, 0, 2) },
		"segment": func(f *fixture) { require.NoError(t, f.disk.FS().Remove(formatSegmentName(0))) },
	} {
		f := newFixture(t)
		f.template.Base = f.fillThreeFrames()[0].Revision
		damage(f)
		f.restart()
		for range 2 {
			_, reply := f.sendEntry(10)
			require.True(t, reply.NeedsSnapshot, name)
			f.restart()
			require.NotEmpty(t, f.listLog().Loss, name)
		}
		require.True(t, f.sendSnapshot([]byte("state"), 2))
		entry, reply := f.sendEntry(10)
		require.False(t, reply.NeedsSnapshot, name)
		f.restart()
		f.requireEntries([]model.HeldEntry{entry})
		require.Len(t, f.listLog().Snapshots, 1)
	}
}

// runWorkload sends entries, and each snapshot that is asked for, until a request fails. It returns the acknowledged entries.
func (f *fixture) runWorkload(entryCount int) (entries []model.HeldEntry) {
	for index := range entryCount {
		entry, reply := f.sendEntry(1 + index%5*5000)
		if reply.Failure != "" {
			break
		}
		if entries = append(entries, entry); reply.NeedsSnapshot && !f.sendSnapshot(generateBytes(40_000, 0), 30_000) {
			break
		}
	}
	return entries
}

func TestPowerCutAtAnyWriteKeepsWhatWasAcknowledged(t *testing.T) {
	for mutation, isComplete := 1, false; !isComplete; mutation++ {
		f := newFixture(t)
		f.disk.FailFromMutation(mutation)
		entries := f.runWorkload(25)
		isComplete = len(entries) == 25
		require.NoError(t, f.disk.CutPower(fault.PowerCut{Torn: true, Seed: uint64(mutation)}))
		f.restart()
		f.requireEntries(entries)
		f.requireEntries(append(entries, f.runWorkload(3)...))
	}
}

func TestFullDiskKeepsTakingEntriesAndSnapshots(t *testing.T) {
	f := newFixture(t)
	f.runWorkload(20)
	require.NoError(t, f.disk.CutPower(fault.PowerCut{}))
	f.restart()
	f.disk.SetFreeBytes(new(int64))
	entries := f.runWorkload(500)
	require.Len(t, entries, 500)
	f.requireEntries(entries)
}

func TestOnlyCompleteSnapshotsAreListed(t *testing.T) {
	f, data := newFixture(t), generateBytes(3<<20, 1)
	f.sendRequest(nil, &model.SnapshotChunk{Snapshot: model.HeldSnapshot{Revision: f.getRevision(), Size: 2}, Data: []byte{1}})
	require.True(t, f.sendSnapshot(data, 512<<10))
	f.restart()
	snapshots := f.listLog().Snapshots
	require.Len(t, snapshots, 1)
	var read []byte
	for len(read) < len(data) {
		read = append(read, f.readLog(wire.HeldLogRequest{Snapshot: &snapshots[0], Offset: uint64(len(read))}).Chunk.Data...)
	}
	require.True(t, bytes.Equal(data, read))
}

func TestEarlierEpochIsKeptOnRequest(t *testing.T) {
	f := newFixture(t)
	first, _ := f.sendEntry(10)
	f.template.Confirmed = first.Revision
	f.sendEntry(10)
	f.epoch, f.template = 2, wire.HoldRequest{KeepsEarlierEpochs: true}
	f.runWorkload(40)
	f.restart()
	require.Equal(t, []model.Revision{first.Revision}, f.listLog().EarlierConfirmed)
	require.Equal(t, first.Revision, f.listLog().Entries[0].Revision)
	f.template.KeepsEarlierEpochs = false
	f.runWorkload(40)
	require.Empty(t, f.listLog().EarlierConfirmed)
	require.Equal(t, f.getRevision().Epoch, f.listLog().Entries[0].Revision.Epoch)
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(generateBytes(9000, 0), uint16(5000), []byte("damage"))
	f.Fuzz(func(t *testing.T, payload []byte, offset uint16, damage []byte) {
		payload = append(payload, 0)
		frame := encodeFrame(1, 0, payload)
		start := int(offset) % len(frame)
		end := start + copy(frame[start:], damage)
		if decoded, _ := (sectorRange{salt: 1, data: frame}).decodeFrame(0); decoded != nil || (end-1)/vfs.SectorSize <= start/vfs.SectorSize {
			require.Equal(t, payload, decoded)
		}
	})
}
