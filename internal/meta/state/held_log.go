package state

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// EncodeHeldSnapshot returns the state in the form that holders store.
func (s *State) EncodeHeldSnapshot() (model.HeldSnapshot, []byte) {
	data := s2.Encode(nil, EncodeVersioned(s))
	return model.HeldSnapshot{Revision: s.Applied, Size: uint64(len(data)), Digest: xxh3.Hash128(data).Bytes()}, data
}

// DecodeHeldSnapshot is the inverse of EncodeHeldSnapshot.
func DecodeHeldSnapshot(snapshot model.HeldSnapshot, data []byte) (*State, error) {
	if digest := model.Digest(xxh3.Hash128(data).Bytes()); digest != snapshot.Digest {
		return nil, fmt.Errorf("the snapshot at index %d has digest %v, expected %v", snapshot.Revision.Index, digest, snapshot.Digest)
	}
	state := &State{}
	data, err := s2.Decode(nil, data)
	if err == nil {
		err = DecodeVersioned(data, state)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot at index %d: %w", snapshot.Revision.Index, err)
	}
	return state, nil
}

// ApplyHeldEntry executes entry, which must follow the applied revision.
func (s *State) ApplyHeldEntry(entry model.HeldEntry) error {
	if entry.Previous != s.Applied {
		return fmt.Errorf("entry %v follows %v, expected %v", entry.Revision, entry.Previous, s.Applied)
	}
	command := &Command{}
	if err := command.Decode(entry.Command); err != nil {
		return fmt.Errorf("entry %v: %w", entry.Revision, err)
	}
	s.Apply(model.Revision{Term: entry.Revision.Term - max(s.TermOffset, command.TermOffset), Index: entry.Revision.Index}, command)
	return nil
}

// StartsEpoch reports whether the command is the first entry of a service epoch.
func (c *Command) StartsEpoch() bool { return c.Start != nil && !c.Start.Epoch.IsZero() }

// GetNextRevision returns the revision that Apply will give to command, which is no rebuild, at the Raft position after the
// entry previous.
func (s *State) GetNextRevision(previous, position model.Revision, command *Command) model.Revision {
	next := model.Revision{Term: position.Term + s.TermOffset, Index: position.Index, Stamp: command.Stamp, Epoch: previous.Epoch}
	if command.StartsEpoch() {
		next.Epoch = command.Start.Epoch
	}
	return next
}

func (s *State) applyConfirmation(command *Command) {
	if command.StartsEpoch() {
		s.Confirmed, s.RosterRevision, s.HolderRevision = model.Revision{}, s.Applied, s.Applied
	} else if command.Confirmed.Epoch == s.Applied.Epoch {
		s.Confirmed = model.GetLaterRevision(s.Confirmed, command.Confirmed)
	}
	if command.Roster != nil {
		s.Roster, s.RosterRevision, s.HolderRevision = command.Roster, s.Applied, s.Applied
	}
}

// updateUnheldApproval follows applyConfirmation, and precedes the changes of command.
func (s *State) updateUnheldApproval(command *Command) {
	hasApproval := slices.ContainsFunc(command.Changes, func(change Change) bool {
		next := change.Record
		return change.Event != nil && change.Event.Kind == EventApproval || len(next.Deletions) > 0 && int(next.Partition) < len(s.Partitions) &&
			next.GetNextDeletionSequence() > s.Partitions[next.Partition].Record.GetNextDeletionSequence()
	})
	switch {
	case hasApproval && s.Definition.HasVersion(model.HeldApprovalVersion):
		s.UnheldApproval = s.Applied
	case s.UnheldApproval == model.Revision{}:
	case command.Rebuild != nil: // Only the holders of the new epoch count.
		s.UnheldApproval = s.Applied
	case !s.UnheldApproval.IsAfter(command.Confirmed) || command.HeldApproval != nil && *command.HeldApproval == s.UnheldApproval:
		s.UnheldApproval = model.Revision{} // An epoch that follows a reservation starts with every earlier entry confirmed.
	}
}
