// Package partitions is the metadata leader's volatile knowledge of the partitions: which are served, and which must be planned.
package partitions

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Table has one Entry for each partition.
type Table struct {
	*leadership.View
	proposals *proposal.Queue
	nodes     *liveness.Tracker

	// massRecoveryThreshold is the number of advancing partitions that begins a mass recovery. The simulation changes it at any time.
	massRecoveryThreshold *int
	entries               []Entry
	// dirty lists the partitions to plan at the next flush, and timers those to plan later.
	dirty  []model.PartitionID
	timers timerQueue
	// advancingCount counts the partitions in an advancing phase.
	advancingCount int
	massRecovery   massRecoveryState
	// stateCounts counts the partitions by their counted state.
	stateCounts [wire.StateHealthy + 1]int
	// anyLostBlocksUntil bounds every partition's LostBlocksUntil, which spares the status a scan.
	anyLostBlocksUntil time.Duration
	// stopped holds the partitions whose records have an unapproved contradiction.
	stopped map[model.PartitionID]struct{}
	// progress holds the committed points to save at nextProgressAt.
	progress       []wire.Progress
	nextProgressAt time.Duration
}

func NewTable(view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, massRecoveryThreshold *int) *Table {
	return &Table{
		View: view, proposals: proposals, nodes: nodes, massRecoveryThreshold: massRecoveryThreshold,
		stopped: map[model.PartitionID]struct{}{},
	}
}

func (t *Table) GetAdvancingCount() int                     { return t.advancingCount }
func (t *Table) GetAnyLostBlocksUntil() time.Duration       { return t.anyLostBlocksUntil }
func (t *Table) GetStateCounts() [wire.StateHealthy + 1]int { return t.stateCounts }

func (t *Table) GetCount() int { return len(t.entries) }

func (t *Table) GetEntry(partition model.PartitionID) *Entry {
	return &t.entries[partition]
}

// StartEpoch follows a stored record. The evidence of the previous epoch is void.
func (t *Table) StartEpoch(record *model.Record) {
	if int(record.Partition) == len(t.entries) {
		t.entries = append(t.entries, Entry{counted: wire.StateDead})
		t.stateCounts[wire.StateDead]++
	}
	state := t.GetEntry(record.Partition)
	state.proposed, state.Round, state.ChangedAt = false, nil, t.Now()
	state.wakeAt = 0 // The planning of the new epoch sets its own timers.
	if !record.Sealed {
		state.Handoff = planner.Handoff{}
	}
	state.Stages.NoteRecord(record, t.Now())
	t.trackStopped(record)
	t.CountState(record.Partition)
	if !record.Sealed && state.Phase.IsAdvancing() && t.IsRecoveringMany() {
		t.SchedulePlan(record.Partition, t.Now()+openedPlanDelay)
	} else {
		t.MarkDirty(record.Partition)
	}
}

// SetLostBlocksExpiry sets when the last report of partition's lost blocks expires.
func (t *Table) SetLostBlocksExpiry(partition model.PartitionID, expiresAt time.Duration) {
	t.GetEntry(partition).LostBlocksUntil, t.anyLostBlocksUntil = expiresAt, max(t.anyLostBlocksUntil, expiresAt)
}

// AddAdvancingCount follows plans that have changed the sum of CountAdvancing by delta.
func (t *Table) AddAdvancingCount(delta int) {
	if t.advancingCount += delta; t.advancingCount < 0 || t.advancingCount > t.GetCount() {
		panic(fmt.Sprintf("advancingCount is %d with %d partitions", t.advancingCount, t.GetCount()))
	}
}

// HasProposals reports whether a change of any partition is in flight.
func (t *Table) HasProposals() bool {
	return slices.ContainsFunc(t.entries, func(entry Entry) bool { return entry.proposed })
}

// SetAllProposed suspends or resumes the planning of every partition.
func (t *Table) SetAllProposed(isProposed bool) {
	for index := range t.entries {
		t.entries[index].proposed = isProposed
		t.MarkDirty(model.PartitionID(index))
	}
}

// GetRange returns the half-open range of partition, or of all partitions if that is nil.
func (t *Table) GetRange(partition *model.PartitionID) (first, end model.PartitionID) {
	if partition != nil {
		return *partition, *partition + 1
	}
	return 0, model.PartitionID(t.GetCount())
}
