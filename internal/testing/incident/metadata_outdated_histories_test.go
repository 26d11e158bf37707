package incident

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// outdatedHistories end with every node off, and the suspects on disks that lack registered runs or acknowledged writes.
var outdatedHistories = map[string]faultHistory{
	"images of two members": {sim.Options{}, func(s *scenario) diskGroups {
		suspects := []*sim.Node{s.a, s.b}
		s.DeposeLeader(0)
		s.stopNodes(suspects...)
		images := snapshotDisks(suspects...)
		s.ElectLeader()
		s.startNodes(suspects...)
		s.waitUntilHealthy()
		if s.seed%2 == 1 { // c ends with a sealed record.
			s.stopNodes(s.a, s.b)
			s.waitForReader(s.c)
		}
		s.stopNodes(s.c)
		s.writeWithTwoMembers()
		return s.restoreImages(suspects, images, s.c)
	}},
	"images that only another partition exposes": {overlappingPartitions, func(s *scenario) diskGroups {
		shared, exclusive := s.groupNodesByPartition()
		images, _ := s.writeAfterImages(1, shared, exclusive[1])
		s.dropOnOddSeeds(shared)
		return s.restoreImages(shared, images, exclusive[0])
	}},
	"images whose other peers were off": {connectedNodes, (*scenario).restoreImagesBesideStalePeers},
	"images of an earlier generation":   {overlappingPartitions, func(s *scenario) diskGroups { return s.restoreOtherGeneration(false) }},
	"images of a later generation":      {overlappingPartitions, func(s *scenario) diskGroups { return s.restoreOtherGeneration(true) }},
	"images from before a rebuild": {overlappingPartitions, func(s *scenario) diskGroups {
		_, exclusive := s.groupNodesByPartition()
		suspects := s.listNodesExcept(exclusive[0])
		s.DeposeLeader(0)
		s.stopNodes(s.Nodes...)
		images := snapshotDisks(suspects...)
		s.loseMetadata()
		s.requireProvenRebuild()
		s.waitUntilHealthy()
		s.putKey(s.newKey(1))
		s.dropOnOddSeeds(suspects)
		return s.restoreImages(suspects, images, exclusive[0])
	}},
	"images from before the upgrade": {overlappingPartitionsOfVersion3, func(s *scenario) diskGroups {
		shared, exclusive := s.groupNodesByPartition()
		images, _ := s.writeAfterImages(1, shared, exclusive[1])
		s.migrateMetadata()
		s.putKey(s.newKey(1))
		return s.restoreImages(shared, images, exclusive[0])
	}},
	"images of the current runs": {overlappingPartitions, func(s *scenario) diskGroups {
		shared, exclusive := s.groupNodesByPartition()
		s.Run(time.Second)
		images := snapshotDisks(shared...)
		s.stopNodes(exclusive[1])
		s.Run(3 * time.Second)
		s.writeKeys(3)
		s.putKey(s.newKey(1))
		s.dropOnOddSeeds(shared[:1])
		return s.restoreImages(shared, images, exclusive[0])
	}},
	"images from before a move by an approval": {sim.Options{Nodes: 7}, func(s *scenario) diskGroups {
		s.waitForIdleDisks()
		allImages := snapshotDisks(s.Nodes...)
		successors, _ := s.relocatePartition()
		var images []fault.Image
		for _, node := range successors {
			images = append(images, allImages[node.ID])
		}
		return s.restoreImages(successors, images, s.listNodesExcept(append(successors, s.a, s.b, s.c)...)...)
	}},
	"image of a dropped node": {quickReplacement, func(s *scenario) diskGroups {
		image := s.dropAfterImage(s.b)
		s.writeKey()
		return s.restoreImages([]*sim.Node{s.b}, []fault.Image{image}, s.a, s.c)
	}},
	"image without the raised decree limit": {sim.Options{}, func(s *scenario) diskGroups {
		s.writeKeys(2 * model.MinDecreeLead)
		suspects := []*sim.Node{s.b}
		images, _ := s.writeAfterImages(0, suspects, s.c)
		return s.restoreImages(suspects, images, s.a)
	}},
	"logs with bad sectors": {withoutRemoteMarks, func(s *scenario) diskGroups { return s.damageLogsSinceDrop(fault.ModeFlip) }},
}

// restoreImages cuts all power, and gives each of suspects its element of images.
func (s *scenario) restoreImages(suspects []*sim.Node, images []fault.Image, peers ...*sim.Node) diskGroups {
	s.Run(time.Second)
	s.DeposeLeader(0)
	s.cutPower(s.Nodes...)
	swapDisks(suspects, images)
	return diskGroups{suspects: suspects, peers: peers}
}

// dropOnOddSeeds varies whether the last records grant roles to nodes.
func (s *scenario) dropOnOddSeeds(nodes []*sim.Node) {
	if s.seed%2 == 1 {
		s.killInSequence(nodes)
	}
}

// restoreImagesBesideStalePeers restores a and b. Of the other three nodes, two have been off since the images were taken.
func (s *scenario) restoreImagesBesideStalePeers() diskGroups {
	suspects, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
	images, _ := s.writeAfterImages(0, suspects, s.c, others[1])
	return s.restoreImages(suspects, images, others[0])
}

// restoreOtherGeneration restores two nodes that have since acknowledged a write on other disks. With isLater, those disks had
// resumed an earlier generation than that of the images.
func (s *scenario) restoreOtherGeneration(isLater bool) diskGroups {
	shared, exclusive := s.groupNodesByPartition()
	var disks []fault.Image
	if isLater {
		disks = s.replaceDisks(shared, nil)
	}
	s.waitUntilHealthy()
	images, _ := s.writeAfterImages(1, shared, exclusive[1])
	s.replaceDisks(shared, disks)
	s.putKey(s.newKey(1))
	s.dropOnOddSeeds(shared)
	return s.restoreImages(shared, images, exclusive[0])
}

// damageLogsSinceDrop destroys all that a and b have logged since c was dropped, so every record that they still have names c.
func (s *scenario) damageLogsSinceDrop(mode string) diskGroups {
	s.Run(fileCheckPeriod)
	suspects := []*sim.Node{s.a, s.b}
	images := snapshotDisks(suspects...)
	s.dropReplica(s.c)
	s.writeKeys(8)
	s.waitForIdleDisks()
	s.killNodes(suspects...)
	for index, node := range suspects {
		for name, offsets := range s.listChangedLogSectors(node, images[index]) {
			for _, offset := range offsets {
				s.damageSector(node, fault.Sector{File: name, Offset: offset}, mode)
			}
		}
	}
	return diskGroups{suspects: suspects, peers: []*sim.Node{s.c}}
}
