package drill

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// resolveTargets returns process names, each once, in the order of unresolved.
func (d *drill) resolveTargets(ctx context.Context, unresolved targets) ([]string, error) {
	var resolved []string
	for _, target := range unresolved {
		names, err := d.resolveTarget(ctx, target)
		if err != nil {
			return nil, err
		}
		resolved = append(resolved, local.ExcludeNames(names, resolved)...)
	}
	return resolved, nil
}

func (d *drill) resolveTarget(ctx context.Context, target string) ([]string, error) {
	if names, exists := d.selections[target]; exists {
		return names, nil
	}
	switch target {
	case targetStopped:
		return d.stopped, nil
	case targetRunning:
		names, err := d.cluster.ResolveTargets(local.TargetNodes)
		return local.ExcludeNames(names, d.stopped), err
	case targetLeader:
		status, err := d.admin.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		return []string{status.Leader}, nil
	}
	return d.cluster.ResolveTargets(target)
}

func (d *drill) countProcesses() int {
	return len(d.cluster.Config.Metas) + len(d.cluster.Config.Nodes)
}

// getRack returns "" for a metadata member.
func (d *drill) getRack(name string) string {
	if id, isNode := d.cluster.Config.FindNode(name); isNode {
		return d.cluster.Config.Nodes[id].Rack
	}
	return ""
}

// groupByRack keeps the order in which the racks first appear in names.
func (d *drill) groupByRack(names []string) [][]string {
	var groups [][]string
	indexes := map[string]int{}
	for _, name := range names {
		rack := d.getRack(name)
		if _, exists := indexes[rack]; !exists {
			indexes[rack], groups = len(groups), append(groups, nil)
		}
		groups[indexes[rack]] = append(groups[indexes[rack]], name)
	}
	return groups
}

func (d *drill) selectRacks(ctx context.Context, selection *selectStep) error {
	list, err := d.admin.GetPartitions(ctx)
	if err != nil {
		return err
	}
	racks := d.cluster.Config.ListRacks()
	d.random.Shuffle(len(racks), func(a, b int) { racks[a], racks[b] = racks[b], racks[a] })
	var names []string
	for index, rack := range racks {
		rackNames, err := d.cluster.ResolveTargets(rack)
		if err != nil {
			return err
		}
		names = append(names, rackNames...)
		if float64(index+1) > selection.RackShare*float64(len(racks)) &&
			float64(countContained(list.Partitions, names)) >= selection.DeadShare*float64(len(list.Partitions)) {
			break
		}
	}
	d.selections[selection.Name] = names
	d.printProgress("%s is %d nodes in %d racks", selection.Name, len(names), len(d.groupByRack(names)))
	return nil
}

// countContained counts the partitions whose replicas are all on the named nodes.
func countContained(partitions []api.Partition, names []string) int {
	count := 0
	for _, partition := range partitions {
		if len(local.ExcludeNames(partition.Replicas, names)) == 0 {
			count++
		}
	}
	return count
}
