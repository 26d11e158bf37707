package approval

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/install"
)

// An approval ends with its incident. Once the serving copy no longer needs an approved block that has not been deleted,
// or can read it again, the block leaves the record. A later loss of that block then has its own report.

// Replica is the owner of a Tracker and of an Applier.
type Replica interface {
	component.View
	// ScheduleChanges sends the ended approvals and the requested deletion to the metadata leader.
	ScheduleChanges()
	// IsDeleting is Applier.IsDeleting for a primary, and otherwise false.
	IsDeleting() bool
	// IsAssignmentUnconfirmed reports whether too few nodes hold the metadata that the node has applied.
	IsAssignmentUnconfirmed() bool
}

// Tracker is the search of a primary or a lone reader for such blocks.
type Tracker struct {
	env       *component.Shared
	partition model.PartitionID
	replica   Replica
	installer *install.Installer
	deletions *deletion.Set

	// ended lists the blocks that the record still accepts, in its order.
	ended      []model.LostBlock
	isChecking bool
	// unused holds the result of listUnusedApprovals for record and manifest.
	unused   []model.LostBlock
	record   *model.Record
	manifest *model.Manifest
	// unrecorded holds the blocks that manifest has applied, and of which record has no deletion.
	unrecorded []model.LostBlock
}

// NewTracker returns the tracker of replica.
func NewTracker(env *component.Shared, replica Replica, installer *install.Installer, deletions *deletion.Set) Tracker {
	return Tracker{env: env, partition: replica.GetPartition(), replica: replica, installer: installer, deletions: deletions}
}

// listUnusedApprovals returns the approved blocks that neither a deletion nor the checkpoint has applied.
func (t *Tracker) listUnusedApprovals() []model.LostBlock {
	if t.record != t.replica.GetRecord() || t.manifest != t.replica.GetManifest() {
		t.record, t.manifest = t.replica.GetRecord(), t.replica.GetManifest()
		t.unused, t.unrecorded = nil, nil
		for _, block := range t.replica.GetRecord().ListApprovalsWithoutDeletion() {
			if block.IsIn(t.replica.GetManifest().AcceptedBlocks) {
				t.unrecorded = append(t.unrecorded, block)
			} else {
				t.unused = append(t.unused, block)
			}
		}
		t.ended = slices.DeleteFunc(slices.Clone(t.ended), func(block model.LostBlock) bool { return !block.IsIn(t.unused) })
	}
	return t.unused
}

// ListEndedApprovals returns the blocks that the record should no longer accept.
func (t *Tracker) ListEndedApprovals() []model.LostBlock {
	if len(t.ended) > 0 {
		t.listUnusedApprovals()
	}
	return t.ended
}

// mayEndApprovals reports whether the replica serves from a checkpoint that has every deletion, and has requested none.
func (t *Tracker) mayEndApprovals() bool {
	return t.replica.GetGrant().Role.IsServer() && len(t.replica.GetRecord().AcceptedBlocks) > 0 &&
		!t.installer.HasPending() && !t.deletions.HasPending() &&
		!t.replica.IsDeleting()
}

// Tick reads the approved blocks that are not known to be lost from the device, and ends their approval.
func (t *Tracker) Tick() {
	manifest := t.replica.GetManifest()
	if t.isChecking || !t.mayEndApprovals() || len(t.listUnusedApprovals()) == 0 {
		return
	}
	removeLostBlocks := func(blocks []model.LostBlock) []model.LostBlock {
		lost := t.env.Tables.GetLostBlocks(t.partition, t.replica.GetManifest())
		return slices.DeleteFunc(blocks, func(block model.LostBlock) bool { return block.IsIn(lost) && !block.IsIn(t.ended) })
	}
	blocks := removeLostBlocks(slices.Clone(t.unused))
	if len(blocks) == len(t.ended) {
		return
	}
	t.isChecking = true
	record := t.replica.GetRecord()
	t.env.Tables.VerifyListedBlocks(t.partition, manifest, blocks, func(err error) {
		if t.isChecking = false; err == nil && t.replica.GetRecord().Epoch == record.Epoch && t.replica.GetManifest() == manifest && t.mayEndApprovals() {
			t.ended = removeLostBlocks(blocks)
			t.replica.ScheduleChanges()
		}
	})
}

// endApprovals requests that the record no longer accept blocks, although they are still lost.
func (t *Tracker) endApprovals(blocks []model.LostBlock) {
	t.ended = slices.DeleteFunc(slices.Clone(t.listUnusedApprovals()), func(block model.LostBlock) bool {
		return !block.IsIn(blocks) && !block.IsIn(t.ended)
	})
	t.replica.ScheduleChanges()
}
