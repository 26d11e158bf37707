package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// An assembler switches to a fetched checkpoint before it has read that back, since the partition waits for it. The
// tables and entries that the checkpoint replaces stay, across restarts, until the read-back has found no lost block.

// maxReplacedManifestSize keeps a stored state, which has both manifests, within one log record.
const maxReplacedManifestSize = (wal.MaxRecordLength - maxManifestSize) * 7 / 8

// replacedPhase is the progress of the read-back.
type replacedPhase uint8

const (
	// replacedWaiting follows the switch, a restart and a failure. The next tick of a replica with a role ends it.
	replacedWaiting replacedPhase = iota
	replacedChecking
)

// replacedData is the replica's log from before the switch. Its entries are intact, and end below the current base.
type replacedData struct {
	entryLog
	phase replacedPhase
}

// mayDeferReadBack reports whether the replica may switch to manifest at once.
func (r *Replica) mayDeferReadBack(manifest *model.Manifest) bool {
	return r.assembly != nil && r.replaced == nil &&
		len(r.log.damaged) == 0 && r.GetLastDecree() < manifest.Position.Decree &&
		!r.damage.HasLostBlocks() && !r.needsSalvage(&r.log, manifest) && len(model.Append(nil, r.log.manifest)) <= maxReplacedManifestSize
}

// switchBeforeReadBack is switchManifest, except that the replica keeps its data.
func (r *Replica) switchBeforeReadBack(manifest *model.Manifest) {
	r.replaced = &replacedData{entryLog: r.log}
	r.switchManifest(manifest)
	r.maybeCheckReplacement()
}

// maybeCheckReplacement reads the tables that have replaced the replica's data, and then releases or quarantines that data.
func (r *Replica) maybeCheckReplacement() {
	replaced := r.replaced
	if replaced == nil || replaced.phase != replacedWaiting || r.grant.Role == model.RoleNone {
		return
	}
	replaced.phase = replacedChecking
	isCurrent := func() bool { return r.replaced == replaced }
	getAddedFiles := func() *model.Manifest {
		if !isCurrent() {
			return nil
		}
		return component.ListAddedFiles(replaced.manifest, r.log.manifest)
	}
	r.env.VerifyTables(r.partition, getAddedFiles, func(succeeded bool) {
		if replaced.phase = replacedWaiting; succeeded && isCurrent() && r.grant.Role != model.RoleNone {
			r.maybeQuarantineReplacedData(&replaced.entryLog, r.log.manifest, replaced.getLast().Decree)
			r.replaced = nil
			r.switchManifest(r.log.manifest)
		}
	})
}

// dropReplacedData precedes the removal of the checkpoint that has replaced it.
func (r *Replica) dropReplacedData(isRetired bool) {
	if replaced := r.replaced; replaced != nil && !isRetired {
		r.truncateWithCheckpoint(&replaced.entryLog, model.Truncation{Keep: replaced.getLast().Decree, Replaced: true})
	}
	r.replaced = nil
}

// getReplacedManifest returns the Replaced of the stored state.
func (r *Replica) getReplacedManifest() *model.Manifest {
	if r.replaced == nil {
		return nil
	}
	return r.replaced.manifest
}

// replayReplacedManifest precedes the switch to the manifest of a stored state whose Replaced is manifest.
func (r *Replica) replayReplacedManifest(manifest *model.Manifest) {
	if manifest == nil {
		r.replaced = nil
	} else if r.replaced == nil {
		log := r.log
		log.entries, log.slots, log.damaged = slices.Clone(log.entries), slices.Clone(log.slots), slices.Clone(log.damaged)
		log.setManifest(manifest)
		r.replaced = &replacedData{entryLog: log}
	}
}

// finishReplacedReplay keeps the replaced entries that their digests prove to be intact, and to be one history.
func (r *Replica) finishReplacedReplay() {
	if replaced := r.replaced; replaced != nil {
		last := replaced.manifest.Position
		for index := range replaced.entries {
			entry := &replaced.entries[index]
			if entry.Decree >= r.log.getBase() || entry.Digest != entry.ComputeDigest(r.partition, last.Digest) {
				break
			}
			last = entry.Position()
		}
		replaced.truncate(last.Decree)
	}
}

// CaptureEntries returns a function that appends the records of the replica's present entries below cut. It
// may run off the event loop.
func (r *Replica) CaptureEntries(cut wal.LSN) func([]wal.Record) []wal.Record {
	appendCurrent := r.captureLog(r.log, cut)
	if r.replaced == nil {
		return appendCurrent
	}
	appendReplaced := r.captureLog(r.replaced.entryLog, cut)
	return func(records []wal.Record) []wal.Record { return appendCurrent(appendReplaced(records)) }
}
