// Package state is the replicated state of the metadata service, the Raft commands that change it, and their stored
// formats. Every member that applies the same commands gets the same state.
package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// EncodeVersioned returns the stored form of a Command or a State.
func EncodeVersioned(value msgp.MarshalSizer) []byte {
	return model.Append(append(make([]byte, 0, value.Msgsize()+1), FormatVersion), value)
}

// DecodeVersioned decodes the result of EncodeVersioned into value.
func DecodeVersioned(data []byte, value msgp.Unmarshaler) error {
	if len(data) == 0 || data[0] < 1 || data[0] > FormatVersion {
		return fmt.Errorf("stored %T does not have a format version from 1 to %d", value, FormatVersion)
	}
	return model.Decode(data[1:], value)
}

// IsEmpty reports whether the command has nothing to store.
func (c *Command) IsEmpty() bool {
	return c.Rollback == "" && c.Rebuild == nil && c.Start == nil && c.Policy == nil && c.Roster == nil && c.Definition == nil && len(c.Addresses)+len(c.Recommissions)+len(c.Zones) == 0 &&
		len(c.Registrations)+len(c.Decommissions)+len(c.Drains)+len(c.Changes)+len(c.Limits)+len(c.Progress)+len(c.Holders) == 0 &&
		len(c.Donations)+len(c.Silences) == 0 && c.Time == 0 && c.TrustedTime == nil && c.Disputes == nil
}

// Clone returns a copy that later commands do not change.
func (s *State) Clone() *State {
	clone := *s
	clone.Nodes, clone.Partitions = slices.Clone(s.Nodes), slices.Clone(s.Partitions)
	return &clone
}

// GetRebuildEntry returns the Raft term and index of the last rebuild, or zeros.
func (s *State) GetRebuildEntry() (term, index uint64) {
	if s.TermOffset == 0 || len(s.Leaderships) >= maxLeadershipCount || s.Leaderships[0].Term <= s.TermOffset {
		return 0, 0 // A restore from an archive raises the offset too, but keeps the earlier leaderships.
	}
	return s.Leaderships[0].Term - s.TermOffset, s.Leaderships[0].Index
}

// GetNode returns node's record, or the zero record when it has never registered.
func (s *State) GetNode(node model.NodeID) *NodeRecord {
	if int(node) < len(s.Nodes) {
		return &s.Nodes[node]
	}
	return &NodeRecord{}
}

// GetOrCreateNode returns node's record, and extends Nodes to hold it.
func (s *State) GetOrCreateNode(node model.NodeID) *NodeRecord {
	if missing := int(node) + 1 - len(s.Nodes); missing > 0 {
		s.Nodes = append(s.Nodes, make([]NodeRecord, missing)...)
	}
	return &s.Nodes[node]
}

// Apply executes the command at revision.
func (s *State) Apply(revision model.Revision, command *Command) {
	s.applyCommand(revision, command, s.applyChanges)
}

