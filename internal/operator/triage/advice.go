package triage

import (
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// ExplainRemedy returns the actions that may avoid the loss of partition, or "".
func ExplainRemedy(partition *api.PartitionDiagnosis) string {
	var down, unreliable, actions []string
	for _, name := range partition.WaitingFor {
		if !slices.Contains(partition.Running, name) {
			down = append(down, name)
		} else if !slices.Contains(partition.ReplacedDisks, name) {
			unreliable = append(unreliable, name)
		}
	}
	addAction := func(action string, names []string) {
		if len(names) > 0 {
			actions = append(actions, action+" "+strings.Join(names, " "))
		}
	}
	addAction("power on or repair", down)
	addAction("check the network and the disk of", unreliable)
	addAction("put back the former disk, if it still exists, of", partition.ReplacedDisks)
	return strings.Join(actions, ", or ")
}
