package state

import (
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// MaxMarkedRunCount is the number of newest runs that NodeRecord.MarkedRuns keeps, besides those that a record needs.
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

// ListGrants returns the grants that holder has for any of the node's runs.
func (n *NodeRecord) ListGrants(holder model.NodeID) (grants []model.GrantID) {
	for index := range n.MarkedRuns {
		for _, recorded := range n.MarkedRuns[index].Holders {
			if recorded.Member.Node == holder {
				grants = append(grants, recorded.Grant)
			}
		}
	}
	return grants
}

// MayReturnWith reports whether the node is in service, and has the disk of generation or may get it back.
func (n *NodeRecord) MayReturnWith(generation model.Generation) bool {
	return !n.Decommissioned && (n.Generation == generation ||
		slices.ContainsFunc(n.FormerDisks, func(disk FormerDisk) bool { return disk.Generation == generation }))
}

func (s *State) applyHolderChanges(changes []HolderChange) {
	getNeededRuns := sync.OnceValue(s.collectNeededRuns)
	for _, change := range changes {
		node := s.GetOrCreateNode(change.Node)
		if node.Address.Run != change.Run {
			continue
		}
		runs := slices.DeleteFunc(slices.Clone(node.MarkedRuns), func(marked model.MarkedRun) bool { return marked.Run == change.Run })
		if len(change.Holders) > 0 {
			runs = append(runs, model.MarkedRun{Run: change.Run, Generation: node.Generation, Holders: change.Holders})
		}
		if len(runs) > len(node.MarkedRuns) {
			runs = pruneRuns(runs, MaxMarkedRunCount, func(marked model.MarkedRun) bool { return getNeededRuns()[marked.Run] })
		}
		node.MarkedRuns = runs
	}
}

// RecordRunEnd follows the registration request. Only a start that continues a run's generation has seen its log.
func (n *NodeRecord) RecordRunEnd(request *wire.Register) {
	n.MarkedRuns = slices.Clone(n.MarkedRuns)
	for index := range n.MarkedRuns {
		marked := &n.MarkedRuns[index]
		isLastWriter := marked.Run == request.LastRun || marked.ReadOnlyRun != 0 && marked.ReadOnlyRun == request.LastRun
		switch {
		case !isLastWriter || marked.Generation != n.Generation:
		case request.IsReadOnly:
			marked.ReadOnlyRun = request.Address.Run
		default:
			marked.End = request.LastRunEnd
		}
	}
}

func (s *State) applyEndedRuns(endedRuns []EndedRun) {
	for _, ended := range endedRuns {
		node := s.GetOrCreateNode(ended.Node)
		node.MarkedRuns = slices.Clone(node.MarkedRuns)
		if marked := node.FindMarkedRun(ended.Run); marked != nil && ended.Run != node.Address.Run {
			marked.PeerRuns = ended.PeerRuns
		}
	}
}
