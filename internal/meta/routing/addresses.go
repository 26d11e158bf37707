package routing

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (p *Publisher) NoteOwnIndex(index uint64) {
	if p.firstOwnIndex == 0 || index < p.firstOwnIndex {
		p.firstOwnIndex = index
	}
}

func (p *Publisher) isOwnIndex(index uint64) bool {
	return p.firstOwnIndex != 0 && index >= p.firstOwnIndex
}

// GetFirstOwnIndex returns the argument of a follower's HandleLeaderOwnIndex.
func (p *Publisher) GetFirstOwnIndex() uint64 { return p.firstOwnIndex }

// HandleLeaderOwnIndex takes the result of GetFirstOwnIndex on the member that this one follows.
func (p *Publisher) HandleLeaderOwnIndex(index uint64) {
	if index != 0 {
		p.NoteOwnIndex(index)
	}
}

// WithholdsAddress reports whether the address of a node that is not decommissioned is not known to belong to this deployment.
func (p *Publisher) WithholdsAddress() bool {
	return slices.ContainsFunc(p.member.State.Nodes, func(stored metastate.NodeRecord) bool {
		return stored.Index != 0 && !stored.Decommissioned && !p.isOwnIndex(stored.Index)
	})
}

// compareAddresses notes the stored addresses that the cluster file has too.
func (p *Publisher) compareAddresses() {
	if p.comparedIndex == p.member.State.Applied.Index {
		return
	}
	p.comparedIndex, p.lastAddressIndex = p.member.State.Applied.Index, 0
	for node := range p.member.State.Nodes {
		stored := &p.member.State.Nodes[node]
		if p.lastAddressIndex = max(p.lastAddressIndex, stored.Index); stored.Index != 0 && !p.isOwnIndex(stored.Index) {
			if listed, found := p.member.File.FindNode(stored.Address.Name); found && p.member.File.Nodes[listed].Address == stored.Address.Address {
				p.NoteOwnIndex(stored.Index)
			}
		}
	}
}

// ListOwnAddresses returns the addresses of this deployment for a receiver that has those through the entry at index.
// sentOwnIndex holds Publisher.firstOwnIndex as of the previous call for that receiver. The caller must not change the result.
func (p *Publisher) ListOwnAddresses(index uint64, sentOwnIndex *uint64) []wire.NodeAddress {
	if p.compareAddresses(); *sentOwnIndex != p.firstOwnIndex {
		index, *sentOwnIndex = 0, p.firstOwnIndex
	}
	if index >= min(p.lastAddressIndex, p.member.State.Applied.Index) {
		return nil
	}
	// After an election or a registration, every node and every router needs the same list.
	if query := (addressQuery{p.member.State, index, p.member.State.Applied.Index, p.firstOwnIndex}); query != p.lastQuery {
		p.lastQuery, p.lastAddresses = query, slices.DeleteFunc(p.member.State.ListAddresses(index), func(address wire.NodeAddress) bool {
			return !p.isOwnIndex(p.member.State.GetNode(address.Node).Index)
		})
	}
	return p.lastAddresses
}

// addressQuery is all that determines a result of ListOwnAddresses.
type addressQuery struct {
	state                              *metastate.State
	index, appliedIndex, firstOwnIndex uint64
}

// GetOwnClientAddress returns the RESP address of node, or "" unless it belongs to this deployment.
func (p *Publisher) GetOwnClientAddress(node model.NodeID) string {
	stored := p.member.State.GetNode(node)
	if p.compareAddresses(); !p.isOwnIndex(stored.Index) {
		return ""
	}
	return stored.Address.ClientAddress
}
