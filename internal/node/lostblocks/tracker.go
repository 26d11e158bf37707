// Package lostblocks carries a replica's knowledge of lost table blocks across a restart, so that the metadata service keeps the
// partition's former copies.
package lostblocks

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

// listState tells which run has produced Tracker.files.
type listState uint8

const (
	// listCurrent is what this run has found.
	listCurrent listState = iota
	// listStale is an earlier run's list. listScrubbing follows it while this run reads those files.
	listStale
	listScrubbing
)

// Tracker lists the damaged files of one replica's checkpoint.
type Tracker struct {
	env       *component.Shared
	partition model.PartitionID
	replica   component.View
	// files lists the checkpoint's files that have a lost block. It is part of the stored state.
	files []model.FileID
	state listState
}

// NewTracker returns a tracker without a damaged file.
func NewTracker(env *component.Shared, replica component.View) Tracker {
	return Tracker{env: env, partition: replica.GetPartition(), replica: replica}
}

// GetFiles returns the list to store.
func (t *Tracker) GetFiles() []model.FileID { return t.files }

// RestoreFiles takes the list that an earlier run has stored.
func (t *Tracker) RestoreFiles(files []model.FileID) {
	if t.files, t.state = files, listCurrent; len(files) > 0 {
		t.state = listStale
	}
}

// HasUnreadFiles reports whether this run has yet to read a file that had a lost block.
func (t *Tracker) HasUnreadFiles() bool { return t.state != listCurrent }

// HasLostBlocks reports whether the checkpoint has a lost block, or had one in an earlier run.
func (t *Tracker) HasLostBlocks() bool {
	return len(t.files) > 0 || t.env.Tables.CountLostBlocks(t.partition, t.replica.GetManifest()) > 0
}

// UpdateDamagedFiles reports whether the list has changed.
func (t *Tracker) UpdateDamagedFiles() bool {
	if !t.HasLostBlocks() {
		return false
	}
	var files []model.FileID
	for _, file := range t.replica.GetManifest().Files {
		isLost := t.env.Tables.FindLostFile(t.partition, &file) != nil
		if isLost || t.HasUnreadFiles() && slices.Contains(t.files, file.ID) {
			files = append(files, file.ID)
		}
	}
	changed := !slices.Equal(files, t.files)
	t.files = files
	return changed
}

// MaybeStartScrub reads the files that an earlier run has listed, once, and then calls done.
func (t *Tracker) MaybeStartScrub(done func()) {
	if t.state != listStale {
		return
	}
	t.state = listScrubbing
	t.env.Tables.Scrub(func(model.PartitionID) *model.Manifest {
		return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(t.replica.GetManifest().Files), func(file model.TableFile) bool {
			return !slices.Contains(t.files, file.ID)
		})}
	}, []model.PartitionID{t.partition}, false, func() {
		t.state = listCurrent
		done()
	})
}
