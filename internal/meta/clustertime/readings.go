package clustertime

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// readingSet holds each node's last reported wall clock. Until the clocks agree, each assignment and each changed record compares
// a clock with all of them, so they are also kept in order. The zero value is ready for use.
type readingSet struct {
	byNode map[model.NodeID]Offset
	sorted []Offset
}

func (s *readingSet) setReading(node model.NodeID, reading Offset) {
	if s.byNode == nil {
		s.byNode = make(map[model.NodeID]Offset)
	}
	if previous, isKnown := s.byNode[node]; isKnown {
		index := s.countBelow(previous)
		s.sorted = slices.Delete(s.sorted, index, index+1)
	}
	s.byNode[node], s.sorted = reading, slices.Insert(s.sorted, s.countBelow(reading), reading)
}

func (s *readingSet) getReading(node model.NodeID) (reading Offset, isKnown bool) {
	reading, isKnown = s.byNode[node]
	return reading, isKnown
}

func (s *readingSet) getCount() int { return len(s.sorted) }

func (s *readingSet) countBelow(bound Offset) int {
	count, _ := slices.BinarySearch(s.sorted, bound)
	return count
}

// listLowestFrom returns the lowest reading that is at least bound, or none.
func (s *readingSet) listLowestFrom(bound Offset) []Offset {
	index := s.countBelow(bound)
	return s.sorted[index:min(index+1, len(s.sorted))]
}

// getMedians returns the result of GetMedians for the readings and at most one further offset.
func (s *readingSet) getMedians(further ...Offset) (lower, upper Offset) {
	margin := max(0, len(s.sorted)/2-2) // The readings within it, at either end, are no median.
	return GetMedians(slices.Concat(s.sorted[margin:len(s.sorted)-margin], further))
}
