package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const steppedRun model.RunID = 7

type storedMark struct {
	run model.RunID
	lsn wal.LSN
}

func (m *storedMark) Load(run model.RunID) (wal.LSN, bool)         { return m.lsn, run != 0 && run == m.run }
func (m *storedMark) Store(_ uint64, run model.RunID, lsn wal.LSN) { *m = storedMark{run, lsn} }

// steppedDriver holds a node's disk work until finishDiskWork. A method that it lacks panics.
type steppedDriver struct {
	Driver
	node *Node
	now  time.Duration
	work []func()
	sent []wire.Message
	// requestedLSN is the last record at the time of the last RequestSync.
	requestedLSN wal.LSN
}

func (d *steppedDriver) Now() time.Duration            { return d.now }
func (d *steppedDriver) Go(work, done func())          { d.work = append(d.work, work, done) }
func (d *steppedDriver) SendMeta(message wire.Message) { d.sent = append(d.sent, message) }
func (d *steppedDriver) RequestSync()                  { d.requestedLSN = d.node.pipeline.GetAppendedLSN() }
func (*steppedDriver) GetWallTime() int64              { return 0 }

func (d *steppedDriver) finishDiskWork() {
	for len(d.work) > 0 || d.node.log.HasPending() {
		prepared, _, err := d.node.SyncLog()
		d.node.HandleSynced(prepared, err)
		if len(d.work) > 0 {
			next := d.work[0]
			d.work = d.work[1:]
			next()
		}
	}
}

func startSteppedNode(t *testing.T, fileSystem vfs.FS) (*Node, *steppedDriver) {
	driver, settings := &steppedDriver{}, config.DefaultSettings()
	settings.LogSize = 512 << 10
	var err error
	driver.node, err = Start(driver, Options{
		PartitionCount: 1, Settings: settings, FS: fileSystem, HighWaterMark: &storedMark{}, NewRun: steppedRun,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, driver.node.Close()) })
	return driver.node, driver
}

func startRegisteredNode(t *testing.T) (*Node, *steppedDriver) {
	n, driver := startSteppedNode(t, vfs.NewMemory())
	driver.finishDiskWork()
	n.HandleMetaMessage(&wire.Registered{Run: steppedRun, Current: steppedRun, Generation: 1})
	driver.finishDiskWork()
	driver.sent = nil
	return n, driver
}

func TestRegistrationIsStoredBeforeItIsSent(t *testing.T) {
	n, driver := startSteppedNode(t, vfs.NewMemory())
	n.HandleMetaConnected()
	require.Empty(t, driver.sent)
	driver.finishDiskWork()
	require.IsType(t, &wire.Register{}, driver.sent[0])
}

func TestEvidenceWaitsOnlyForTheReplicasUnsyncedChanges(t *testing.T) {
	n, driver := startRegisteredNode(t)
	n.HandleMetaMessage(&wire.Fence{Run: steppedRun, Items: []wire.FenceItem{{Ballot: 3}}})
	require.IsType(t, &wire.FenceReply{}, driver.sent[0])

	driver.sent = nil
	n.applyRecord(&model.Record{Ballot: 4, Seals: []model.Seal{{}}, Copies: []model.Copy{{Role: model.RolePrimary, Run: steppedRun}}})
	n.HandleMetaMessage(&wire.Fence{Run: steppedRun, Items: []wire.FenceItem{{Ballot: 5}}})
	require.Empty(t, driver.sent)
	driver.finishDiskWork()
	require.IsType(t, &wire.FenceReply{}, driver.sent[0])
}

func TestOlderAssignmentIsIgnored(t *testing.T) {
	n, _ := startRegisteredNode(t)
	for _, index := range []uint64{2, 1} {
		record := &model.Record{Epoch: model.Epoch(index), Revision: model.Revision{Term: 1, Index: index}, Seals: []model.Seal{{}}}
		n.HandleMetaMessage(&wire.Assignment{Run: steppedRun, Revision: record.Revision, Records: []*model.Record{record}})
	}
	require.EqualValues(t, 2, n.GetReplica(0).GetRecord().Epoch)
}

