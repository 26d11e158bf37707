package incident

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

var (
	// overlappingPartitions has two nodes that hold both partitions.
	overlappingPartitions           = sim.Options{Nodes: 4, Partitions: 2}
	overlappingPartitionsOfVersion3 = sim.Options{Nodes: 4, Partitions: 2, Version: sim.VersionWithoutLineage}
	// connectedNodes gives every two nodes a common partition.
	connectedNodes = sim.Options{Nodes: 5, Partitions: 20}
	// quickReplacement replaces the copies of a partition with one live member after a second.
	quickReplacement = sim.Options{Nodes: 5, Configure: func(settings *config.Settings) { settings.ReplaceLoneAfter = time.Second }}
)

func snapshotDisks(nodes ...*sim.Node) (images []fault.Image) {
	for _, node := range nodes {
		images = append(images, node.Disk.Snapshot())
	}
	return images
}

// swapDisks gives each of nodes its element of images, and returns the disks that they had.
func swapDisks(nodes []*sim.Node, images []fault.Image) (previous []fault.Image) {
	for index, node := range nodes {
		previous = append(previous, node.Unmount())
		node.Restore(images[index])
	}
	return previous
}

// groupNodesByPartition returns the two nodes of overlappingPartitions that hold both partitions, and the third node of each.
func (s *scenario) groupNodesByPartition() (shared []*sim.Node, exclusive [2]*sim.Node) {
	s.t.Helper()
	for _, node := range s.Nodes {
		switch {
		case s.GetRecord(1).FindCopy(node.ID) == nil:
			exclusive[0] = node
		case s.GetRecord(0).FindCopy(node.ID) == nil:
			exclusive[1] = node
		default:
			shared = append(shared, node)
		}
	}
	require.Len(s.t, shared, 2)
	return shared, exclusive
}

// writeAfterImages takes cold images of nodes, restarts every node except stale, and writes to partition.
func (s *scenario) writeAfterImages(partition model.PartitionID, nodes []*sim.Node, stale ...*sim.Node) (images []fault.Image, write *sim.Call) {
	s.t.Helper()
	s.DeposeLeader(0)
	s.stopNodes(s.Nodes...)
	images = snapshotDisks(nodes...)
	s.ElectLeader()
	s.startNodes(s.listNodesExcept(stale...)...)
	s.waitUntil("the partition is open on two members", func() bool {
		return !s.GetRecord(partition).Sealed && len(s.GetRecord(partition).WriteSet) == 2
	})
	s.Run(quietPeriod)
	write = s.putKey(s.newKey(partition))
	s.Run(time.Second)
	return images, write
}

// replaceMembers stops each of nodes in turn, and waits until the partition is open without it.
func (s *scenario) replaceMembers(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.stopNodes(node)
		s.waitUntil(getName(node)+" is replaced", func() bool { return !s.GetRecord(0).Sealed && !slices.Contains(s.getWriteSet(), node) })
		s.Run(quietPeriod)
	}
}

// replaceDisks restarts each of nodes in turn on its element of disks, or on an empty disk if disks is nil. It returns their previous disks.
func (s *scenario) replaceDisks(nodes []*sim.Node, disks []fault.Image) (previous []fault.Image) {
	s.t.Helper()
	for index, node := range nodes {
		s.stopNodes(node)
		if previous = append(previous, node.Unmount()); disks != nil {
			node.Restore(disks[index])
		}
		s.startNodes(node)
		s.Run(5 * time.Second)
		require.Contains(s.t, s.getWriteSet(), node)
	}
	return previous
}

// dropAfterImage returns a cold image of node, whose next run has been a member and has been dropped.
func (s *scenario) dropAfterImage(node *sim.Node) fault.Image {
	s.t.Helper()
	s.stopNodes(node)
	image := node.Disk.Snapshot()
	s.startNodes(node)
	s.waitUntilHealthy()
	s.replaceMembers(node)
	return image
}

// repeatLoggedRuns restarts nodes count times. Each run logs a revision.
func (s *scenario) repeatLoggedRuns(count int, nodes ...*sim.Node) {
	s.t.Helper()
	for range count {
		s.stopNodes(nodes...)
		s.startNodes(nodes...)
		s.Run(quietPeriod)
	}
}

// killInSequence kills each of nodes, and lets the records end its grants.
func (s *scenario) killInSequence(nodes []*sim.Node) {
	s.Run(time.Second)
	for _, node := range nodes {
		s.killNodes(node)
		s.Run(3 * time.Second)
	}
}

// relocatePartition restarts the partition empty on three other nodes, and returns them and a write that they hold.
func (s *scenario) relocatePartition() ([]*sim.Node, *sim.Call) {
	s.t.Helper()
	s.approveEmptyRestart()
	s.waitUntilHealthy()
	return s.getWriteSet(), s.writeKey()
}

// decommissionSpares decommissions and returns the nodes without a copy.
func (s *scenario) decommissionSpares() []*sim.Node {
	spares := s.listNodesExcept(s.a, s.b, s.c)
	for _, node := range spares {
		s.decommissionNode(node)
	}
	s.Run(5 * time.Second)
	return spares
}

func (s *scenario) recommissionNodes(nodes []*sim.Node) {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Recommission(getNames(nodes...), func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
	s.Run(5 * time.Second)
}

// migrateMetadata replaces the leader by one that migrates a state of sim.VersionWithoutLineage.
func (s *scenario) migrateMetadata() {
	s.t.Helper()
	s.SetMigration(true)
	s.DeposeLeader(0)
	s.ElectLeader()
	s.waitUntil("the state has a lineage", func() bool { return !s.GetState().Lineage.IsEmpty() })
	s.SetMigration(false)
	s.Run(time.Second)
}
