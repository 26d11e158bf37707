package drill

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// chaosFault is one fault of a round. Every process is started at the end of the round, after all undo steps.
type chaosFault struct {
	// prepare runs while the cluster is healthy, and leaves it healthy.
	prepare, inject, undo []step
	// verify runs once the cluster is healthy again.
	verify []step
	// minDuration is how long the fault must last to be detected.
	minDuration time.Duration
}

type chaosPlanner struct {
	cluster *config.Cluster
	random  *rand.Rand
}

func pickOne[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// planChaos returns rounds of overlapping faults that need no approval.
//
// A round begins healthy. It may first destroy data on one node, so every write set keeps two complete
// copies. Any number of faults that destroy nothing synced follow. Only one metadata member ever loses
// data, because the status does not show when a member has caught up.
func planChaos(cluster *config.Cluster, random *rand.Rand, roundCount int) []step {
	planner := chaosPlanner{cluster, random}
	damagedMeta := pickOne(random, cluster.Metas...).Name
	var steps []step
	for range roundCount {
		var faults []chaosFault
		if random.IntN(3) > 0 {
			faults = append(faults, planner.planDataLoss(pickOne(random, cluster.Nodes...).Name, true))
		}
		if random.IntN(4) == 0 {
			faults = append(faults, chaosFault{inject: []step{{Overload: &overloadStep{Writes: 64}}}})
		}
		faults = append(faults, planner.planTransientFault(planner.pickNodes()))
		if random.IntN(4) == 0 && len(cluster.Metas) >= 3 {
			faults = append(faults, planner.planDataLoss(damagedMeta, false))
		}
		for range random.IntN(3) {
			faults = append(faults, planner.planTransientFault(planner.pickProcesses()))
		}
		if random.IntN(5) == 0 {
			faults = append(faults, planner.planPartialReturn())
		}
		if random.IntN(3) == 0 {
			faults = append(faults, planner.planPartialFault(targets{pickOne(random, cluster.Nodes...).Name}))
		}
		if random.IntN(4) == 0 {
			faults = append(faults, planner.planClockJump())
		}
		if cluster.Settings.Archive != "" && random.IntN(2) == 0 {
			faults = append(faults, planner.planArchiveFault())
		}
		steps = append(steps, planner.planRound(faults)...)
	}
	return steps
}

func (p chaosPlanner) planRound(faults []chaosFault) []step {
	var prepare, inject, undo, verify []step
	// Most faults outlast the lease, so that a paused or isolated primary returns after its replacement serves. Many also
	// outlast an election and the other timeouts that do not follow the lease.
	lease := p.cluster.Settings.Lease
	hold := step{Sleep: p.pickDuration(lease*3/4, max(lease*3, 4500*time.Millisecond))}
	for _, current := range faults {
		hold.Sleep = max(hold.Sleep, current.minDuration)
		prepare, verify = append(prepare, current.prepare...), append(verify, current.verify...)
		inject = slices.Concat(inject, current.inject, p.planDelay())
	}
	for _, index := range p.random.Perm(len(faults)) {
		undo = slices.Concat(undo, faults[index].undo, p.planDelay())
	}
	return slices.Concat(prepare, inject, []step{hold}, undo, []step{newStartStep(local.TargetAll), {Wait: waitHealthy}}, verify)
}

func (p chaosPlanner) pickDuration(low, high time.Duration) time.Duration {
	return (low + time.Duration(p.random.Int64N(int64(high-low)+1))).Truncate(time.Millisecond) + time.Millisecond
}

// planDelay makes faults simultaneous, or injects one during the recovery from another.
func (p chaosPlanner) planDelay() []step {
	return pickOne(p.random, nil, []step{{Sleep: p.pickDuration(0, 50*time.Millisecond)}},
		[]step{{Sleep: p.pickDuration(0, 500*time.Millisecond)}})
}

// pickNodes returns one node, some racks, all nodes, or a zone with its metadata members.
func (p chaosPlanner) pickNodes() targets {
	racks := p.cluster.ListRacks()
	p.random.Shuffle(len(racks), func(a, b int) { racks[a], racks[b] = racks[b], racks[a] })
	choices := []targets{{pickOne(p.random, p.cluster.Nodes...).Name}, racks[:1], racks[:len(racks)/2+1], {local.TargetNodes}}
	if zones := p.cluster.ListZones(); len(zones) > 0 {
		choices = append(choices, targets{pickOne(p.random, zones...)})
	}
	return pickOne(p.random, choices...)
}

func (p chaosPlanner) pickProcesses() targets {
	return pickOne(p.random, p.pickNodes(), p.pickNodes(), targets{pickOne(p.random, p.cluster.Metas...).Name}, targets{local.TargetMetas},
		p.pickQuorumAndNodes())
}

// pickQuorumAndNodes returns what a large power event takes: a bare majority of the members, and nodes.
func (p chaosPlanner) pickQuorumAndNodes() targets {
	affected := slices.Clone(p.pickNodes())
	for _, index := range p.random.Perm(len(p.cluster.Metas))[:p.cluster.GetQuorumSize()] {
		affected = append(affected, p.cluster.Metas[index].Name)
	}
	return affected
}

func (p chaosPlanner) planTransientFault(affected targets) chaosFault {
	restart, heal := []step{newStartStep(affected...)}, []step{{Heal: affected}}
	return pickOne(p.random,
		chaosFault{inject: []step{{Kill: affected}}, undo: restart},
		chaosFault{inject: []step{{PowerCut: &powerCutStep{Targets: affected}}}, undo: restart},
		chaosFault{inject: []step{{PowerCut: &powerCutStep{Targets: affected, Torn: true}}}, undo: restart},
		chaosFault{inject: []step{{Pause: affected}}, undo: []step{{Resume: affected}}},
		chaosFault{inject: []step{{Isolate: &isolateStep{Targets: affected, OneWay: p.random.IntN(2) == 0}}}, undo: heal},
		chaosFault{inject: []step{{Isolate: &isolateStep{Targets: p.pickProcesses(), From: affected, OneWay: true}}}, undo: heal},
		chaosFault{inject: []step{{DiskFail: affected}}, undo: append([]step{{Kill: affected}}, restart...)},
		chaosFault{
			inject: []step{{Limit: &limitStep{Targets: affected, DiskFree: new(config.ByteSize)}}},
			undo:   []step{{Limit: &limitStep{Targets: affected}}},
		},
	)
}

// planClockJump makes the wall clock of one process wrong by a day, which the expiries of the load are far below.
func (p chaosPlanner) planClockJump() chaosFault {
	process := targets{pickOne(p.random, pickOne(p.random, p.cluster.Nodes...).Name, pickOne(p.random, p.cluster.Metas...).Name)}
	jump := &shiftClockStep{Targets: process, Offset: pickOne(p.random, 24*time.Hour, -24*time.Hour)}
	return chaosFault{inject: []step{{ShiftClock: jump}}, undo: []step{{ShiftClock: &shiftClockStep{Targets: process}}}}
}

// planPartialReturn cuts the power of all nodes, and starts half of them for long enough that remote marks prove lone survivors.
func (p chaosPlanner) planPartialReturn() chaosFault {
	const duration = 4 * time.Second
	var returning []string
	for _, index := range p.random.Perm(len(p.cluster.Nodes))[:len(p.cluster.Nodes)/2] {
		returning = append(returning, p.cluster.Nodes[index].Name)
	}
	cut := step{PowerCut: &powerCutStep{Targets: targets{local.TargetNodes}, Torn: true}}
	return chaosFault{inject: []step{cut, newStartStep(returning...)}, minDuration: duration}
}

// planPartialFault leaves a node that sends heartbeats, but fails or delays its work until it is declared impaired.
func (p chaosPlanner) planPartialFault(node targets) chaosFault {
	const cutDuration, slownessDuration = 2 * time.Second, 6 * time.Second
	others, lease := targets{local.TargetNodes}, p.cluster.Settings.Lease
	newCut := func(cut isolateStep) chaosFault {
		return chaosFault{inject: []step{{Isolate: &cut}}, undo: []step{{Heal: node}}, minDuration: lease + cutDuration}
	}
	newLimit := func(limit limitStep) chaosFault {
		return chaosFault{inject: []step{{Limit: &limit}}, undo: []step{{Limit: &limitStep{Targets: node}}}, minDuration: slownessDuration}
	}
	return pickOne(p.random,
		newCut(isolateStep{Targets: node, From: others}),
		newCut(isolateStep{Targets: node, From: others, OneWay: true}),
		newCut(isolateStep{Targets: others, From: node, OneWay: true}),
		newLimit(limitStep{Targets: node, DiskLatency: new(p.pickDuration(100*time.Millisecond, 500*time.Millisecond))}),
		newLimit(limitStep{Targets: node, Bandwidth: new(config.ByteSize(200_000))}),
		chaosFault{inject: slices.Repeat([]step{{Pause: node}, {Sleep: 2 * lease}, {Resume: node}, {Sleep: lease}}, 3)},
	)
}

// planDataLoss includes a lying disk only for a node: the fsync of a metadata member is trusted.
func (p chaosPlanner) planDataLoss(name string, isNode bool) chaosFault {
	damaged := targets{name}
	kill, restart := step{Kill: damaged}, []step{newStartStep(name)}
	corrupt := step{Corrupt: &corruptStep{
		Targets: damaged, Sectors: 1 + p.random.IntN(8), Mode: pickOne(p.random, fault.Modes...), Files: pickOne(p.random, "all", "log"),
	}}
	scrub := []step{{Scrub: &scrubStep{}}}
	choices := []chaosFault{
		{inject: []step{kill, {Wipe: damaged}}, undo: restart},
		{inject: []step{kill, corrupt}, undo: restart, verify: scrub},
		{
			prepare: []step{kill, {SaveImage: damaged}, newStartStep(name), {Wait: waitHealthy}},
			inject:  []step{kill, {RestoreImage: damaged}}, undo: restart,
		},
	}
	if isNode {
		lie := &powerCutStep{Targets: damaged, Torn: p.random.IntN(2) == 0, LoseSynced: p.pickDuration(0, time.Second)}
		choices = append(choices, chaosFault{inject: []step{{PowerCut: lie}}, undo: restart},
			chaosFault{inject: []step{corrupt}, verify: scrub})
	}
	return pickOne(p.random, choices...)
}
