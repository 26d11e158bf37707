package local

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Targets that name groups of processes.
const (
	TargetAll   = "all"
	TargetMetas = "metas"
	TargetNodes = "nodes"
)

// ErrUnknownTarget means that a target names no process, rack or group of the cluster.
var ErrUnknownTarget = errors.New("unknown target")

// ResolveTargets returns the names of the processes that targets cover, each once, in the order of the
// cluster file with the metadata members first.
func (c *Cluster) ResolveTargets(targets ...string) ([]string, error) {
	isMatched := map[string]bool{}
	for _, target := range targets {
		isMatched[target] = false
	}
	var names []string
	addIfTargeted := func(name string, groups ...string) {
		isTargeted := false
		for _, target := range append(groups, name, TargetAll) {
			if _, exists := isMatched[target]; exists && target != "" {
				isMatched[target], isTargeted = true, true
			}
		}
		if isTargeted {
			names = append(names, name)
		}
	}
	for _, meta := range c.Config.Metas {
		addIfTargeted(meta.Name, meta.Rack, meta.Zone, TargetMetas)
	}
	for _, node := range c.Config.Nodes {
		addIfTargeted(node.Name, node.Host, node.Rack, node.Zone, TargetNodes)
	}
	if index := slices.IndexFunc(targets, func(target string) bool { return !isMatched[target] }); index >= 0 {
		nodes, metas := c.Config.Nodes, c.Config.Metas
		return nil, fmt.Errorf("%w %q: expected a node (%s to %s), a metadata member (%s to %s), a rack such as %s, a zone, or nodes, metas or all",
			ErrUnknownTarget, targets[index], nodes[0].Name, nodes[len(nodes)-1].Name,
			metas[0].Name, metas[len(metas)-1].Name, nodes[0].Rack)
	}
	return names, nil
}

// ExcludeNames returns a copy of names without those in excluded.
func ExcludeNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func (c *Cluster) listProcesses() []string {
	names, _ := c.ResolveTargets(TargetAll) // TargetAll always resolves.
	return names
}

// applyToTargets resolves targets, and calls action under the cluster's lock.
func (c *Cluster) applyToTargets(targets []string, action func(names []string) error) error {
	names, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	lock, err := acquireLock(c.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return action(names)
}

// RunForEach calls action for all names in parallel, also after a failure, and returns the first error.
func RunForEach(names []string, action func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, name := range names {
		group.Go(func() error {
			if err := action(name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
