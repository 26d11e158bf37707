package config

import "fmt"

// SpreadOverHosts puts node i of AddLoopbackProcesses on host i mod hostCount. A hostCount of 0 names no hosts.
func (c *Cluster) SpreadOverHosts(hostCount int) error {
	if hostCount == 0 {
		return nil
	}
	if rackCount := len(c.ListRacks()); hostCount < 0 || hostCount > len(c.Nodes) || hostCount%rackCount != 0 {
		return newFieldError("hosts", "expected a multiple of the rack count of %d, up to the node count of %d, found %d", rackCount, len(c.Nodes), hostCount)
	}
	for index := range c.Nodes {
		c.Nodes[index].Host = fmt.Sprintf("h%d", index%hostCount)
	}
	return nil
}

// CountNodesOnHost returns the number of nodes on the machine of node, itself included.
func (c *Cluster) CountNodesOnHost(node Node) (count int) {
	for _, other := range c.Nodes {
		if other.Name == node.Name || other.Host == node.Host && node.Host != "" {
			count++
		}
	}
	return count
}

// findInvalidHost requires one rack for the nodes of a host, so that no partition has two copies on one machine.
func (c *Cluster) findInvalidHost() *fieldError {
	rackOfHost := make(map[string]string)
	for index, node := range c.Nodes {
		err := checkOptionalName("host", node.Host)
		if rack, exists := rackOfHost[node.Host]; exists && node.Host != "" && rack != node.Rack {
			err = newFieldError("rack", "expected %q as for the other nodes of host %s, found %q", rack, node.Host, node.Rack)
		}
		if err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("nodes")
		}
		rackOfHost[node.Host] = node.Rack
	}
	for index, meta := range c.Metas {
		if err := checkOptionalName("host", meta.Host); err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("metas")
		}
	}
	return nil
}
