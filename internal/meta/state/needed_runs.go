package state

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

// collectNeededRuns returns the runs whose evidence may prove a partition, refute its proof or bound its loss report.
func (s *State) collectNeededRuns() map[model.RunID]bool {
	if !s.Definition.HasVersion(model.MarkEvidenceVersion) {
		return nil // The entries of earlier versions must give the state that they gave then.
	}
	isNeeded := make(map[model.RunID]bool, len(s.Nodes))
	for index := range s.Partitions {
		record := s.Partitions[index].Record
		for _, holder := range record.Copies {
			if holder.Role.IsMember() {
				isNeeded[holder.Run] = true
			}
		}
		for _, proof := range record.DiskProofs {
			for _, absent := range proof.AbsentMembers {
				isNeeded[absent.Run] = true
			}
			for _, witness := range proof.Witnesses {
				isNeeded[witness.Run] = true
			}
		}
	}
	return isNeeded
}

// pruneRuns returns the last newestCount of elements, after the older ones that isNeeded selects. It does not modify elements.
func pruneRuns[Element any](elements []Element, newestCount int, isNeeded func(Element) bool) (kept []Element) {
	for index, element := range elements {
		if index >= len(elements)-newestCount || isNeeded(element) {
			kept = append(kept, element)
		}
	}
	return kept
}
