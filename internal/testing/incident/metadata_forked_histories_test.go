package incident

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// forkedHistories end with silently restored members, which have served the suspects (U1). The peers are off, and have confirmed
// revisions of the lost branch.
var forkedHistories = map[string]faultHistory{
	"former members reopened": {quickReplacement, func(s *scenario) diskGroups {
		s.replaceMembers(s.c)
		length := s.backUpAndKill(s.a)
		s.replaceMembers(s.a, s.b)
		s.writeKeys(3)
		peers := s.getWriteSet()
		s.forkMetadata(length, s.a, s.c)
		s.waitForWriteSet(s.a, s.c)
		return diskGroups{suspects: []*sim.Node{s.a, s.c}, peers: peers}
	}},
	"stale lone reader":       {sim.Options{}, (*scenario).sealStaleCopy},
	"writes on both branches": {quickReplacement, (*scenario).writeOnTwoBranches},
	"common seal pruned": {quickReplacement, func(s *scenario) diskGroups {
		groups := s.writeOnTwoBranches()
		for range 4 {
			s.killNodes(s.a, s.b)
			s.writeWithTwoMembers()
		}
		s.runTask(wire.TaskCheckpoint)
		return groups
	}},
	"images registered": {overlappingPartitions, (*scenario).registerImagesOnSecondBranch},
	"only the lost branch upgraded": {overlappingPartitionsOfVersion3, func(s *scenario) diskGroups {
		return s.registerImagesAfter(func() {
			s.migrateMetadata()
			s.putKey(s.newKey(1))
		})
	}},
	"only the restored branch upgraded": {overlappingPartitionsOfVersion3, func(s *scenario) diskGroups {
		groups := s.registerImagesOnSecondBranch()
		s.migrateMetadata()
		return groups
	}},
	"neither branch upgraded": {overlappingPartitionsOfVersion3, (*scenario).registerImagesOnSecondBranch},
	"images restarted often": {overlappingPartitions, func(s *scenario) diskGroups {
		groups := s.registerImagesOnSecondBranch()
		s.repeatLoggedRuns(model.MaxEarlierRunCount+4, groups.suspects...)
		return groups
	}},
	"images refilled from a stale copy":      {overlappingPartitions, func(s *scenario) diskGroups { return s.refillFromStaleCopy(earlierRunImage) }},
	"short logs refilled from a stale copy":  {overlappingPartitions, func(s *scenario) diskGroups { return s.refillFromStaleCopy(currentRunImage) }},
	"empty disks refilled from a stale copy": {overlappingPartitions, func(s *scenario) diskGroups { return s.refillFromStaleCopy(emptyDisk) }},
	"decrees reused": {overlappingPartitions, func(s *scenario) diskGroups {
		groups := s.refillFromStaleCopy(emptyDisk)
		for range 4 {
			s.putKey(s.newKey(1))
		}
		groups.hasReusedDecrees = true
		return groups
	}},
	"decrees of the common ballot reused": {quickReplacement, func(s *scenario) diskGroups {
		suspects := s.listNodesExcept(s.a, s.b)
		length := s.backUpAndKill(suspects...)
		s.writeWithTwoMembers()
		s.forkMetadata(length, suspects...)
		s.waitUntil("a and b are replaced", func() bool { return !s.GetRecord(0).Sealed && !slices.Contains(s.getWriteSet(), s.a) })
		s.Run(quietPeriod)
		s.writeKeys(5)
		return diskGroups{suspects: suspects, peers: []*sim.Node{s.a, s.b}, hasReusedDecrees: true}
	}},
	"removed nodes took over": {sim.Options{Nodes: 6}, func(s *scenario) diskGroups {
		spares, length := s.listNodesExcept(s.a, s.b, s.c), s.backUpMetadata(restoreVariant{})
		images := snapshotDisks(spares...)
		s.decommissionSpares()
		groups := s.restoreImages(spares, images, s.a, s.b, s.c)
		s.forkMetadata(length, spares...)
		s.Run(2 * s.Config.Settings.Lease)
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		groups.peers = s.Nodes[s.a.ID : s.a.ID+1]
		groups.suspects = append(spares, s.b) // The lost branch has a proof without the spares.
		return groups
	}},
}

// getTermVariant gives the restored branch higher terms than the lost one on even seeds, and lower or equal ones on odd seeds.
func (s *scenario) getTermVariant() restoreVariant {
	return []restoreVariant{{restoredElectionCount: 2}, {lostElectionCount: 4}, {restoredElectionCount: 2}, {lostElectionCount: 1}}[s.seed%4]
}

