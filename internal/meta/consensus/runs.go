package consensus

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A peer that has recorded a run which the disk lacks shows the disk to be restored. Invariant: the disk keeps every run that
// a peer may still have as its record, however often the member starts in that peer's absence.

// maxRunCount is the number of latest runs that a disk keeps besides those, and bounds each list of memberState.AnnouncedRuns.
const maxRunCount = 64

// run identifies one start of a member. Sequence increases with each run that a peer may have recorded.
type run struct {
	Sequence uint64
	ID       uint64
}

func newRun(previousSequence uint64) run {
	return run{Sequence: previousSequence + 1, ID: rand.Uint64()}
}

func (s memberState) getRun() run { return s.Runs[len(s.Runs)-1] }

// appendRun starts a run. members holds the names of the peers that the disk may not have met yet.
func (s *memberState) appendRun(members []string) {
	if s.IsRunUnannounced {
		s.Runs = s.Runs[:len(s.Runs)-1]
	}
	var previous run
	if len(s.Runs) > 0 {
		previous = s.getRun()
	}
	s.Runs, s.IsRunUnannounced = append(s.Runs, newRun(previous.Sequence)), true
	var announced []uint64
	for _, peer := range slices.AppendSeq(slices.Clone(members), maps.Keys(s.AnnouncedRuns)) {
		if peer != s.Name {
			s.AnnouncedRuns[peer] = s.listAnnouncedRuns(peer)
			announced = append(announced, s.AnnouncedRuns[peer]...)
		}
	}
	current := s.getRun()
	s.Runs = slices.DeleteFunc(s.Runs, func(earlier run) bool {
		return earlier.Sequence+maxRunCount <= current.Sequence && !slices.Contains(announced, earlier.Sequence)
	})
}

// listAnnouncedRuns returns a copy of AnnouncedRuns[peer]. Without that list, the peer may have recorded any run.
func (s *memberState) listAnnouncedRuns(peer string) []uint64 {
	sequences := slices.Clone(s.AnnouncedRuns[peer])
	if len(sequences) == 0 {
		for _, earlier := range s.Runs {
			sequences = append(sequences, earlier.Sequence)
		}
	}
	return sequences
}

// lacksRun reports whether recorded, peer's record of this member, is a run that this disk never had. A peer that was
// restored itself may name one that the disk has dropped.
func (s *memberState) lacksRun(peer string, recorded run) bool {
	if index := slices.IndexFunc(s.Runs, func(own run) bool { return own.Sequence == recorded.Sequence }); index >= 0 {
		return s.Runs[index] != recorded
	}
	return recorded.Sequence >= s.listAnnouncedRuns(peer)[0]
}

// announceRun precedes the handshake in which peer may replace recorded with the current run.
func (s *memberState) announceRun(peer string, recorded run) {
	sequences := s.listAnnouncedRuns(peer)
	if slices.Contains(sequences, s.getRun().Sequence) {
		return
	}
	if index := slices.Index(sequences, recorded.Sequence); index > 0 {
		sequences = sequences[index:]
	}
	if len(sequences) >= maxRunCount {
		sequences = slices.Delete(sequences, 1, 2) // The peer has not recorded it in as many later handshakes.
	}
	s.AnnouncedRuns[peer] = append(sequences, s.getRun().Sequence)
}
