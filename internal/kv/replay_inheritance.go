package kv

import (
	"cmp"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// Only an assignment supersedes a lost one, and a value and an expiry are assigned separately. The model.Inheritance of a record names
// the assignments that its write has kept.

// hasUnchangedString reports whether the later writes of key have changed nothing but the expiry of a string.
func (r *replayRun) hasUnchangedString(key *replayedKey) bool {
	assignment := key.Inheritance.Value
	return key.Type == model.TypeString && assignment != 0 && !assignment.HasFlag(model.AssignmentIsModified) &&
		isUnchangedOrigin(r.findOrigin(key.name, assignment.GetDecree()))
}

// hasLaterExpiry reports whether a later write has certainly assigned the expiry of key, or removed the key.
func (r *replayRun) hasLaterExpiry(key *replayedKey) bool {
	assignment := key.GetAssignments().Expiry
	_, isEarlier := r.findOrigin(key.name, assignment.GetDecree())
	return !isEarlier && !assignment.HasFlag(model.AssignmentIsBound)
}

// findTarget returns the state of the key or the element of change.
func (r *replayRun) findTarget(key *replayedKey, change *command.Change) table.Version {
	if change.ElementName != nil {
		return r.findElement(key, change.ElementName)
	}
	return key.Version
}

// hasInheritedValue reports whether the value that the assignment change replaces may still be part of its changed key or element.
func (r *replayRun) hasInheritedValue(key *replayedKey, change *command.Change) bool {
	target := r.findTarget(key, change)
	assignment := target.GetAssignments().Value
	switch {
	case !target.Exists && target.Inheritance.IsEmptied():
		return !change.IsRemoval()
	case !target.Exists: // Only a write that its condition has skipped sets that flag of an expiry.
		return target.Inheritance.Expiry.HasFlag(model.AssignmentIsModified) && r.precedesLostWrite(key, target.Inheritance.Value)
	case r.mayLackInheritance(assignment) && mayBeComputed(key.Type, &target):
		return true
	default: // The entries that follow a damaged one have built on that.
		return target.Inheritance.Value != 0 && r.precedesLostWrite(key, assignment)
	}
}

// precedesLostWrite reports whether assignment may be older than the lost transaction, or repeats an earlier lost one.
func (r *replayRun) precedesLostWrite(key *replayedKey, assignment model.Assignment) bool {
	return mayPrecede(assignment, min(r.Since, r.Decree-1)) || r.repeatsEarlierWrite(key, assignment.GetDecree(), r.Decree)
}

// mayHaveKeptElement reports whether the element name of key may have existed at the approval, and no later write has assigned it. No
// write assigns the position of a list: a later record proves that to have been free only if the list has had nothing but pushes.
func (r *replayRun) mayHaveKeptElement(key *replayedKey, name []byte) bool {
	element := r.findElement(key, name)
	switch {
	case element.Decree <= r.Since:
		return element.Exists
	case key.Type == model.TypeList:
		_, isReplayed := r.findOrigin(key.name, element.Decree)
		return !isReplayed && (r.Branch != 0 || key.Inheritance.Value.HasFlag(model.AssignmentIsModified))
	default:
		return element.Exists &&
			(mayPrecede(element.Inheritance.Value, r.Since) || r.mayLackInheritance(element.GetAssignments().Value) && mayBeComputed(key.Type, &element))
	}
}

// mayUndoUnrecordedWrite reports whether the assignment change may undo a write that has changed nothing. Between a contradiction's loss and
// its approval, such an addition or removal of an element has left no record.
func (r *replayRun) mayUndoUnrecordedWrite(key *replayedKey, change *command.Change) bool {
	if r.Branch == 0 {
		return false
	} else if r.findTarget(key, change).Exists {
		return key.Type == model.TypeSortedSet || key.Type == model.TypeSet && (change.ElementName == nil || change.IsRemoval())
	}
	return change.ElementName != nil && !change.IsRemoval()
}

// hasLaterLostAssignment reports whether the replay of a later lost write has assigned the string or the element to which change adds.
func (r *replayRun) hasLaterLostAssignment(key *replayedKey, change *command.Change) bool {
	if key.isUnchanged || change.ElementName == nil && key.Type != model.TypeString {
		return false
	}
	target := r.findTarget(key, change)
	origin, isEarlier := r.findOrigin(key.name, target.GetAssignments().Value.GetDecree())
	return origin != nil && !isEarlier
}

// findReplayedLosses returns the range of LossEnd and of those of the replays that have written key since the approval. If only earlier
// approvals have, earlierExpiry is what the last of those replays has left.
func (r *replayRun) findReplayedLosses(key *replayedKey) (lowest, highest model.Decree, earlierExpiry model.ClusterTime) {
	if r.LossEnd == 0 {
		return 0, 0, 0
	}
	record := r.findRecord(key.name, recordLosses, 0)
	numbers := decodeNumbers(record.Value)
	if len(numbers) < 3 || record.Decree != 0 && record.Decree <= r.Since { // A record that this entry adds has no decree yet.
		return r.LossEnd, r.LossEnd, 0
	} else if model.Decree(numbers[1]) < r.LossEnd {
		earlierExpiry = model.ClusterTime(numbers[2])
	}
	return min(model.Decree(numbers[0]), r.LossEnd), max(model.Decree(numbers[1]), r.LossEnd), earlierExpiry
}

// conflictsWithOtherLoss reports whether the replay would follow that of a later approval, or replace the effect of an earlier one's by a
// result that lacks it. The items of the other approval may have been purged, so only the partition can tell. It also reports an expiry
// of one approval that has passed, and that a write of the same collection under a later one may have extended in time.
func (r *replayRun) conflictsWithOtherLoss(key *replayedKey) bool {
	lowest, highest, earlierExpiry := r.findReplayedLosses(key)
	hasExpired := r.PrecedesOtherLoss && r.hasLostExpiryPassed(key) || !key.Exists && earlierExpiry != 0 && r.source.HasPassed(earlierExpiry)
	return highest > r.LossEnd || lowest < r.LossEnd && r.HasKeptState || hasExpired && (key.hasGuard || key.hasElementChange)
}

// mayLackInheritance reports whether assignment may be a later write that has not recorded what it has kept.
func (r *replayRun) mayLackInheritance(assignment model.Assignment) bool {
	return r.Since < assignment.GetDecree() && assignment.GetDecree() <= r.ContinuedThrough
}

// mayBeComputed reports whether a command can have derived target, which is a key of keyType or its element, from an earlier value.
func mayBeComputed(keyType model.ValueType, target *table.Version) bool {
	if target.Type == model.TypeElement && keyType == model.TypeHash {
		_, err := strconv.ParseFloat(string(target.Value), 64)
		return err == nil
	}
	return keyType == model.TypeString || target.Type == model.TypeElement && keyType == model.TypeSortedSet
}

// parseLostExpiries sets each key's lostExpiry. A replay states every expiry by a PEXPIREAT or a PERSIST after the other writes of its key.
func (r *replayRun) parseLostExpiries() {
	for _, words := range r.request.Commands {
		if len(words) == 3 && command.IsKeyword(words[0], "PEXPIREAT") {
			expiresAt, _ := strconv.ParseInt(string(words[2]), 10, 64) // The command fails on any other argument.
			r.keysByName[string(words[1])].lostExpiry = model.ClusterTime(expiresAt)
		}
		if len(words) > 1 && (command.IsKeyword(words[0], "PEXPIREAT") || command.IsKeyword(words[0], "PERSIST")) {
			r.keysByName[string(words[1])].hasStatedExpiry = true
		}
	}
}

// lacksLostExpiry reports whether the changed key has, or has been removed by, an older expiry than the one that the lost transaction has left.
func (r *replayRun) lacksLostExpiry(key *replayedKey) bool {
	if key.Exists {
		return !key.hasLaterExpiry && key.ExpiresAt != key.lostExpiry
	}
	return !key.hasLaterExpiry && !r.hasLostExpiryPassed(key)
}

// hasEmptiedKey reports whether change removes an element, and the lost transaction has left neither the collection nor its expiry.
func (r *replayRun) hasEmptiedKey(change *command.Change) bool {
	return change.IsRemoval() && !r.keysByName[string(change.Words[1])].hasGuard && !r.IsCopy
}

// mayHaveBeenEmptied reports whether further removals may have left no element of the changed key in a history without a loss. Its
// present elements would then have no expiry. The key has no record of the removals of another loss, or of those before the approval of a contradiction.
func (r *replayRun) mayHaveBeenEmptied(key *replayedKey) bool {
	return !key.isUnchanged && key.Type.IsCollection() && key.Type != model.TypeList &&
		(!key.hasLaterExpiry || r.mayLackInheritance(key.GetAssignments().Expiry)) &&
		(key.Inheritance.Value.HasFlag(model.AssignmentIsModified) || r.LossEnd != 0 || r.Branch != 0)
}

// expiresBeforeLostExpiry reports whether key has been removed, or will be, while the lost transaction would have kept it.
func (r *replayRun) expiresBeforeLostExpiry(key *replayedKey) bool {
	if !key.Exists {
		return !r.hasLostExpiryPassed(key)
	}
	return key.ExpiresAt != 0 && (key.lostExpiry == 0 || key.ExpiresAt < key.lostExpiry)
}

func (r *replayRun) hasLostExpiryPassed(key *replayedKey) bool {
	return key.lostExpiry != 0 && r.source.HasPassed(key.lostExpiry)
}

// checkExpiry is checkChange for the expiry of key. One that has passed never removes the later writes of a key.
func (r *replayRun) checkExpiry(key *replayedKey) model.ReplayResult {
	switch assignment := key.GetAssignments().Expiry; {
	case r.Branch != 0 && key.Exists && key.ExpiresAt == 0 && key.lostExpiry != 0 && !key.isSkipped &&
		(!key.hasLaterExpiry || r.mayLackInheritance(assignment)):
		return model.ReplayUnrecordedWrite // A PERSIST may have changed nothing, and another write may have kept the absence of an expiry.
	case key.isUnchanged && !key.hasLaterExpiry:
		return model.ReplayApplied
	case key.Type == model.TypeString && key.Inheritance.Value.HasFlag(model.AssignmentFollowsExpiry) && !key.isWritten && !r.hasLostExpiryPassed(key):
		return model.ReplayReplacedKey // The lost expiry would have kept the value that the later writes lack.
	case !key.isSkipped && r.mayLackInheritance(assignment) && r.expiresBeforeLostExpiry(key):
		return model.ReplayInheritedExpiry
	case key.isSkipped || !r.lacksLostExpiry(key):
		return model.ReplayOverwritten
	case assignment.HasFlag(model.AssignmentIsModified):
		return model.ReplayInheritedExpiry
	case !key.Exists || r.hasLostExpiryPassed(key) || assignment.HasFlag(model.AssignmentIsBound) && assignment.GetDecree() > r.Since:
		return model.ReplayInheritedExpiry
	case key.lostExpiry != 0 && r.mayHaveBeenEmptied(key):
		return model.ReplayEmptiedKey
	default:
		return model.ReplayApplied
	}
}

// restoreLaterExpiries follows the commands, which may have replaced a string, or emptied a collection and created it again.
// It returns model.ReplayApplied unless an expiry that a later write has replaced has removed a key.
func (r *replayRun) restoreLaterExpiries() model.ReplayResult {
	for _, key := range r.keys {
		if !key.hasLaterExpiry || !key.isWritten {
			continue
		}
		written := r.view.OpenKey(key.name)
		if key.isUnchanged && written.GetType() == model.TypeNone {
			if key.lostExpiry != 0 {
				return model.ReplayReplacedKey
			}
			key.isUnchanged = false // A delete has no record of that expiry, which a further lost write would need.
		}
		written.SetExpiry(key.ExpiresAt)
		written.SetInheritance(model.Inheritance{Value: written.GetInheritance().Value, Expiry: key.GetAssignments().Expiry})
	}
	return model.ReplayApplied
}

// checkAssignedKeys follows the commands. It returns model.ReplayApplied unless an expiry that the lost transaction has itself replaced
// has passed since, and has removed the value that it assigns.
func (r *replayRun) checkAssignedKeys() model.ReplayResult {
	for _, key := range r.keys {
		if key.isAssigned && key.hasStatedExpiry && !r.hasLostExpiryPassed(key) && r.view.OpenKey(key.name).GetType() == model.TypeNone {
			return model.ReplayReplacedKey
		}
	}
	return model.ReplayApplied
}

// keepRequiredStrings follows the commands. It returns model.ReplayApplied unless they have removed a string because of which a later write
// has been skipped. A string that they have replaced keeps that flag, for the further lost writes.
func (r *replayRun) keepRequiredStrings() model.ReplayResult {
	for _, key := range r.keys {
		if !key.isUnchanged || !key.isWritten || !key.Exists || !key.Inheritance.Value.HasFlag(model.AssignmentIsRequired) {
			continue
		}
		written := r.view.OpenKey(key.name)
		if written.GetType() != model.TypeString {
			return model.ReplayInheritedValue
		}
		inheritance := written.GetInheritance()
		inheritance.Value = cmp.Or(inheritance.Value, model.NewAssignment(r.source.machine.log.GetNextDecree(), model.AssignmentIsRequired))
		written.SetInheritance(inheritance)
	}
	return model.ReplayApplied
}
