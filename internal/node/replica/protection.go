package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// A primary merges no table that a copy outside the write set has or is fetching, so that copy moves only the writes
// that it has missed. A new primary protects every table that it finds, which includes those.

const (
	// maxFetchGarbageSize is the space above twice the live data that a partition may take while a copy fetches it.
	maxFetchGarbageSize = 1 << 30
	// maxProtectedRunCount bounds the cost of a lookup, since each new primary and each fetch protects further runs.
	maxProtectedRunCount = 32
	fetchRequestTimeout  = 10 * retryInterval
	// lowSpaceTimeout is how long a follower's report of low space holds. It repeats the report for each offer or checkpoint.
	lowSpaceTimeout = time.Minute
	// maxMergedPercent is the size of an unprotected checkpoint during a full merge, as a percentage of its live data.
	maxMergedPercent = 150
)

// protectionPhase tells why a copy's tables are protected.
type protectionPhase uint8

const (
	// protectionAbsent begins when the copy leaves the write set or stops asking for its checkpoint, and with the primary's role.
	protectionAbsent protectionPhase = iota
	// protectionFetching begins when the copy asks for a checkpoint, which it repeats for each probe.
	protectionFetching
	// protectionEnded follows either once its bound is exceeded.
	protectionEnded
)

// protection is the state of one copy outside the write set.
type protection struct {
	node  model.NodeID
	phase protectionPhase
	// manifest has the protected tables, and none in protectionEnded.
	manifest    *model.Manifest
	requestedAt time.Duration
}

// updateProtections makes the protections match the record. A copy that has been replaced gets none.
func (r *Replica) updateProtections() {
	state := &r.primary.checkpoints.merges
	var protections []protection
	for _, holder := range r.record.Copies {
		isAbsent := holder.Role == model.RoleNone && len(r.record.WriteSet) < model.ReplicaCount
		if !isAbsent && holder.Role != model.RoleLearner {
			continue
		}
		next := protection{node: holder.Node, phase: protectionAbsent, manifest: r.log.manifest}
		if known := state.findProtection(holder.Node); known != nil {
			next = *known
		}
		protections = append(protections, next)
	}
	state.mayBeDue = state.mayBeDue || len(protections) < len(state.protections)
	state.protections = protections
}

func (s *mergeState) findProtection(node model.NodeID) *protection {
	if index := slices.IndexFunc(s.protections, func(known protection) bool { return known.node == node }); index >= 0 {
		return &s.protections[index]
	}
	return nil
}

// protectCheckpoint returns the checkpoint to send to node, whose log ends at the decree last. That stays the same until
// the node has it, so the primary can merge the later tables meanwhile.
func (r *Replica) protectCheckpoint(node model.NodeID, last model.Decree) *model.Manifest {
	known, current := r.primary.checkpoints.merges.findProtection(node), r.log.manifest
	if known == nil {
		return current
	}
	sent := known.manifest
	isIntact := slices.Equal(sent.Files, current.Files[max(len(current.Files)-len(sent.Files), 0):])
	if known.phase != protectionFetching || sent.Position.Decree <= last || !isIntact || sent.DeletionSequence != current.DeletionSequence {
		known.phase, known.manifest = protectionFetching, current
	}
	known.requestedAt = r.env.Now()
	return known.manifest
}

// endExcessiveProtections ends each protection that exceeds its bound.
func (r *Replica) endExcessiveProtections() {
	protections := r.primary.checkpoints.merges.protections
	for index := range protections {
		known := &protections[index]
		if known.phase == protectionFetching && r.env.Now() > known.requestedAt+fetchRequestTimeout {
			known.phase = protectionAbsent
		}
		if r.isExcessive(known) {
			known.phase, known.manifest = protectionEnded, &model.Manifest{}
		}
	}
}

// isExcessive reports whether known delays a full merge for too long. An absent copy that has missed half of the live
// data moves at most twice that without any protection.
func (r *Replica) isExcessive(known *protection) bool {
	manifest, garbageSize := r.log.manifest, r.getGarbageSize()
	liveSize := manifest.GetSize() - garbageSize
	switch {
	case table.CountRuns(manifest) > maxProtectedRunCount:
		return true
	case !table.NeedsFullMerge(manifest, garbageSize):
		return false
	case r.env.Tables.IsSpaceLow(manifest) || r.env.Now() < r.primary.checkpoints.merges.lowSpaceUntil:
		return true
	case known.phase == protectionFetching:
		return garbageSize >= liveSize+maxFetchGarbageSize
	default:
		return garbageSize >= liveSize || 2*(manifest.GetSize()-known.manifest.GetSize()) >= liveSize
	}
}

// listProtectedFiles returns the tables that no merge may replace.
func (r *Replica) listProtectedFiles() map[model.FileID]bool {
	files := map[model.FileID]bool{}
	for _, known := range r.primary.checkpoints.merges.protections {
		for index := range known.manifest.Files {
			files[known.manifest.Files[index].ID] = true
		}
	}
	return files
}

// replacesProtectedFile reports whether next lacks a protected table of the checkpoint.
func (r *Replica) replacesProtectedFile(next *model.Manifest) bool {
	protected := r.listProtectedFiles()
	return slices.ContainsFunc(r.log.manifest.Files, func(file model.TableFile) bool {
		return protected[file.ID] && !slices.Contains(next.Files, file)
	})
}

// mustAwaitMerge reports whether a learner lacks the space for checkpoint, whose protection may have accumulated replaced
// records. The learner frees its tables only by fetching the result of their merge, so it keeps the space for that.
// It asks for no merge whose result, of about liveSize, would fit worse.
func (r *Replica) mustAwaitMerge(checkpoint *model.Manifest, liveSize int64) bool {
	tables := r.env.Tables
	if r.tables.checkpoint != nil || r.log.manifest.IsEmpty() || tables.GetStats().IsCopying {
		return false
	}
	missingSize, freedSize := tables.CountMissingBytes(r.partition, checkpoint), listAddedFiles(checkpoint, r.log.manifest).GetSize()
	if !tables.HasSpaceForCatchUp(missingSize) {
		return liveSize < missingSize
	}
	mergedSize := liveSize * maxMergedPercent / 100
	return checkpoint.GetSize() > 2*liveSize && missingSize > freedSize &&
		tables.HasSpaceForCatchUp(liveSize) && !tables.HasSpaceForCatchUp(missingSize-freedSize+mergedSize)
}
