package config

import "fmt"

// Default sizes of a generated cluster.
const (
	DefaultRackCount = 3
	DefaultMetaCount = 3
)

// The numbers of listeners of a metadata member and of a node.
const (
	PortsPerMeta = 2
	PortsPerNode = 3
)

// CheckCounts returns an error if the counts are outside the limits of a cluster.
func CheckCounts(metaCount, nodeCount, rackCount int) error {
	if err := CheckFounderCount(metaCount); err != nil {
		return err
	} else if err := checkNodeCount(nodeCount); err != nil {
		return err
	}
	if rackCount < 1 || rackCount > nodeCount {
		return newFieldError("racks", "expected 1 to the node count of %d, found %d", nodeCount, rackCount)
	}
	return nil
}

// AddLoopbackProcesses adds members m0.. and nodes n0.. on 127.0.0.1, with node i in rack i mod rackCount.
// The counts must pass CheckCounts. getPort returns the port of the listener with the given index.
func (c *Cluster) AddLoopbackProcesses(metaCount, nodeCount, rackCount int, getPort func(index int) int) {
	listenerCount := 0
	takeAddress := func() string {
		listenerCount++
		return fmt.Sprintf("127.0.0.1:%d", getPort(listenerCount-1))
	}
	for index := range metaCount {
		c.Metas = append(c.Metas, Meta{Name: fmt.Sprintf("m%d", index), Address: takeAddress(), AdminAddress: takeAddress()})
	}
	for index := range nodeCount {
		c.Nodes = append(c.Nodes, Node{
			Name:          fmt.Sprintf("n%d", index),
			Rack:          fmt.Sprintf("r%d", index%rackCount),
			Address:       takeAddress(),
			ClientAddress: takeAddress(),
		})
	}
	for index := range nodeCount {
		c.Nodes[len(c.Nodes)-nodeCount+index].ClusterClientPort = uint16(getPort(listenerCount + index))
	}
}
