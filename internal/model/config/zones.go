package config

import (
	"cmp"
	"fmt"
	"slices"
)

// ListZones returns the zones of the nodes, in the order of their first nodes.
func (c *Cluster) ListZones() (zones []string) {
	for _, node := range c.Nodes {
		if node.Zone != "" && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

// SetZone puts the rack or the metadata member with the given name into zone, and reports whether there is one.
func (c *Cluster) SetZone(name, zone string) (found bool) {
	for index, meta := range c.Metas {
		if meta.Name == name {
			c.Metas[index].Zone, found = zone, true
		}
	}
	for index, node := range c.Nodes {
		if node.Rack == name {
			c.Nodes[index].Zone, found = zone, true
		}
	}
	return found
}

// SpreadOverZones puts rack i and metadata member i into zone z(i mod zoneCount). A zoneCount of 0 changes nothing.
func (c *Cluster) SpreadOverZones(zoneCount int) error {
	racks := c.ListRacks()
	if zoneCount < 0 || zoneCount > len(racks) {
		return newFieldError("zones", "expected 1 to the rack count of %d, found %d", len(racks), zoneCount)
	} else if zoneCount == 0 {
		return nil
	}
	for index, rack := range racks {
		c.SetZone(rack, fmt.Sprintf("z%d", index%zoneCount))
	}
	for index := range c.Metas {
		c.Metas[index].Zone = fmt.Sprintf("z%d", index%zoneCount)
	}
	return nil
}

func checkOptionalName(field, name string) *fieldError {
	if name == "" {
		return nil
	}
	return checkName(field, name)
}

func (c *Cluster) findInvalidZone() *fieldError {
	zoneOfRack := make(map[string]string)
	checkZone := func(rack, zone string) *fieldError {
		if known, exists := zoneOfRack[rack]; exists && rack != "" && known != zone {
			return newFieldError("zone", "expected %q as for the other processes of rack %s, found %q", known, rack, zone)
		}
		zoneOfRack[rack] = zone
		return checkOptionalName("zone", zone)
	}
	for index, node := range c.Nodes {
		err := checkZone(node.Rack, node.Zone)
		if first := c.Nodes[0]; (node.Zone == "") != (first.Zone == "") {
			err = newFieldError("zone", "expected a zone for all nodes or for none, found %q for %s and %q for %s",
				first.Zone, first.Name, node.Zone, node.Name)
		}
		if err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("nodes")
		}
	}
	for index, meta := range c.Metas {
		if err := cmp.Or(checkOptionalName("rack", meta.Rack), checkZone(meta.Rack, meta.Zone)); err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("metas")
		}
	}
	return nil
}