func (s *State) applyCommand(revision model.Revision, command *Command, applyChanges func([]Change)) {
	if command.Rebuild != nil {
		*s = *command.Rebuild
		s.Applied.Index = revision.Index - 1
	}
	s.TermOffset = max(s.TermOffset, command.TermOffset)
	revision.Term += s.TermOffset
	revision.Stamp = command.Stamp
	if command.Lineage != nil {
		s.Lineage = *command.Lineage
		s.Lineage.ExtendTo(s.Applied)
	}
	revision = s.addRevision(revision, command.Start)
	s.Applied, s.Rollback = revision, cmp.Or(s.Rollback, command.Rollback)
	s.Time = max(s.Time, command.Time)
	if command.TrustedTime != nil || command.Time != 0 && s.TrustedTime == nil {
		s.TrustedTime, s.ClockJump = command.TrustedTime, command.ClockJump
	}
	s.applyConfirmation(command)
	s.updateUnheldApproval(command)
	if command.Disputes != nil {
		s.Disputes = command.Disputes.Disputes
	}
	if command.Rebuild != nil {
		s.stampAll()
	}
	if command.Start != nil && command.Start.Kind == model.LeadershipForcedRebuild {
		s.omitUnheardBallots()
	}
	if command.Definition != nil {
		command.Definition.Revision, s.Definition = revision, command.Definition
	}
	if len(command.SwappedNodes) == 2 {
		s.swapNodes(command.SwappedNodes[0], command.SwappedNodes[1])
	}
	for _, address := range command.Addresses {
		if node := s.GetOrCreateNode(address.Node); node.Address.Name == "" {
			node.Address, node.Index = address, revision.Index
		}
	}
	if command.ReturnedDisk != nil {
		s.applyReturnedDisk(command.ReturnedDisk)
	}
	for index := range command.Registrations {
		s.applyRegistration(&command.Registrations[index])
	}
	s.applyEndedRuns(command.EndedRuns)
	for _, node := range command.Decommissions {
		s.GetOrCreateNode(node).Decommissioned = true
	}
	for _, node := range command.Recommissions {
		s.GetOrCreateNode(node).Decommissioned = false
	}
	for _, change := range command.Zones {
		node := s.GetOrCreateNode(change.Node)
		node.Zone, node.Host = change.Zone, change.Host
	}
	if command.Policy != nil {
		s.Policy = *command.Policy
	}
	for _, address := range command.Drains {
		s.GetOrCreateNode(address.Node).DrainingRun = address.Run
	}
	s.applyReports(command)
	s.applyHolderChanges(command.Holders)
	applyChanges(command.Changes)
	for _, change := range command.Changes {
		s.Lineage.AddBallot(change.Record.Ballot)
	}
	for _, change := range command.Limits {
		partition := &s.Partitions[change.Partition]
		if change.AppliesTo(partition.Record) {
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

// AppliesTo reports whether the change replaces the limit of record. A lower limit is safe only for the revision at which
// the primary promised to respect it.
func (c *LimitChange) AppliesTo(record *model.Record) bool {
	return record.Epoch == c.Epoch && (c.Limit > record.DecreeLimit || c.Revision == record.Revision.Index && !record.Rebuilt)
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

func (s *State) applyChanges(changes []Change) {
	for _, change := range changes {
		s.applyChange(change)
	}
}

func (s *State) applyChange(change Change) {
	record := change.Record
	if record.Epoch == 1 && int(record.Partition) == len(s.Partitions) {
		s.Partitions = append(s.Partitions, Partition{})
	} else if s.Partitions[record.Partition].Record.Epoch+1 != record.Epoch && !s.isAdopted(record) {
		return
	}
	partition := &s.Partitions[record.Partition]
	if partition.Record != nil {
		if s.Definition.HasVersion(model.DeletionQueryVersion) {
			partition.keepEarlierDeletions(record)
			partition.updateKeySetPages(record, change.Page)
		}
		for _, holder := range partition.Record.Copies {
			// A run that registered after the previous record has never held a role in the partition.
			node := s.GetNode(holder.Node)
			if holder.Role != model.RoleRetired && record.FindCopy(holder.Node) == nil && node.Index <= partition.Record.Revision.Index {
				node.ExpelledRun = node.Address.Run
			}
		}
	}
	if change.Proven != nil {
		partition.adoptHistory(change.Proven)
	}
	hasAdoptedSeal := record.Rebuilt && partition.Record != nil && !slices.Equal(record.Seals, partition.Record.Seals)
	record.Revision, partition.Record = s.Applied, record
	if record.Sealed || change.Seal != nil || hasAdoptedSeal {
		partition.Committed = record.LastSeal().Position.Decree // An approval lowers it.
	}
	if change.Seal != nil {
		partition.AppendEvent(change.Seal)
	}
	if change.Event != nil {
		partition.AppendEvent(change.Event)
	}
	s.compactPartition(partition)
}

// ListAddresses returns the addresses registered after the Raft entry at index.
func (s *State) ListAddresses(index uint64) (addresses []wire.NodeAddress) {
	for node := range s.Nodes {
		if s.Nodes[node].Index > index {
			addresses = append(addresses, s.Nodes[node].Address)
		}
	}
	return addresses
}
