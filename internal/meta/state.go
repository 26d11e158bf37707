package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func encodeVersioned(value msgp.MarshalSizer) []byte {
	return proto.Append(append(make([]byte, 0, value.Msgsize()+1), formatVersion), value)
}

func decodeVersioned(data []byte, value msgp.Unmarshaler) error {
	if len(data) == 0 || data[0] < 1 || data[0] > formatVersion {
		return fmt.Errorf("stored %T does not have a format version from 1 to %d", value, formatVersion)
	}
	return proto.Decode(data[1:], value)
}

func (c *Command) isEmpty() bool {
	return c.Rollback == "" && c.Rebuild == nil && c.Policy == nil && c.Definition == nil && len(c.Addresses)+len(c.Recommissions) == 0 &&
		len(c.Registrations)+len(c.Decommissions)+len(c.Drains)+len(c.Changes)+len(c.Limits)+len(c.Progress) == 0
}

// clone returns a copy that later commands do not change.
func (s *State) clone() *State {
	clone := *s
	clone.Nodes, clone.Partitions = slices.Clone(s.Nodes), slices.Clone(s.Partitions)
	return &clone
}

// contains reports whether revision is an entry of this log, or precedes the last rebuild.
func (s *State) contains(revision proto.Revision) bool {
	count, _ := slices.BinarySearchFunc(s.Leaderships, revision.Index+1, func(first proto.Revision, index uint64) int {
		return cmp.Compare(first.Index, index)
	})
	return revision.Term <= s.TermOffset || s.precedesLeaderships(revision.Term) ||
		revision.Index <= s.Applied.Index && count > 0 && s.Leaderships[count-1].Stamp == revision.Stamp
}

// GetNode returns node's record, or the zero record when it has never registered.
func (s *State) GetNode(node proto.NodeID) *NodeRecord {
	if int(node) < len(s.Nodes) {
		return &s.Nodes[node]
	}
	return &NodeRecord{}
}

func (s *State) getOrCreateNode(node proto.NodeID) *NodeRecord {
	if missing := int(node) + 1 - len(s.Nodes); missing > 0 {
		s.Nodes = append(s.Nodes, make([]NodeRecord, missing)...)
	}
	return &s.Nodes[node]
}

// apply executes the command at revision.
func (s *State) apply(revision proto.Revision, command *Command) {
	if command.Rebuild != nil {
		*s = *command.Rebuild
	}
	revision.Term += s.TermOffset
	revision.Stamp = command.Stamp
	if len(s.Leaderships) == 0 || s.Applied.Stamp != revision.Stamp {
		s.Leaderships = append(s.Leaderships, revision)
		s.compactLeaderships()
	}
	s.Applied, s.Rollback = revision, cmp.Or(s.Rollback, command.Rollback)
	if command.Rebuild != nil {
		s.stampAll()
	}
	if command.Definition != nil {
		command.Definition.Revision, s.Definition = revision, command.Definition
	}
	for _, address := range command.Addresses {
		if node := s.getOrCreateNode(address.Node); node.Address.Name == "" {
			node.Address, node.Index = address, revision.Index
		}
	}
	for index := range command.Registrations {
		s.applyRegistration(&command.Registrations[index])
	}
	for _, node := range command.Decommissions {
		s.getOrCreateNode(node).Decommissioned = true
	}
	for _, node := range command.Recommissions {
		s.getOrCreateNode(node).Decommissioned = false
	}
	if command.Policy != nil {
		s.Policy = *command.Policy
	}
	for _, address := range command.Drains {
		s.getOrCreateNode(address.Node).DrainingRun = address.Run
	}
	for _, change := range command.Changes {
		s.applyChange(change)
	}
	for _, change := range command.Limits {
		partition := &s.Partitions[change.Partition]
		if partition.Record.Epoch == change.Epoch && change.Limit > partition.Record.DecreeLimit {
			record := *partition.Record
			record.DecreeLimit, record.Revision = change.Limit, revision
			partition.Record = &record
		}
	}
	for _, progress := range command.Progress {
		if partition := &s.Partitions[progress.Partition]; !partition.Record.Sealed && partition.Record.Ballot == progress.Ballot {
			partition.Committed = max(partition.Committed, progress.Committed)
		}
	}
}

// stampAll makes every node and record part of the entry being applied.
func (s *State) stampAll() {
	if s.Definition != nil {
		s.Definition.Revision = s.Applied
	}
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Address.Name != "" { // A node that is gone has no address.
			node.Index = s.Applied.Index
		}
	}
	for _, partition := range s.Partitions {
		partition.Record.Revision = s.Applied
	}
}

func (s *State) applyChange(change Change) {
	record := change.Record
	if record.Epoch == 1 && int(record.Partition) == len(s.Partitions) {
		s.Partitions = append(s.Partitions, Partition{})
	} else if s.Partitions[record.Partition].Record.Epoch+1 != record.Epoch {
		return
	}
	partition := &s.Partitions[record.Partition]
	if partition.Record != nil {
		for _, holder := range partition.Record.Copies {
			// A run that registered after the previous record has never held a role in the partition.
			node := s.GetNode(holder.Node)
			if holder.Role != proto.RoleRetired && record.FindCopy(holder.Node) == nil && node.Index <= partition.Record.Revision.Index {
				node.ExpelledRun = node.Address.Run
			}
		}
	}
	record.Revision, partition.Record = s.Applied, record
	if record.Sealed {
		partition.Committed = record.LastSeal().Position.Decree // An approval lowers it.
	}
	if change.Event != nil {
		partition.appendEvent(change.Event)
	}
	s.compactPartition(partition)
}
