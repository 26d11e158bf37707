package triage

import (
	"cmp"
	"slices"
)

// Step is one node or rack of a power-on plan.
type Step struct {
	Name string `json:"name"`
	// ProvenCount counts the partitions that this step proves after the earlier steps, and TotalCount includes those.
	ProvenCount int `json:"proves"`
	TotalCount  int `json:"total"`
}

// requirement is a partition that is proven once requiredCount of nodes have returned.
type requirement struct {
	nodes         []string
	requiredCount int
}

// unit is a node or a rack that can be powered on.
type unit struct {
	name     string
	waiters  []*waiter
	isChosen bool
	// provenCount counts the waiters that this unit alone would prove, and advancedCount the other unproven ones.
	provenCount, advancedCount int
}

// waiter is the state of a requirement while a plan is built.
type waiter struct {
	// nodeCounts[i] is the number of its nodes in units[i].
	units          []*unit
	nodeCounts     []int
	remainingCount int
}

func (w *waiter) addToScores(delta int) {
	for index, unit := range w.units {
		switch {
		case w.remainingCount <= 0:
		case w.nodeCounts[index] >= w.remainingCount:
			unit.provenCount += delta
		default:
			unit.advancedCount += delta
		}
	}
}

// planPowerOn orders units greedily: each step proves the most partitions, or else advances the most. It omits
// the units that no unproven partition waits for by then.
func planPowerOn(requirements []requirement, getUnitName func(node string) string) []Step {
	units := indexUnits(requirements, getUnitName)
	steps, totalCount := []Step{}, 0
	for {
		units = slices.DeleteFunc(units, func(u *unit) bool { return u.isChosen || u.provenCount+u.advancedCount == 0 })
		if len(units) == 0 {
			return steps
		}
		best := slices.MinFunc(units, func(a, b *unit) int {
			return cmp.Or(b.provenCount-a.provenCount, b.advancedCount-a.advancedCount, CompareNames(a.name, b.name))
		})
		best.isChosen, totalCount = true, totalCount+best.provenCount
		steps = append(steps, Step{Name: best.name, ProvenCount: best.provenCount, TotalCount: totalCount})
		for _, waiter := range best.waiters {
			waiter.addToScores(-1)
			waiter.remainingCount -= waiter.nodeCounts[slices.Index(waiter.units, best)]
			waiter.addToScores(1)
		}
	}
}

func indexUnits(requirements []requirement, getUnitName func(node string) string) (units []*unit) {
	unitsByName := map[string]*unit{}
	for _, required := range requirements {
		current := &waiter{remainingCount: required.requiredCount}
		for _, node := range required.nodes {
			name := getUnitName(node)
			if unitsByName[name] == nil {
				unitsByName[name] = &unit{name: name}
				units = append(units, unitsByName[name])
			}
			owner := unitsByName[name]
			if index := slices.Index(current.units, owner); index >= 0 {
				current.nodeCounts[index]++
				continue
			}
			current.units, current.nodeCounts = append(current.units, owner), append(current.nodeCounts, 1)
			owner.waiters = append(owner.waiters, current)
		}
		current.addToScores(1)
	}
	return units
}

// CompareNames orders n2 before n10.
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
