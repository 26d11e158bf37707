package clustertime

import (
	"maps"
	"net/netip"
	"slices"
	"strings"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// listClockVotes returns the median wall clock of the live nodes of each rack, or of each machine in a cluster of one rack.
// If those are not decisive, the members vote too. If all members are on one machine, its clock joins the only possible vote,
// unless a node of that vote is on the same machine.
func (k *Keeper) listClockVotes(own Offset) (votes []Offset) {
	groups, liveGroups := make(map[string][]Offset), make(map[string]bool)
	var addresses []string
	for _, session := range k.nodes.ListSessions() {
		if !session.MayBeAlive() {
			continue
		}
		address := &k.State.GetNode(session.GetNode()).Address
		group := address.Rack
		if !k.hasOtherRack(group) {
			group = getMachine(address.Address)
		}
		liveGroups[group] = true
		if offset, isKnown := k.offsets[session.GetNode()]; isKnown && session.IsLive() {
			groups[group], addresses = append(groups[group], offset), append(addresses, address.Address)
		}
	}
	votes = ListVotes(slices.Collect(maps.Values(groups)))
	k.outvoted = nil
	k.needsMemberClocks = !IsDecisive(votes) && k.hasMembersOnTwoMachines()
	if isOnlyRack := len(votes) == 1 && len(liveGroups) == 1; k.needsMemberClocks {
		votes = k.addMemberVotes(votes, isOnlyRack)
	} else if isOnlyRack && !slices.ContainsFunc(addresses, k.isOnMemberMachine) {
		votes = append(votes, own)
	}
	return votes
}

func (k *Keeper) hasOtherRack(rack string) bool {
	return slices.ContainsFunc(k.State.Nodes, func(node metastate.NodeRecord) bool {
		return node.Address.Name != "" && !node.Decommissioned && node.Address.Rack != rack
	})
}

func (k *Keeper) isOnMemberMachine(address string) bool {
	return slices.ContainsFunc(k.File.Metas, func(member config.Meta) bool { return getMachine(member.Address) == getMachine(address) })
}

// getMachine returns the host of address. Each process of a local cluster stands for a machine of its own.
func getMachine(address string) string {
	separator := strings.LastIndexByte(address, ':')
	if parsed, _ := netip.ParseAddrPort(address); separator < 0 || parsed.Addr().IsLoopback() {
		return address
	}
	return address[:separator]
}
