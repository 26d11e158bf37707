package checkpoint

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// A primary merges no table that a copy outside the write set has or is fetching, so that copy moves only the writes
// that it has missed. A new primary pins every table that it finds, which includes those.

const (
	// maxFetchGarbageSize is the space above twice the live data that a partition may take while a copy fetches it.
	maxFetchGarbageSize = 1 << 30
	// maxPinnedRunCount bounds the cost of a lookup, since each new primary and each fetch pins further runs.
	maxPinnedRunCount = 32
	// Beyond it, an absent copy keeps the oldest keptRunCount runs. It left with about table.MaxRunCount at most.
	keptRunCount        = maxPinnedRunCount / 2
	fetchRequestTimeout = 10 * component.RetryInterval
	// lowSpaceTimeout is how long a follower's report of low space holds. It repeats the report for each offer or checkpoint.
	lowSpaceTimeout = time.Minute
)

// pinPhase tells why a copy's tables are pinned.
type pinPhase uint8

const (
	// pinAbsent begins when the copy leaves the write set or stops asking for its checkpoint, and with the primary's role.
	pinAbsent pinPhase = iota
	// pinFetching begins when the copy asks for a checkpoint, which it repeats for each probe.
	pinFetching
	// pinEnded follows either once its bound is exceeded.
	pinEnded
)

// pin is the state of one copy outside the write set.
type pin struct {
	node  model.NodeID
	phase pinPhase
	// manifest has the pinned tables, and none in pinEnded.
	manifest    *model.Manifest
	requestedAt time.Duration
}

// UpdatePins makes the pins match the record. A copy that has been replaced gets none.
func (s *Scheduler) UpdatePins() {
	state := &s.merges
	var pins []pin
	for _, holder := range s.replica.GetRecord().Copies {
		isAbsent := holder.Role == model.RoleNone && len(s.replica.GetRecord().WriteSet) < model.ReplicaCount
		if !isAbsent && holder.Role != model.RoleLearner {
			continue
		}
		next := pin{node: holder.Node, phase: pinAbsent, manifest: s.replica.GetManifest()}
		if known := state.findPin(holder.Node); known != nil {
			next = *known
		}
		pins = append(pins, next)
	}
	state.mayBeDue = state.mayBeDue || len(pins) < len(state.pins)
	state.pins = pins
}

func (s *mergeState) findPin(node model.NodeID) *pin {
	if index := slices.IndexFunc(s.pins, func(known pin) bool { return known.node == node }); index >= 0 {
		return &s.pins[index]
	}
	return nil
}

// PinCheckpoint returns the checkpoint to send to node, whose log ends at the decree last. That stays the same until
// the node has it, so the primary can merge the later tables meanwhile.
func (s *Scheduler) PinCheckpoint(node model.NodeID, last model.Decree) *model.Manifest {
	known, current := s.merges.findPin(node), s.replica.GetManifest()
	if known == nil {
		return current
	}
	sent := known.manifest
	isIntact := slices.Equal(sent.Files, current.Files[max(len(current.Files)-len(sent.Files), 0):])
	if known.phase != pinFetching || sent.Position.Decree <= last || !isIntact || sent.DeletionSequence != current.DeletionSequence {
		known.phase, known.manifest = pinFetching, current
	}
	known.requestedAt = s.env.Now()
	return known.manifest
}

// endExcessivePins narrows or ends each pin that exceeds its bound.
func (s *Scheduler) endExcessivePins() {
	pins := s.merges.pins
	for index := range pins {
		known := &pins[index]
		if known.phase == pinFetching && s.env.Now() > known.requestedAt+fetchRequestTimeout {
			known.phase = pinAbsent
		}
		if known.phase == pinAbsent && table.CountRuns(s.replica.GetManifest()) > maxPinnedRunCount {
			known.manifest = &model.Manifest{Files: table.ListOldestRuns(known.manifest, keptRunCount)}
		}
		if s.isExcessive(known) {
			known.phase, known.manifest = pinEnded, &model.Manifest{}
		}
	}
}

// isExcessive reports whether known delays a full merge for too long. An absent copy that has missed half of the live
// data moves at most twice that without any pin.
func (s *Scheduler) isExcessive(known *pin) bool {
	manifest, garbageSize := s.replica.GetManifest(), s.GetGarbageSize()
	liveSize, space := manifest.GetSize()-garbageSize, s.getSpace()
	switch {
	case known.phase == pinFetching && table.CountRuns(manifest) > maxPinnedRunCount:
		return true
	case known.phase == pinFetching && space < mergequeue.SpaceExhausted && !table.NeedsFullMerge(manifest, garbageSize):
		return false // The copy would start again after each merge. Few are fetched at a time, so other partitions free the space.
	case space >= mergequeue.SpaceCritical:
		return table.NeedsFullMerge(manifest, space.GetGarbageWeight()*garbageSize)
	case !table.NeedsFullMerge(manifest, garbageSize):
		return false
	case s.env.Tables.IsSpaceLow(manifest) || s.env.Now() < s.merges.lowSpaceUntil:
		return true
	case known.phase == pinFetching:
		return garbageSize >= liveSize+maxFetchGarbageSize
	default:
		return 2*(manifest.GetSize()-known.manifest.GetSize()) >= liveSize || garbageSize >= liveSize && s.hasNewCopy(known)
	}
}

// hasNewCopy reports whether a learner other than that of known would have to fetch the garbage that known keeps.
func (s *Scheduler) hasNewCopy(known *pin) bool {
	return slices.ContainsFunc(s.replica.GetRecord().Copies, func(holder model.Copy) bool {
		return holder.Role == model.RoleLearner && holder.Node != known.node
	})
}

// listPinnedFiles returns the tables that no merge may replace.
func (s *Scheduler) listPinnedFiles() map[model.FileID]bool {
	files := map[model.FileID]bool{}
	for _, known := range s.merges.pins {
		for index := range known.manifest.Files {
			files[known.manifest.Files[index].ID] = true
		}
	}
	return files
}

// replacesPinnedFile reports whether next lacks a pinned table of the checkpoint.
func (s *Scheduler) replacesPinnedFile(next *model.Manifest) bool {
	pinned := s.listPinnedFiles()
	return slices.ContainsFunc(s.replica.GetManifest().Files, func(file model.TableFile) bool {
		return pinned[file.ID] && !slices.Contains(next.Files, file)
	})
}

// NoteLowSpace takes a follower's report of low disk space.
func (s *Scheduler) NoteLowSpace() { s.merges.lowSpaceUntil = s.env.Now() + lowSpaceTimeout }
