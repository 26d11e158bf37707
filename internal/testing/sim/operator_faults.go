package sim

import (
	"fmt"
	"maps"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// StartCopy starts a second process of node on a copy of its disk, on another machine that only the metadata
// service hears from.
func (c *Cluster) StartCopy(node *Node) *Node { return c.startCopy(node, memoryMark{}) }

// StartCopyWithMemory is StartCopy for a copy that includes the machine's shared memory.
func (c *Cluster) StartCopyWithMemory(node *Node) *Node {
	return c.startCopy(node, memoryMark{maps.Clone(node.mark.values)})
}

func (c *Cluster) startCopy(node *Node, mark memoryMark) *Node {
	c.countFault("copied disk", node.Address())
	duplicate := &Node{ID: node.ID, Disk: fault.NewDisk(c.Now), TrustFsync: node.TrustFsync, cluster: c, mark: mark}
	duplicate.Disk.Restore(node.Disk.Snapshot())
	duplicate.Start()
	return duplicate
}

// Unmount kills the process and leaves it an empty data directory. The result is the intact disk.
func (n *Node) Unmount() fault.Image {
	n.Kill()
	image := n.Disk.Snapshot()
	n.Wipe()
	return image
}

// startOnEmptyDisk starts node on an empty mount point, and later on its own disk again.
func (s *schedule) startOnEmptyDisk(node *Node) {
	s.machines[node.ID].hasReplacedDisk = true
	image := node.Unmount()
	s.countFault("empty mount point", node.Address())
	node.Start()
	s.runDuringFaults(s.drawPause(), func() {
		node.Restore(image)
		s.restartLater(node)
	})
}

// changeSettings shortens or lengthens the lease and the isolation timeout.
func (s *schedule) changeSettings(*Node) {
	lease := s.drawDuration(400*time.Millisecond, 3*time.Second)
	assignments := []string{fmt.Sprint("lease=", lease), fmt.Sprint("isolation_timeout=", s.drawDuration(lease, 6*time.Second))}
	s.countFault("settings change", assignments)
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Settings, error)) {
		leader.SetSettings(assignments, done)
	}, func(api.Settings, error) {})
}

// recommissionNode decommissions node by mistake, and undoes that.
func (s *schedule) recommissionNode(node *Node) {
	s.decommissionNode(node)
	s.runDuringFaults(s.drawPause(), func() {
		s.countFault("recommission", node.Address())
		StartCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.Recommission([]string{node.Address().String()}, func(err error) { done(struct{}{}, err) })
		}, func(struct{}, error) {})
	})
}

func (s *schedule) finalizeUpgrade() {
	s.countFault("upgrade finalize", "")
	StartCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade, func(api.Upgrade, error) {})
}
