package node

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/archiver"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ArchiveAccess is a node's way to object stores.
type ArchiveAccess struct {
	// OpenStore performs no I/O. Without it the node uses no archive.
	OpenStore func(model.ArchiveURL) archive.Store
	archiver.Options
}

// archiveState follows the definition.
type archiveState struct {
	url model.ArchiveURL
	// archiver is nil if url is empty.
	archiver *archiver.Archiver
	backlog  backlog.Backlog
	spool    *backlog.Spool
	racks    rackSurvey
	// isBacklogLogged is logsBacklog for the definition of the last tick, or for the stored one.
	isBacklogLogged bool
	// source is the archive of restoreSource, or nil.
	restoreSource model.RestoreSource
	source        *archive.Archive
	reads         archiver.ReadMonitor
	// readError is the result of reads at the last tick.
	readError string
	// isFailing is set from the log line of a failure to that of its end.
	isFailing bool
	// isUploadingLastBatches delays the exit of a clean stop. isExitPending is set once nothing else does.
	isUploadingLastBatches, isExitPending bool
}

// getSourceArchive returns the archive from which the cluster was restored, or nil.
func (n *Node) getSourceArchive() *archive.Archive {
	state, access, source := &n.archive, &n.options.Archive, n.identity.current.Definition.GetRestoreSource()
	if source != nil && access.OpenStore != nil && (state.restoreSource.URL != source.URL || state.restoreSource.Cluster != source.Cluster) {
		store := state.reads.WrapStore(access.OpenStore(source.URL))
		state.restoreSource, state.source = *source, archive.NewRestoreSource(store, source.Cluster, access.Concurrency)
	}
	return state.source
}

// getOwnArchive returns the archive that receives the node's uploads, or nil.
func (n *Node) getOwnArchive() *archive.Archive {
	if n.updateArchiver(); n.archive.archiver == nil {
		return nil
	}
	return n.archive.archiver.GetArchive()
}

// updateArchiver applies the setting archive.
func (n *Node) updateArchiver() {
	state, access, definition := &n.archive, &n.options.Archive, n.identity.current.Definition
	if definition == nil || access.OpenStore == nil || definition.Settings.Archive == state.url {
		return
	}
	if state.archiver != nil {
		state.archiver.Close()
	}
	if state.url, state.archiver = definition.Settings.Archive, nil; state.url != "" {
		cluster := archive.FormatClusterName(n.options.ClusterID, definition.Origin)
		host := archiver.Host{Environment: &n.env, Lineage: n.lineage.Get(), Backlog: &state.backlog, Spool: state.spool, Reads: &state.reads, SendMessage: n.driver.SendLive}
		state.archiver = archiver.New(host, n.openOwnStore(state.url, cluster), cluster, access.Options)
	}
}

func (n *Node) tickArchive() {
	state := &n.archive
	readError := state.reads.DescribeFailure(n.driver.Now())
	if readError != "" && state.readError == "" {
		n.options.Logger.Warn("reads of the archive fail", "error", readError)
	}
	state.readError = readError
	if n.updateArchiver(); state.archiver == nil {
		state.backlog = backlog.Backlog{}
		n.tickSpool()
		return
	}
	state.archiver.Tick(n.replicas, n.env.CommittedTime, n.lease.applied)
	n.tickSpool()
	n.logBacklogRemovals()
	switch cause := state.archiver.GetStats().Error; {
	case cause != "" && !state.isFailing:
		n.options.Logger.Warn("uploads to the archive fail", "archive", state.url, "error", cause)
		state.isFailing = true
	case cause == "" && state.isFailing:
		n.options.Logger.Info("uploads to the archive have resumed", "archive", state.url)
		state.isFailing = false
	}
}

// uploadLastBatches archives the entries that a checkpoint has replaced, and that would end with the process.
func (n *Node) uploadLastBatches() {
	state := &n.archive
	if state.archiver == nil {
		return
	}
	state.isUploadingLastBatches = true
	state.archiver.UploadLastBatches(func(err error) {
		if state.isUploadingLastBatches = false; err != nil {
			n.options.Logger.Warn("the last upload to the archive failed", "archive", state.url, "error", err)
		}
	})
}

func (n *Node) handleArchiveProgress(from model.NodeID, message *wire.ArchiveProgress) {
	if n.archive.archiver != nil {
		n.archive.archiver.HandleProgress(from, message)
	}
}

func (n *Node) handleSealedEnds(message *wire.SealedEnds) {
	if n.archive.archiver != nil {
		n.archive.archiver.SetSealedEnds(message)
	}
}

func (n *Node) getArchiveStats() (stats *wire.ArchiveStats) {
	if n.archive.archiver != nil {
		stats = n.archive.archiver.GetStats()
	}
	isAssembler := func(r *replica.Replica) bool { return r.GetRole() == model.RoleAssembler }
	// The report of a lost block has its own error of the archive.
	if n.archive.readError != "" && slices.ContainsFunc(n.replicas, isAssembler) {
		stats = cmp.Or(stats, &wire.ArchiveStats{})
		stats.ReadError = n.archive.readError
	}
	return stats
}

// startArchiveSync never finishes its task, because the node may yet become the server of another partition.
func (n *Node) startArchiveSync(started *task) {
	n.updateArchiver()
	uploads := n.archive.archiver
	if uploads == nil {
		started.finish(errNoArchive)
		return
	}
	uploads.StartSync()
	started.poll = func() {
		started.reply.Archived, started.reply.Done = uploads.PollSync(), !uploads.IsSyncAwaitingBacklog()
		if started.reply.Error = ""; uploads == n.archive.archiver && uploads.IsForked() {
			started.reply.Error = archive.ErrForked.Error()
		}
	}
}

// reportEarlierArchive answers a wire.TaskFindArchive.
func (n *Node) reportEarlierArchive(task *wire.Task) {
	reply := &wire.TaskReply{ID: task.ID, Done: true}
	if n.options.Archive.OpenStore == nil {
		reply.Error = errNoArchive.Error()
		n.driver.SendMeta(reply)
		return
	}
	store := n.options.Archive.OpenStore(model.ArchiveURL(task.Name))
	n.driver.Go(func() {
		var err error
		if reply.Contents, err = archive.FindCluster(store, n.options.ClusterID); err != nil {
			reply.Error = err.Error()
		}
	}, func() { n.driver.SendMeta(reply) })
}
