package meta

import (
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var errNoArchive = errors.New("the cluster has no archive; give it one with `salvor settings set archive=URL`")

// GetArchive returns the archive's settings, and what the live nodes last reported.
func (l *Leader) GetArchive() (api.Archive, error) {
	settings := &l.cluster.Settings
	if settings.Archive == "" {
		return api.Archive{}, errNoArchive
	}
	result := api.Archive{
		URL: settings.Archive, Cluster: archive.FormatClusterName(l.file.ID, l.cluster.Origin), Retention: settings.ArchiveRetention,
		Nodes: []api.NodeArchive{},
	}
	for _, session := range l.sessions {
		if stats := session.stats.Archive; stats != nil && session.isLive() {
			figures := api.ArchiveFigures{
				LagSeconds: time.Duration(stats.Lag).Seconds(), Requests: stats.RequestCount, UploadedBytes: stats.UploadedBytes, WrittenBytes: stats.WrittenBytes,
			}
			result.Nodes = append(result.Nodes, api.NodeArchive{Name: l.GetNodeName(session.node), ArchiveFigures: figures, Error: stats.Error})
			result.LagSeconds, result.Requests = max(result.LagSeconds, figures.LagSeconds), result.Requests+figures.Requests
			result.UploadedBytes, result.WrittenBytes = result.UploadedBytes+figures.UploadedBytes, result.WrittenBytes+figures.WrittenBytes
		}
	}
	return result, nil
}

// findArchiveReadError returns that of one live node, or "".
func (l *Leader) findArchiveReadError() string {
	for _, session := range l.sessions {
		if stats := session.stats.Archive; stats != nil && stats.ReadError != "" && session.isLive() {
			return l.GetNodeName(session.node) + ": " + stats.ReadError
		}
	}
	return ""
}

// PollArchiveSync starts the sync id on every live node that does not know it, and returns its state. A partition counts only
// on the word of its recorded server. Errors of a state that is not done may yet end.
func (l *Leader) PollArchiveSync(id uint64, done func(api.TaskState, error)) {
	if l.cluster.Settings.Archive == "" {
		done(api.TaskState{}, errNoArchive)
		return
	}
	archivedBy := map[wire.Progress]string{}
	var backlogs, forkErrors []string
	l.askLiveNodes(&wire.Task{ID: id, Kind: wire.TaskSyncArchive}, func(name string, reply *wire.TaskReply) {
		// A node with an older definition may answer for an archive that has been replaced.
		if reply.Error == archive.ErrForked.Error() && l.findSession(name).applied >= l.state.Definition.Revision.Index {
			forkErrors = append(forkErrors, name+": "+reply.Error)
		}
		if !reply.Done {
			backlogs = append(backlogs, "the unarchived entries of "+name)
		}
		for _, archived := range reply.Archived {
			archivedBy[wire.Progress{Partition: archived.Partition, Ballot: archived.Ballot}] = name
		}
	}, func(down, silent []string, err error) {
		state, deadCount := api.TaskState{Done: true, Errors: []string{}, Unreachable: append(down, silent...)}, 0
		if len(forkErrors) > 0 {
			state.Errors = forkErrors
			done(state, err)
			return
		}
		for partition := range model.PartitionID(len(l.partitions)) {
			switch server := l.getActiveServer(partition); {
			case server == nil && !l.isAdvancing(partition):
				deadCount++
			case server == nil || archivedBy[wire.Progress{Partition: partition, Ballot: l.getRecord(partition).Ballot}] != l.GetNodeName(server.Node):
				state.Done, state.WaitingFor = false, append(state.WaitingFor, fmt.Sprint("partition ", partition))
			}
		}
		if deadCount > 0 {
			state.Errors = append(state.Errors, fmt.Sprintf("%d of %d partitions are dead, so the archive may lack their last writes", deadCount, len(l.partitions)))
		} else if state.Done && len(backlogs) > 0 {
			state.Done, state.WaitingFor = false, backlogs
		}
		for _, session := range l.sessions {
			if stats := session.stats.Archive; !state.Done && session.isLive() && stats != nil && stats.Error != "" {
				state.Errors = append(state.Errors, l.GetNodeName(session.node)+": "+stats.Error)
			}
		}
		done(state, err)
	})
}
