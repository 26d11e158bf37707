package drill

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/local"
)

// chaosFault is one fault of a round. Every process is started at the end of the round, after all undo steps.
type chaosFault struct {
	// prepare runs while the cluster is healthy, and leaves it healthy.
	prepare, inject, undo []step
	// verify runs once the cluster is healthy again.
	verify []step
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
		faults = append(faults, planner.planTransientFault(planner.pickNodes()))
		if random.IntN(4) == 0 && len(cluster.Metas) >= 3 {
			faults = append(faults, planner.planDataLoss(damagedMeta, false))
		}
		for range random.IntN(3) {
			faults = append(faults, planner.planTransientFault(planner.pickProcesses()))
		}
		steps = append(steps, planner.planRound(faults)...)
	}
	return steps
}

func (p chaosPlanner) planRound(faults []chaosFault) []step {
	var prepare, inject, undo, verify []step
	for _, current := range faults {
		prepare, verify = append(prepare, current.prepare...), append(verify, current.verify...)
		inject = slices.Concat(inject, current.inject, p.planDelay())
	}
	for _, index := range p.random.Perm(len(faults)) {
		undo = slices.Concat(undo, faults[index].undo, p.planDelay())
	}
	// Most faults outlast the lease, so that a paused or isolated primary returns after its replacement serves.
	hold := step{Sleep: p.pickDuration(p.cluster.Settings.Lease*3/4, p.cluster.Settings.Lease*7/4)}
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

// pickNodes returns one node, some racks or all nodes.
func (p chaosPlanner) pickNodes() targets {
	racks := p.cluster.ListRacks()
	p.random.Shuffle(len(racks), func(a, b int) { racks[a], racks[b] = racks[b], racks[a] })
	return pickOne(p.random, targets{pickOne(p.random, p.cluster.Nodes...).Name},
		racks[:1], racks[:len(racks)/2+1], targets{local.TargetNodes})
}

func (p chaosPlanner) pickProcesses() targets {
	return pickOne(p.random, p.pickNodes(), p.pickNodes(), targets{pickOne(p.random, p.cluster.Metas...).Name}, targets{local.TargetMetas})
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
