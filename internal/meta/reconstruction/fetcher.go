package reconstruction

import (
	"cmp"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxRequestedEntryCount bounds wire.HeldLogRequest.Entries.
const maxRequestedEntryCount = 1024

// fetcher reads the logs that a decision needs into evidence.states, with one request at a time. A disk that fails to supply
// what it has listed becomes unheard, and the selection of logs starts again without its data.
type fetcher struct {
	network  Network
	evidence *evidence
	// log is being fetched, or nil. It has only the entries that state lacks.
	log *heldLog
	// state is nil until snapshotData is complete.
	state        *metastate.State
	snapshotData []byte
	// request, unless nil, awaits the reply of source until deadline.
	request           *wire.HeldLogRequest
	source            *disk
	retryAt, deadline time.Duration
}

func newFetcher(network Network, evidence *evidence) *fetcher {
	return &fetcher{network: network, evidence: evidence}
}

// advance sends the next request, and reports whether every needed log has been fetched.
func (f *fetcher) advance(now time.Duration) (isComplete bool) {
	if f.request != nil && now >= f.deadline {
		f.rejectSource(timeoutFailure)
	}
	if f.log == nil {
		if f.log = f.evidence.findUnfetchedLog(); f.log == nil {
			return true
		}
	}
	if f.request == nil {
		f.request, f.retryAt, f.deadline = &wire.HeldLogRequest{ID: f.network.NewReplyID()}, now, now+replyTimeout
		if f.state == nil {
			f.selectSnapshotSource()
		} else {
			f.selectEntrySource()
		}
	}
	if now >= f.retryAt {
		f.retryAt = now + retryInterval
		f.network.SendNode(f.network.GetConnections()[f.source.name], f.request)
	}
	return false
}

// selectSnapshotSource asks the first disk with the snapshot. So all chunks come from one disk, which a wrong digest then identifies.
func (f *fetcher) selectSnapshotSource() {
	for _, held := range f.evidence.disks {
		for _, snapshot := range held.listing.Snapshots {
			if snapshot.Revision == f.log.snapshot {
				f.source, f.request.Snapshot, f.request.Offset = held, &snapshot, uint64(len(f.snapshotData))
				return
			}
		}
	}
}

// selectEntrySource asks the first disk with the next entry for it, and for those that follow on that disk.
func (f *fetcher) selectEntrySource() {
	f.source = f.evidence.disks[slices.IndexFunc(f.evidence.disks, func(held *disk) bool {
		return slices.ContainsFunc(held.listing.Entries, func(entry model.HeldEntry) bool { return entry.Revision == f.log.entries[0] })
	})]
	isHeld := make(map[model.Revision]bool)
	for _, entry := range f.source.listing.Entries {
		isHeld[entry.Revision] = true
	}
	count := 1
	for count < min(len(f.log.entries), maxRequestedEntryCount) && isHeld[f.log.entries[count]] {
		count++
	}
	f.request.Entries = f.log.entries[:count]
}

// handleReply reports whether message answers the request.
func (f *fetcher) handleReply(message wire.Message) bool {
	reply, isReply := message.(*wire.HeldLogReply)
	if !isReply || f.request == nil || reply.ID != f.request.ID {
		return false
	}
	if failure := cmp.Or(reply.Failure, f.applyReply(reply)); failure != "" {
		f.rejectSource(failure)
	} else if f.request = nil; f.state != nil && len(f.log.entries) == 0 {
		f.evidence.states[f.state.Applied] = f.state
		*f = *newFetcher(f.network, f.evidence)
	}
	return true
}

// applyReply returns what is wrong with reply, or "".
func (f *fetcher) applyReply(reply *wire.HeldLogReply) (failure string) {
	const otherData = "it sent other data than it had listed"
	if snapshot := f.request.Snapshot; snapshot != nil {
		if reply.Chunk == nil || len(reply.Chunk.Data) == 0 {
			return otherData
		}
		if f.snapshotData = append(f.snapshotData, reply.Chunk.Data...); uint64(len(f.snapshotData)) < snapshot.Size {
			return ""
		}
		state, err := metastate.DecodeHeldSnapshot(*snapshot, f.snapshotData)
		if err != nil || state.Applied != snapshot.Revision {
			return otherData
		}
		f.state, f.snapshotData = state, nil
		return ""
	}
	if len(reply.Entries) == 0 || len(reply.Entries) > len(f.request.Entries) {
		return otherData
	}
	for _, entry := range reply.Entries {
		if f.state.ApplyHeldEntry(entry) != nil || f.state.Applied != f.log.entries[0] {
			return otherData
		}
		f.log.entries = f.log.entries[1:]
	}
	return ""
}

func (f *fetcher) rejectSource(failure string) {
	f.source.failure, f.source.listing.Snapshots, f.source.listing.Entries = failure, nil, nil
	*f = *newFetcher(f.network, f.evidence)
}
