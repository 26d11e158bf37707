package state

import (
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Bounds of Partition.Donations and NodeRecord.Silences. The latter also keeps the runs that a record needs.
const (
	maxDonationCount = 32
	maxSilenceCount  = 4
)

// applyReports stores the facts of command that only reports use.
func (s *State) applyReports(command *Command) {
	for _, donation := range command.Donations {
		if partition := &s.Partitions[donation.Partition]; !slices.Contains(partition.Donations, donation) {
			partition.Donations = appendBounded(partition.Donations, donation, maxDonationCount)
		}
	}
	getNeededRuns := sync.OnceValue(s.collectNeededRuns)
	for _, silence := range command.Silences {
		node := s.GetOrCreateNode(silence.Node)
		node.Silences = slices.DeleteFunc(slices.Clone(node.Silences), func(stored model.Silence) bool { return stored.Run == silence.Run })
		if silence.Time != 0 {
			node.Silences = pruneRuns(append(node.Silences, silence), maxSilenceCount, func(stored model.Silence) bool { return getNeededRuns()[stored.Run] })
		}
	}
}

// appendBounded returns the last maxCount of elements and added. It does not modify elements, which a snapshot may share.
func appendBounded[Element any](elements []Element, added Element, maxCount int) []Element {
	return append(slices.Clip(elements[max(0, len(elements)+1-maxCount):]), added)
}

// FindSilence returns the Silence.Time of run, or 0.
func (n *NodeRecord) FindSilence(run model.RunID) int64 {
	for _, silence := range n.Silences {
		if silence.Run == run {
			return silence.Time
		}
	}
	return 0
}
