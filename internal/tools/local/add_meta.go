package local

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// AddMeta gives the named metadata member free ports in the cluster file, and starts it. The member must be new or stopped.
// It is not safe for concurrent use with other methods of c.
func (c *Cluster) AddMeta(name, zone string, isStandby bool) error {
	if err := config.ValidateName(name); err != nil {
		return err
	}
	if err := c.applyToTargets(nil, func([]string) error { return c.saveMeta(config.Meta{Name: name, Zone: zone, Standby: isStandby}) }); err != nil {
		return err
	}
	return c.Start(name)
}

func (c *Cluster) saveMeta(member config.Meta) error {
	if running, err := c.findProcess(member.Name); err != nil {
		return err
	} else if running != nil {
		return fmt.Errorf("%s is running; stop it to give it new ports, or choose another name", member.Name)
	}
	registry, err := openPortRegistry()
	if err != nil {
		return err
	}
	defer registry.Close()
	ports, err := registry.allocatePorts(config.PortsPerMeta)
	if err != nil {
		return err
	}
	member.Address, member.AdminAddress = fmt.Sprintf("127.0.0.1:%d", ports[0]), fmt.Sprintf("127.0.0.1:%d", ports[1])
	changed, err := config.Load(c.GetClusterFile())
	if err != nil {
		return err
	}
	index, exists := changed.FindMeta(member.Name)
	if exists {
		previous := changed.Metas[index]
		member.Zone, member.Rack, member.Host = cmp.Or(member.Zone, previous.Zone), previous.Rack, previous.Host
		changed.Metas[index] = member
	} else {
		changed.Metas = append(slices.Clip(changed.Metas), member)
	}
	if err := changed.Validate(); err != nil {
		return err
	}
	if changed.Credentials != "" {
		if err := credentials.Renew(changed, credentials.DefaultValidity, credentials.Identity{Role: credentials.RoleMeta, Name: member.Name}); err != nil {
			return err
		}
	}
	if err := changed.Save(c.GetClusterFile()); err != nil {
		return err
	}
	c.Config = changed
	return registry.addCluster(changed, c.GetClusterFile())
}
