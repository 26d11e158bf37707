package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// MaxMarkedRunCount bounds NodeRecord.MarkedRuns.
const MaxMarkedRunCount = 4

// GetMarkHolders returns the holders of the registered run.
func (n *NodeRecord) GetMarkHolders() []model.MarkHolder {
	if marked := n.FindMarkedRun(n.Address.Run); marked != nil {
		return marked.Holders
	}
	return nil
}

func (n *NodeRecord) FindMarkedRun(run model.RunID) *model.MarkedRun {
	if index := slices.IndexFunc(n.MarkedRuns, func(marked model.MarkedRun) bool { return marked.Run == run }); index >= 0 {
		return &n.MarkedRuns[index]
	}
	return nil
}

func (s *State) applyHolderChange(change HolderChange) {
	node := s.GetOrCreateNode(change.Node)
	if node.Address.Run != change.Run {
		return
	}
	runs := slices.DeleteFunc(slices.Clone(node.MarkedRuns), func(marked model.MarkedRun) bool { return marked.Run == change.Run })
	if len(change.Holders) > 0 {
		runs = append(runs, model.MarkedRun{Run: change.Run, Generation: node.Generation, Holders: change.Holders})
	}
	node.MarkedRuns = runs[max(0, len(runs)-MaxMarkedRunCount):]
}

// RecordRunEnd follows the registration request. Only a start that continues a run's generation has seen its log.
func (n *NodeRecord) RecordRunEnd(request *wire.Register) {
	n.MarkedRuns = slices.Clone(n.MarkedRuns)
	if marked := n.FindMarkedRun(request.LastRun); marked != nil && marked.Generation == n.Generation {
		marked.End = request.LastRunEnd
	}
}
