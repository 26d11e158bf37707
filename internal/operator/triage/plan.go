package triage

import (
	"cmp"
	"fmt"
	"slices"
)

// Step is one node or rack of a power-on plan.
type Step struct {
	Name string `json:"name"`
	// ProvenCount counts the partitions that this step proves after the earlier steps, and TotalCount includes those.
	ProvenCount int `json:"proves"`
	TotalCount  int `json:"total"`
	// Exposure is what approvals would lose without this step, after the earlier steps.
	Exposure
}

// SumSteps returns one step that stands for the consecutive steps.
func SumSteps(steps []Step) Step {
	sum := Step{Name: fmt.Sprintf("%d more", len(steps))}
	for _, step := range steps {
		sum.ProvenCount, sum.TotalCount = sum.ProvenCount+step.ProvenCount, step.TotalCount
		sum.addMultiple(step.Exposure, 1)
	}
	return sum
}

// requirement is a partition that is proven once requiredCount of nodes have returned, or all of one of alternatives.
type requirement struct {
	nodes         []string
	requiredCount int
	alternatives  [][]string
	// exposure is averted by the return of any of donors.
	exposure Exposure
	donors   []string
	// traffic is positive, and proportional to the partition's write rate.
	traffic int64
}

// unit is a node or a rack that can be powered on.
type unit struct {
	name     string
	waiters  []*waiter
	isChosen bool
	// exposure sums the waiters whose first donor this unit would be.
	exposure Exposure
	// provenCount and provenTraffic sum the waiters that this unit alone would prove, and advancedTraffic the other unproven ones.
	provenCount                    int
	provenTraffic, advancedTraffic int64
}

// waiter is the state of a requirement while a plan is built.
type waiter struct {
	// units lists each unit of members and alternatives once. members has the unit of each of the requirement's nodes.
	units, members, donors []*unit
	requiredCount          int
	alternatives           [][]*unit
	exposure               Exposure
	traffic                int64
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
	isExposed := !slices.ContainsFunc(w.donors, func(donor *unit) bool { return donor.isChosen })
	for _, unit := range w.units {
		if isExposed && slices.Contains(w.donors, unit) {
			unit.exposure.addMultiple(w.exposure, delta)
		}
		if w.isProvenWith(unit) {
			unit.provenCount += delta
			unit.provenTraffic += int64(delta) * w.traffic
		} else {
			unit.advancedTraffic += int64(delta) * w.traffic
		}
	}
}

// planPowerOn orders units greedily: each step saves the most data, or else proves the most traffic, or else advances the most.
// It omits the units that no unproven partition waits for by then.
func planPowerOn(requirements []requirement, getUnitName func(node string) string) []Step {
	units := indexUnits(requirements, getUnitName)
	steps, totalCount := []Step{}, 0
	for {
		units = slices.DeleteFunc(units, func(u *unit) bool { return u.isChosen || u.provenTraffic+u.advancedTraffic == 0 })
		if len(units) == 0 {
			return steps
		}
		best := slices.MinFunc(units, func(a, b *unit) int {
			return cmp.Or(b.exposure.Compare(a.exposure), cmp.Compare(b.provenTraffic, a.provenTraffic),
				cmp.Compare(b.advancedTraffic, a.advancedTraffic), CompareNames(a.name, b.name))
		})
		totalCount += best.provenCount
		steps = append(steps, Step{Name: best.name, ProvenCount: best.provenCount, TotalCount: totalCount, Exposure: best.exposure})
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
		current := &waiter{requiredCount: required.requiredCount, exposure: required.exposure, traffic: required.traffic}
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
		current.members, current.donors = addNodes(required.nodes), addNodes(required.donors)
		for _, nodes := range required.alternatives {
			current.alternatives = append(current.alternatives, addNodes(nodes))
		}
		current.addToScores(1)
	}
	return units
}

// CompareNames orders n2 before n10.
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
