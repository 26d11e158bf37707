package tasks

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/status"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// PollArchiveSync starts the sync id on every live node that does not know it, and returns its state. A partition counts only
// on the word of its recorded server. Errors of a state that is not done may yet end.
func (p *Poller) PollArchiveSync(id uint64, done func(api.TaskState, error)) {
	if p.GetDefinition().Settings.Archive == "" {
		done(api.TaskState{}, status.ErrNoArchive)
		return
	}
	archivedBy := map[wire.Progress]string{}
	var backlogs, forkErrors []string
	p.operations.AskLiveNodes(&wire.Task{ID: id, Kind: wire.TaskSyncArchive}, func(name string, reply *wire.TaskReply) {
		// A node with an older definition may answer for an archive that has been replaced.
		if reply.Error == archive.ErrForked.Error() && p.nodes.FindSession(name).GetAppliedIndex() >= p.State.Definition.Revision.Index {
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
		for partition := range model.PartitionID(p.partitions.GetCount()) {
			switch server := p.partitions.GetActiveServer(partition); {
			case server == nil && !p.partitions.IsAdvancing(partition):
				deadCount++
			case server == nil || archivedBy[wire.Progress{Partition: partition, Ballot: p.GetRecord(partition).Ballot}] != p.GetNodeName(server.Node):
				state.Done, state.WaitingFor = false, append(state.WaitingFor, fmt.Sprint("partition ", partition))
			}
		}
		if deadCount > 0 {
			state.Errors = append(state.Errors, fmt.Sprintf("%d of %d partitions are dead, so the archive may lack their last writes", deadCount, p.partitions.GetCount()))
		} else if state.Done && len(backlogs) > 0 {
			state.Done, state.WaitingFor = false, backlogs
		}
		for _, session := range p.nodes.ListSessions() {
			if stats := session.GetStats().Archive; !state.Done && session.IsLive() && stats != nil && stats.Error != "" {
				state.Errors = append(state.Errors, p.GetNodeName(session.GetNode())+": "+stats.Error)
			}
		}
		if err == nil && state.Done && len(state.Errors) == 0 && p.archiveReader.NeedsMountCheck() {
			p.confirmSharedDirectory(state, done)
		} else {
			done(state, err)
		}
	})
}

// confirmSharedDirectory completes the state of a sync in which every partition has a server, whose own directory has its writes.
func (p *Poller) confirmSharedDirectory(state api.TaskState, done func(api.TaskState, error)) {
	servers := map[string]bool{}
	for partition := range model.PartitionID(p.partitions.GetCount()) {
		servers[p.GetNodeName(p.partitions.GetActiveServer(partition).Node)] = true
	}
	p.archiveReader.CheckMounts(p.partitions.GetActiveServer(0).Node, func(check archiveread.MountCheck, err error) {
		for _, name := range check.SharingNodes {
			delete(servers, name)
		}
		if check.Mismatch != "" {
			state.Errors = append(state.Errors, check.Mismatch)
		} else {
			for _, name := range slices.Sorted(maps.Keys(servers)) {
				state.Done, state.WaitingFor = false, append(state.WaitingFor, "the check that "+name+" reaches the same store")
			}
		}
		done(state, err)
	})
}
