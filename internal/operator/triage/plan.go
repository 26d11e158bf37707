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

// requirement is a partition that is proven once requiredCount of nodes have returned, or all of one of alternatives.
type requirement struct {
	nodes         []string
	requiredCount int
	alternatives  [][]string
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
	// units lists each unit of members and alternatives once. members has the unit of each of the requirement's nodes.
	units, members []*unit
	requiredCount  int
	alternatives   [][]*unit
}

// isProvenWith reports whether the chosen units and added, which may be nil, meet the requirement.
func (w *waiter) isProvenWith(added *unit) bool {
	countPowered := func(units []*unit) (count int) {
		for _, unit := range units {
			if unit.isChosen || unit == added {
				count++
			}
		}
		return count
	}
	return countPowered(w.members) >= w.requiredCount ||
		slices.ContainsFunc(w.alternatives, func(units []*unit) bool { return countPowered(units) == len(units) })
}

func (w *waiter) addToScores(delta int) {
	if w.isProvenWith(nil) {
		return
	}
	for _, unit := range w.units {
		if w.isProvenWith(unit) {
			unit.provenCount += delta
		} else {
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
		totalCount += best.provenCount
		steps = append(steps, Step{Name: best.name, ProvenCount: best.provenCount, TotalCount: totalCount})
		for _, waiter := range best.waiters {
			waiter.addToScores(-1)
		}
		best.isChosen = true
		for _, waiter := range best.waiters {
			waiter.addToScores(1)
		}
	}
}

func indexUnits(requirements []requirement, getUnitName func(node string) string) (units []*unit) {
	unitsByName := map[string]*unit{}
	for _, required := range requirements {
		current := &waiter{requiredCount: required.requiredCount}
		addNodes := func(nodes []string) (owners []*unit) {
			for _, node := range nodes {
				name := getUnitName(node)
				if unitsByName[name] == nil {
					unitsByName[name] = &unit{name: name}
					units = append(units, unitsByName[name])
				}
				owner := unitsByName[name]
				if owners = append(owners, owner); !slices.Contains(current.units, owner) {
					current.units, owner.waiters = append(current.units, owner), append(owner.waiters, current)
				}
			}
			return owners
		}
		current.members = addNodes(required.nodes)
		for _, nodes := range required.alternatives {
			current.alternatives = append(current.alternatives, addNodes(nodes))
		}
		current.addToScores(1)
	}
	return units
}

// CompareNames orders n2 before n10.
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
