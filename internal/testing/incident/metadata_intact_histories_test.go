package incident

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// intactHistories leave every node on the disk of its registered run.
var intactHistories = map[string]faultHistory{
	"healthy cluster": {sim.Options{}, func(s *scenario) diskGroups { return groupDisks(s.c, s.a, s.b) }},
	"partition moved by an approval": {sim.Options{Nodes: 6}, func(s *scenario) diskGroups {
		successors, _ := s.relocatePartition()
		return diskGroups{suspects: successors, peers: successors[:1]}
	}},
	"partition moved to recommissioned nodes": {sim.Options{Nodes: 6}, func(s *scenario) diskGroups {
		s.recommissionNodes(s.decommissionSpares())
		successors, _ := s.relocatePartition()
		return diskGroups{suspects: successors, peers: successors[:1]}
	}},
	"dropped node restarted often": {quickReplacement, func(s *scenario) diskGroups {
		s.dropAfterImage(s.b)
		for range model.MaxEarlierRunCount + 4 {
			s.startNodes(s.b)
			s.Run(quietPeriod)
			s.cutPower(s.b)
		}
		return groupDisks(s.b, s.a)
	}},
	"dropped node restarted on a full disk":        {sim.Options{}, (*scenario).restartDroppedNodeOnFullDisk},
	"dropped node in a crash loop":                 {sim.Options{}, (*scenario).crashDroppedNodeRepeatedly},
	"runs without an assignment":                   {withoutRemoteMarks, (*scenario).registerRunsWithoutAssignments},
	"peers of a stale node restarted often":        {sim.Options{}, (*scenario).restartPeersOfStaleNode},
	"disk resumed after a substitute":              {sim.Options{}, (*scenario).resumeDiskAfterSubstitute},
	"stale node from before the upgrade":           {sim.Options{Version: sim.VersionWithoutLineage}, (*scenario).upgradeWithoutStaleNode},
	"replaced disk whose peer has trimmed its log": {sim.Options{}, (*scenario).replaceDiskAfterLogTrimming},
	"all peers of a stale node replaced": {sim.Options{}, func(s *scenario) diskGroups {
		s.replaceMembers(s.c)
		s.ElectLeader()
		s.Run(time.Second)
		s.replaceDisks([]*sim.Node{s.a, s.b}, nil)
		return groupDisks(s.a, s.c)
	}},
	"disk replaced beside a stale spare": {sim.Options{Nodes: 4}, func(s *scenario) diskGroups {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.DeposeLeader(0)
		s.stopNodes(spare)
		s.ElectLeader()
		s.Run(time.Second)
		s.replaceDisks([]*sim.Node{s.a}, nil)
		return groupDisks(s.a, spare)
	}},
	"image rejoined as a new generation": {sim.Options{}, func(s *scenario) diskGroups {
		s.stopNodes(s.a)
		images := snapshotDisks(s.a)
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.replaceMembers(s.c)
		s.repeatLoggedRuns(1, s.a)
		s.ElectLeader()
		s.replaceDisks([]*sim.Node{s.a}, images)
		return groupDisks(s.a, s.c)
	}},
	"short log rejoined as a new generation": {sim.Options{}, func(s *scenario) diskGroups {
		s.waitForIdleDisks()
		image := s.a.Disk.Snapshot()
		s.writeKey()
		s.Run(time.Second)
		s.a.Restore(image)
		s.startNodes(s.a)
		s.Run(5 * time.Second)
		s.replaceMembers(s.a)
		return groupDisks(s.a, s.b)
	}},
	"spares wiped": {sim.Options{Nodes: 5}, func(s *scenario) diskGroups {
		spares := s.listNodesExcept(s.a, s.b, s.c)
		for _, node := range spares {
			node.Wipe()
		}
		s.startNodes(spares...)
		s.Run(time.Second)
		return groupDisks(s.a, spares...)
	}},
	"lone reader of later terms": {sim.Options{Nodes: 4}, func(s *scenario) diskGroups {
		s.DeposeLeader(0)
		s.killNodes(s.Nodes...)
		s.electLeaders(4)
		s.startNodes(s.c)
		s.waitForReader(s.c)
		return groupDisks(s.c, s.a, s.b)
	}},
}