func TestLeaseCountsFromTheSendTime(t *testing.T) {
	n, driver := startRegisteredNode(t)
	driver.now += n.options.Settings.Lease - 1
	n.HandleMetaMessage(&wire.Assignment{Run: steppedRun, Renewal: 1, Lease: n.options.Settings.Lease})
	require.True(t, n.HasLease())
	driver.now++
	require.False(t, n.HasLease())
}

func TestNewestRevisionOutlastsReclamation(t *testing.T) {
	n, driver := startRegisteredNode(t)
	revision := model.Revision{Term: 1, Index: 9}
	n.HandleMetaMessage(&wire.Assignment{Run: steppedRun, Revision: revision})
	n.HandleMetaConnected()
	driver.finishDiskWork()
	n.reclaimLog(n.log.Rotate(), false)
	driver.finishDiskWork()

	_, driver = startSteppedNode(t, n.options.FS)
	driver.finishDiskWork()
	require.Equal(t, revision, driver.sent[0].(*wire.Register).Newest)
}

func TestMarkCoversEveryDurableRecord(t *testing.T) {
	n, driver := startRegisteredNode(t)
	n.HandleMetaMessage(&wire.Fence{Run: steppedRun, Items: []wire.FenceItem{{Ballot: 5}}})
	driver.finishDiskWork()
	require.Positive(t, n.pipeline.GetAppendedLSN())
	require.Equal(t, &storedMark{steppedRun, n.pipeline.GetAppendedLSN()}, n.options.HighWaterMark)
}

func TestTailIsVerifiedOnlyByAMatchingMarkOrMarker(t *testing.T) {
	const lastLSN = 20
	for name, test := range map[string]struct {
		mark storedMark
		// stoppedAt is the LSN of the shutdown marker, or 0.
		stoppedAt uint64
		expected  model.Tail
		isShort   bool
	}{
		"no mark":               {},
		"mark of the run":       {mark: storedMark{3, lastLSN}, expected: model.TailVerified},
		"mark of the last run":  {mark: storedMark{2, lastLSN}},
		"mark of another run":   {mark: storedMark{1, lastLSN}},
		"mark beyond the log":   {mark: storedMark{3, lastLSN + 1}, isShort: true},
		"marker":                {stoppedAt: lastLSN, expected: model.TailVerified},
		"marker beyond the log": {stoppedAt: lastLSN + 1, isShort: true},
	} {
		stored := model.Identity{
			Version: formatVersion, LastRun: 2, Run: 3, TailEpoch: 1, Stopped: test.stoppedAt != 0, LastLSN: test.stoppedAt,
		}
		derived := deriveIdentity(&stored, &model.Identity{}, &Options{HighWaterMark: &test.mark}, wal.Replay{LastLSN: lastLSN}, stored.TailEpoch)
		require.Equal(t, test.expected, derived.GetTail(stored.TailEpoch), name)
		require.Equal(t, test.isShort, derived.LastRun == 0, "%s: a new generation", name)
	}
}

func TestLogWithANewerRunIsNoOlderVersion(t *testing.T) {
	// The image was taken after the log had stored run 3, and before the identity had named that record.
	found := diskFindings{
		stored:   model.Identity{Version: formatVersion, Run: 3, RunCount: 2, LoggedRun: 2, LastLSN: 17},
		logged:   model.Identity{Version: formatVersion, Run: 3, RunCount: 2},
		expected: wal.Expectation{MinLastLSN: 17}, log: wal.Replay{LastLSN: 10, Shortfall: &wal.LossError{}},
	}
	require.Equal(t, diskShort, found.classifyDisk(&storedMark{}))
	found.stored.LoggedRun, found.logged.Run, found.logged.RunCount = 3, 2, 1
	require.Equal(t, diskOlderLog, found.classifyDisk(&storedMark{}))
	found.stored.Stopped, found.stored.LastLSN, found.log.Shortfall = true, 10, nil
	found.logged = found.stored
	require.Equal(t, diskIntact, found.classifyDisk(&storedMark{}), "only the frame after the marker's record is lost")
}
