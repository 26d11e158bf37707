package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A cluster that was cloned from its disks has the original's node addresses in its state, and the original accepts
// its connections. So a member hands out an address only if it was stored no earlier than one that is known to belong
// to this deployment: one in the member's cluster file, or that of a run which has sent it a heartbeat. A follower
// gets no heartbeat, so it also takes what its leader knows.

// addressState tells which stored addresses belong to this deployment.
type addressState struct {
	// firstOwnIndex is the lowest NodeRecord.Index that is known to, or 0.
	firstOwnIndex uint64
	// comparedIndex is the applied entry at the last comparison with the cluster file.
	comparedIndex uint64
}

func (a *addressState) noteOwnIndex(index uint64) {
	if a.firstOwnIndex == 0 || index < a.firstOwnIndex {
		a.firstOwnIndex = index
	}
}

func (a *addressState) isOwnIndex(index uint64) bool {
	return a.firstOwnIndex != 0 && index >= a.firstOwnIndex
}

// GetFirstOwnIndex returns the argument of a follower's HandleLeaderOwnIndex.
func (s *Service) GetFirstOwnIndex() uint64 { return s.addresses.firstOwnIndex }

// HandleLeaderOwnIndex takes the result of GetFirstOwnIndex on the member that this one follows.
func (s *Service) HandleLeaderOwnIndex(index uint64) {
	if index != 0 {
		s.addresses.noteOwnIndex(index)
	}
}

// WithholdsAddress reports whether the address of a node that is not decommissioned is not known to belong to this deployment.
func (s *Service) WithholdsAddress() bool {
	return slices.ContainsFunc(s.state.Nodes, func(stored metastate.NodeRecord) bool {
		return stored.Index != 0 && !stored.Decommissioned && !s.addresses.isOwnIndex(stored.Index)
	})
}

// compareAddresses notes the stored addresses that the cluster file has too.
func (s *Service) compareAddresses() {
	if s.addresses.comparedIndex == s.state.Applied.Index {
		return
	}
	s.addresses.comparedIndex = s.state.Applied.Index
	for node := range s.state.Nodes {
		if stored := &s.state.Nodes[node]; stored.Index != 0 && !s.addresses.isOwnIndex(stored.Index) {
			if listed, found := s.file.FindNode(stored.Address.Name); found && s.file.Nodes[listed].Address == stored.Address.Address {
				s.addresses.noteOwnIndex(stored.Index)
			}
		}
	}
}

// listOwnAddresses returns the addresses of this deployment for a receiver that has those through the entry at index.
// sentOwnIndex holds addressState.firstOwnIndex as of the previous call for that receiver.
func (s *Service) listOwnAddresses(index uint64, sentOwnIndex *uint64) []wire.NodeAddress {
	if s.compareAddresses(); *sentOwnIndex != s.addresses.firstOwnIndex {
		index, *sentOwnIndex = 0, s.addresses.firstOwnIndex
	}
	if index >= s.state.Applied.Index {
		return nil
	}
	return slices.DeleteFunc(s.state.ListAddresses(index), func(address wire.NodeAddress) bool {
		return !s.addresses.isOwnIndex(s.state.GetNode(address.Node).Index)
	})
}

// getOwnClientAddress returns the RESP address of node, or "" unless it belongs to this deployment.
func (s *Service) getOwnClientAddress(node model.NodeID) string {
	stored := s.state.GetNode(node)
	if s.compareAddresses(); !s.addresses.isOwnIndex(stored.Index) {
		return ""
	}
	return stored.Address.ClientAddress
}