func (s *scenario) restartDroppedNodeOnFullDisk() diskGroups {
	s.replaceMembers(s.b)
	freeDisk := s.keepDiskFull(s.b)
	s.startNodes(s.b)
	s.killNodes(s.c)
	s.Run(quietPeriod)
	s.startNodes(s.c)
	s.waitForWriteSet(s.a, s.c)
	for range 4 {
		s.killNodes(s.b)
		s.startNodes(s.b)
		s.Run(quietPeriod)
	}
	s.killNodes(s.b)
	freeDisk()
	return groupDisks(s.b, s.c)
}

// registerAndCutPower starts node, and cuts its power delay after the commit of its registration.
func (s *scenario) registerAndCutPower(node *sim.Node, delay time.Duration) {
	s.t.Helper()
	previous := s.GetState().GetNode(node.ID).Address.Run
	node.Start()
	s.waitUntil(getName(node)+" has registered", func() bool { return s.GetState().GetNode(node.ID).Address.Run != previous })
	s.Run(delay)
	s.cutPower(node)
}

// crashDroppedNodeRepeatedly ends more runs of b than an identity lists, each before it logs a revision.
func (s *scenario) crashDroppedNodeRepeatedly() diskGroups {
	s.replaceMembers(s.b)
	for range model.MaxEarlierRunCount + 4 {
		s.registerAndCutPower(s.b, 0)
	}
	s.stopNodes(s.a, s.c)
	for range 4 { // No node stores these registrations.
		s.registerAndCutPower(s.b, 0)
	}
	return groupDisks(s.b, s.a)
}

// registerRunsWithoutAssignments ends three registered runs of b before they get an assignment.
func (s *scenario) registerRunsWithoutAssignments() diskGroups {
	interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
	s.cutPower(s.b)
	for range 3 {
		s.registerAndCutPower(s.b, quietPeriod)
	}
	s.Run(observationPeriod)
	s.restoreNetwork()
	return groupDisks(s.b, s.a)
}

// restartPeersOfStaleNode leaves c with a record that names runs which a and b have forgotten.
func (s *scenario) restartPeersOfStaleNode() diskGroups {
	s.stopNodes(s.c)
	for range model.MaxEarlierRunCount + 4 {
		s.ElectLeader()
		s.Run(time.Second)
		s.repeatLoggedRuns(1, s.a, s.b)
	}
	s.waitForWriteSet(s.a, s.b)
	s.writeKey()
	return groupDisks(s.c, s.a, s.b)
}

// resumeDiskAfterSubstitute runs a on an empty disk until c stops, restarts that disk, and resumes the first disk under a later leader.
func (s *scenario) resumeDiskAfterSubstitute() diskGroups {
	nodes := []*sim.Node{s.a}
	s.repeatLoggedRuns(1, s.a)
	s.waitUntilHealthy()
	disks := s.replaceDisks(nodes, nil)
	s.replaceMembers(s.c)
	s.repeatLoggedRuns(1, s.a)
	s.ElectLeader()
	s.Run(time.Second)
	s.replaceDisks(nodes, disks)
	s.ElectLeader()
	s.repeatLoggedRuns(1, s.a)
	s.waitForWriteSet(s.a, s.b)
	s.writeKey()
	return groupDisks(s.a, s.c)
}

// upgradeWithoutStaleNode stops c, has a and b trim every revision of its leader from their logs, and finalizes the upgrade.
func (s *scenario) upgradeWithoutStaleNode() diskGroups {
	s.replaceMembers(s.c)
	s.ElectLeader()
	s.Run(time.Second)
	s.repeatLoggedRuns(1, s.a, s.b)
	for range 4 {
		s.writeTable(100)
	}
	s.repeatLoggedRuns(3, s.a, s.b)
	s.migrateMetadata()
	s.repeatLoggedRuns(1, s.a, s.b)
	return groupDisks(s.a, s.c)
}

// replaceDiskAfterLogTrimming replaces the disk of a, after the log of b has dropped the last entry that c has seen.
func (s *scenario) replaceDiskAfterLogTrimming() diskGroups {
	s.replaceMembers(s.c)
	s.ElectLeader()
	s.Run(time.Second)
	for range 2 {
		for range 4 {
			s.writeTable(100)
		}
		s.cutPower(s.b)
		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		s.Run(3 * time.Second)
	}
	s.replaceDisks([]*sim.Node{s.a}, nil)
	return groupDisks(s.a, s.c)
}