// forkMetadata cuts all power, silently restores the members to length entries, and starts nodes, which must not contradict them.
func (s *scenario) forkMetadata(length int, nodes ...*sim.Node) {
	s.LeaveFaultModel()
	s.restoreMetadata(s.getTermVariant(), length, nodes...)
}

// backUpAndKill returns the log length of a backup of the members. nodes see no later entry.
func (s *scenario) backUpAndKill(nodes ...*sim.Node) int {
	s.Run(time.Second)
	s.DeposeLeader(0)
	s.killNodes(nodes...)
	defer s.electLeaders(max(1, s.getTermVariant().lostElectionCount))
	return s.GetLogLength()
}

// sealStaleCopy has a restored service make c its lone reader, which lacks the last writes.
func (s *scenario) sealStaleCopy() diskGroups {
	length := s.backUpAndKill(s.c)
	s.waitForWriteSet(s.a, s.b)
	s.writeKeys(1 + 2*int(s.seed%2)) // No disk knows a single write to be committed.
	s.cutPower(s.a, s.b)
	s.forkMetadata(length, s.c)
	s.waitForReader(s.c)
	s.repeatLoggedRuns(1, s.c) // Its next grant is later than every epoch of the lost branch.
	s.waitForReader(s.c)
	return groupDisks(s.c, s.a, s.b)
}

// writeOnTwoBranches acknowledges writes on c and a spare, and then, under a restored service, at the same decrees on a and b.
func (s *scenario) writeOnTwoBranches() diskGroups {
	length := s.backUpAndKill(s.a, s.b)
	s.waitUntil("a and b are replaced", func() bool { return !s.GetRecord(0).Sealed && !slices.Contains(s.getWriteSet(), s.a) })
	s.Run(quietPeriod)
	s.writeKeys(5)
	s.forkMetadata(length)
	s.writeWithTwoMembers()
	return diskGroups{suspects: []*sim.Node{s.a, s.b}, peers: s.listNodesExcept(s.a, s.b), hasReusedDecrees: true}
}

// registerImagesOnSecondBranch backs up the members and two nodes, writes to partition 1, and then runs all those backups.
func (s *scenario) registerImagesOnSecondBranch() diskGroups { return s.registerImagesAfter(func() {}) }

// registerImagesAfter is registerImagesOnSecondBranch, with continueLostBranch after the write.
func (s *scenario) registerImagesAfter(continueLostBranch func()) diskGroups {
	shared, exclusive := s.groupNodesByPartition()
	s.Run(time.Second)
	s.DeposeLeader(0)
	length := s.GetLogLength()
	images, _ := s.writeAfterImages(1, shared, exclusive[1])
	continueLostBranch()
	s.dropOnOddSeeds(shared)
	groups := s.restoreImages(shared, images, exclusive[0])
	s.forkMetadata(length, shared...)
	s.Run(3 * time.Second)
	return groups
}

// replacementDisk is a disk that starts a new generation.
type replacementDisk int

const (
	emptyDisk replacementDisk = iota
	earlierRunImage
	currentRunImage
)

// refillFromStaleCopy gives the only two nodes with a write of partition 1 other disks, which a restored service fills from the third copy.
func (s *scenario) refillFromStaleCopy(disk replacementDisk) diskGroups {
	shared, exclusive := s.groupNodesByPartition()
	s.stopNodes(shared...)
	images := snapshotDisks(shared...)
	s.startNodes(shared...)
	s.waitUntilHealthy()
	s.Run(time.Second)
	if disk == currentRunImage {
		images = snapshotDisks(shared...)
	}
	length := s.backUpAndKill(exclusive[1])
	s.Run(3 * time.Second)
	s.repeatLoggedRuns(1, exclusive[0])
	s.Run(time.Second)
	s.putKey(s.newKey(1))
	s.Run(time.Second)
	s.DeposeLeader(0)
	for index, node := range shared {
		if node.Restore(images[index]); disk == emptyDisk { // Without a reboot, a node detects its short log.
			node.Wipe()
		}
	}
	s.forkMetadata(length, shared[0], shared[1], exclusive[1])
	s.waitUntil("the new generations are members", func() bool {
		return !slices.ContainsFunc(shared, func(node *sim.Node) bool {
			return !slices.Contains(s.GetRecord(1).WriteSet, model.Member{Node: node.ID, Generation: 2})
		})
	})
	s.Run(time.Second)
	return diskGroups{suspects: shared, peers: exclusive[:1]}
}
