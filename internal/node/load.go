package node

import (
	"cmp"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/feedsource"
	"github.com/pinecrest-freight/salvor/internal/node/outbox"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/node/responder"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// readAheadCount is the number of log files that a start with several threads reads ahead of its replay.
const readAheadCount = 6

// newNode returns a node without replicas and tables. Its log only buffers appends.
func newNode(driver Driver, options Options) *Node {
	n := &Node{driver: driver, options: options, byPartition: make(map[model.PartitionID]*replica.Replica)}
	n.log.Log, n.env = &wal.Log{}, replica.Environment{Host: replicaHost{n}}
	n.env.Runtime, n.env.Clock, n.env.Identity = replicaHost{n}, replicaHost{n}, &n.identity.current
	n.pipeline = n.newPipeline()
	n.startMarks()
	n.outboxes, n.clients.Responder = outbox.NewSet(n.sendReplication), responder.New(driver)
	n.feed.Source, n.env.OnRelease = feedsource.New(feedHost{driver, n}, &n.env.Node), n.keepReleasedEntries
	return n
}

// loadFiles lists the tables and replays the log into the replicas. It completes found, and changes no file.
func (n *Node) loadFiles(found *diskFindings) (*wal.Scan, error) {
	found.expected = expectLog(&found.stored, n.options.HighWaterMark)
	scanOptions := wal.ScanOptions{Expected: found.expected}
	replayer := logReplayer{node: n, found: found, waitForTables: sync.OnceValue(n.openTables)}
	if n.options.StartThreadCount > 1 {
		scanOptions.ReadAheadCount = readAheadCount
		go func() { _ = replayer.waitForTables() }() // The call below returns the result.
	}
	scan, err := wal.ScanLog(vfs.NewRelocating(n.options.FS), scanOptions, replayer.visitRecord)
	if err = cmp.Or(replayer.applyQueuedRecords(), replayer.waitForTables(), err); err != nil {
		if n.store != nil {
			_ = n.store.Close()
		}
		return nil, err
	}
	found.log, found.hasTables = scan.Replay, n.store.GetCompleteBytes() > 0
	n.archive.backlog, n.archive.isBacklogLogged = replayer.backlog.BuildBacklog(), logsBacklog(found.stored.Definition)
	replayer.restoreFeedRetention()
	found.matchLogToIdentity(scan, n.options.HighWaterMark)
	return scan, nil
}

// openTables lists the tables, without reading them, and loads the quarantine.
func (n *Node) openTables() (err error) {
	options := &n.options
	tableOptions := table.Options{
		CacheSize: cmp.Or(int64(options.Settings.CacheSize), options.AutoCacheSize), BlockSize: options.TableBlockSize,
		MaxOpenFileCount: options.TableFileCount,
		MinStepSize:      options.TableStepSize,
		WritesFormat1:    options.WritesTableFormat1,
	}
	if n.store, err = table.Open(options.FS, tableOptions); err != nil {
		return err
	}
	n.env.Tables = engine.New(replicaHost{n}, n.store)
	n.env.Tables.FindArchive = n.findReplicaArchive
	n.env.Tables.FindRestoreSource = n.findRestoreSource
	return n.loadQuarantine()
}

// finishReplay derives the state of the replicas, of the log and of the new run.
func (n *Node) finishReplay(found *diskFindings) {
	replay, stored := found.log, found.getIdentity()
	for _, r := range n.replicas {
		r.FinishReplay(replay.LastLSN)
		if record := r.GetRecord(); record != nil {
			n.identity.noteRevision(record.Revision)
		}
		n.noteReplayedCopy(r)
	}
	n.lineage.FinishReplay(n.identity.newest)
	n.pipeline.FinishReplay(replay.LastLSN)
	n.log.damaged, n.log.identity = replay.DamageFound, found.logged
	n.identity.stored, n.identity.unidentifiedLoss = *stored, replay.UnidentifiedLoss
	n.identity.current = deriveIdentity(stored, &found.logged, &n.options, replay, found.highestTailEpoch)
	n.identity.current.LastRunEnd = uint64(replay.LastLSN)
}
