package config

import "fmt"

// Default sizes of a generated cluster.
const (
	DefaultRackCount = 3
	DefaultMetaCount = 3
)

// AddLoopbackProcesses adds members m0.. and nodes n0.. on 127.0.0.1, with node i in rack i mod rackCount.
// allocatePorts returns count distinct ports.
func (c *Cluster) AddLoopbackProcesses(metaCount, nodeCount, rackCount int, allocatePorts func(count int) ([]int, error)) error {
	if err := checkProcessCounts(metaCount, nodeCount); err != nil {
		return err
	}
	if rackCount < 1 || rackCount > nodeCount {
		return fmt.Errorf("racks: expected 1 to the node count of %d, found %d", nodeCount, rackCount)
	}
	ports, err := allocatePorts(2 * (metaCount + nodeCount))
	if err != nil {
		return err
	}
	takeAddress := func() string {
		address := fmt.Sprintf("127.0.0.1:%d", ports[0])
		ports = ports[1:]
		return address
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
	return nil
}
