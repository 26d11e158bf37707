package reconstruction

import (
	"cmp"
	"maps"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// heldLog is a snapshot and the consecutive entries after it, which any disks hold between them.
type heldLog struct {
	snapshot model.Revision
	entries  []model.Revision
}

func (l *heldLog) getEnd() model.Revision {
	if len(l.entries) == 0 {
		return l.snapshot
	}
	return l.entries[len(l.entries)-1]
}

// compareRevisions is a total order that extends model.Revision.IsAfter.
func compareRevisions(a, b model.Revision) int {
	return cmp.Or(a.Epoch.Compare(b.Epoch), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index), cmp.Compare(a.Stamp, b.Stamp))
}

// getSnapshotEpoch returns the highest epoch that has a snapshot, or zero.
func (e *evidence) getSnapshotEpoch() (highest model.ServiceEpoch) {
	for _, held := range e.disks {
		for _, snapshot := range held.listing.Snapshots {
			if snapshot.Revision.Epoch.IsAfter(highest) {
				highest = snapshot.Revision.Epoch
			}
		}
	}
	return highest
}

// listMaximalLogs returns the logs of epoch that no entry extends, newest first. Each starts at its newest snapshot.
func (e *evidence) listMaximalLogs(epoch model.ServiceEpoch) (logs []heldLog) {
	hasSnapshot, predecessors := make(map[model.Revision]bool), make(map[model.Revision]model.Revision)
	for _, held := range e.disks {
		for _, snapshot := range held.listing.Snapshots {
			hasSnapshot[snapshot.Revision] = true
		}
		for _, entry := range held.listing.Entries {
			predecessors[entry.Revision] = entry.Previous
		}
	}
	// isMaximal has each revision at which a log ends.
	isMaximal := maps.Clone(hasSnapshot)
	for _, revision := range slices.SortedFunc(maps.Keys(predecessors), compareRevisions) {
		previous := predecessors[revision]
		if _, isComplete := isMaximal[previous]; isComplete && previous.Epoch == revision.Epoch && revision.IsAfter(previous) {
			isMaximal[previous], isMaximal[revision] = false, true
		}
	}
	for _, end := range slices.Backward(slices.SortedFunc(maps.Keys(isMaximal), compareRevisions)) {
		if !isMaximal[end] || end.Epoch != epoch {
			continue
		}
		log := heldLog{snapshot: end}
		for !hasSnapshot[log.snapshot] {
			log.entries, log.snapshot = append(log.entries, log.snapshot), predecessors[log.snapshot]
		}
		slices.Reverse(log.entries)
		logs = append(logs, log)
	}
	return logs
}

// listStates returns the states of the logs of epoch that a decision needs, newest first, or else the next log to fetch.
// It omits a log that another one contains and, except for the newest, one that ends before a confirmed revision.
func (e *evidence) listStates(epoch model.ServiceEpoch) (states []*metastate.State, unfetched *heldLog) {
	return e.selectStates(epoch, e.disks)
}

// listKeptStates is like listStates for the epoch of the node in Request.Keep, and returns nothing without that node. It ignores
// the confirmed revisions, because those of another branch can follow the end of the kept log.
func (e *evidence) listKeptStates() (states []*metastate.State, unfetched *heldLog) {
	kept := e.findDisk(e.Request.Keep)
	if kept == nil || e.isRepetition() {
		return nil, nil
	}
	return e.selectStates(kept.Lineage.GetEpoch(), nil)
}

// selectStates implements listStates with the confirmed revisions of confirmingDisks.
func (e *evidence) selectStates(epoch model.ServiceEpoch, confirmingDisks []*disk) (states []*metastate.State, unfetched *heldLog) {
	for _, log := range e.listMaximalLogs(epoch) {
		end := log.getEnd()
		isOutdated := len(states) > 0 && slices.ContainsFunc(confirmingDisks, func(held *disk) bool {
			return held.listing.Confirmed.Epoch == epoch && held.listing.Confirmed.IsAfter(end)
		})
		switch {
		case isOutdated || slices.ContainsFunc(states, func(state *metastate.State) bool { return state.Contains(end) }):
		case e.states[end] == nil:
			return nil, &log
		default:
			states = append(states, e.states[end])
		}
	}
	return states, nil
}
