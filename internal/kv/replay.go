package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The entry of a replay also puts these records for each of its keys. They are of model.TypeOutcome and never expire. A name is
// model.ReservedKeyPart, the record's kind, the branch and a decree. A value is a list of 8-byte numbers.
//
//	recordLost    the lost decree     the decree of the resend that counts as the replay, or 0; 1 for a log entry with Replay.HasGap
//	recordOrigin  the entry's decree  the lost decree; 1 if the key was unchanged; the hash of each element name that includes a later write
//	recordCopy    0                   the lost decree of the last counter that was copied from a checkpoint
//	recordEntry   0                   the lowest lost decree that has been replayed from a log entry since the approval
//	recordMerge   0                   the lowest lost decree that has been resent, or replayed after a later write of the key
//	recordLosses  0                   the lowest and the highest Replay.LossEnd that have been replayed since the approval; the last one's expiry
const (
	recordLost   = 'l'
	recordOrigin = 'o'
	recordCopy   = 'c'
	recordEntry  = 'e'
	recordMerge  = 'm'
	recordLosses = 'a'
)

// replayRecords holds the records that a run adds to its entry, each table key once.
type replayRecords struct {
	operations []model.Operation
	indexes    map[string]int
}

func (r *replayRecords) putRecord(operation model.Operation) {
	if index, isKnown := r.indexes[string(operation.Key)]; isKnown {
		r.operations[index] = operation
		return
	} else if r.indexes == nil {
		r.indexes = map[string]int{}
	}
	r.indexes[string(operation.Key)], r.operations = len(r.operations), append(r.operations, operation)
}

// replayedKey is the state of one key of a replay before its commands.
type replayedKey struct {
	name []byte
	table.Version
	// isUnchanged is also set for a string of which later writes have changed only the expiry.
	isUnchanged bool
	// hasLaterExpiry is set if a later write has assigned the expiry.
	hasLaterExpiry bool
	// lostExpiry is the expiry that the lost transaction has left, or 0.
	lostExpiry model.ClusterTime
	// isSkipped is set once an assignment of the whole key has been omitted.
	isSkipped bool
	// isWritten is set once a command on the key has been selected.
	isWritten bool
	// isAssigned is set if one of those gives the whole key a value, and hasStatedExpiry if the lost transaction ends with its expiry.
	isAssigned, hasStatedExpiry bool
	// mergedNames holds the hashes for recordOrigin.
	mergedNames []uint64
	hasCounter  bool
	// hasGuard is set if the lost transaction has left a collection, and hasElementChange if it has written a field or a member.
	hasGuard, hasElementChange bool
}

// replayRun decides one model.Replay.
type replayRun struct {
	*runner
	*model.Replay
	keys       []*replayedKey
	keysByName map[string]*replayedKey
	// resendDecree is that of the application's resend, which then counts as the replay.
	resendDecree model.Decree
	// laterWrites lists the writes to which the transaction yields.
	laterWrites []model.LaterWrites
}

var errNoReplay = errors.New("a part of a replay is no replay")

// executeReplay is executeCommands for a replay. A query only reports the results.
func (r *runner) executeReplay(write *Write, response *wire.Response) bool {
	first, refusal, hasRecords := r.request, model.ReplayApplied, false
	var evidence model.ReplayEvidence
	for index, part := range slices.Concat([]model.ReplayPart{{Key: write.Entry.Key}}, first.Replay.Following) {
		if index > 0 {
			r.request = model.Transaction{}
			if err := model.Decode(part.Transaction, &r.request); err != nil || r.request.Replay == nil {
				r.view.Fail(cmp.Or(err, errNoReplay))
				break
			}
		}
		run := replayRun{runner: r, Replay: r.request.Replay, keysByName: map[string]*replayedKey{}}
		result := run.applyTransaction(part.Key)
		if evidence.ResendDecree = run.resendDecree; result != model.ReplayResent || run.IsCopy {
			evidence.LaterWrites = append(evidence.LaterWrites, run.laterWrites...)
		}
		if r.replies = append(r.replies, byte(result)); result >= model.ReplayWithheld {
			refusal = result
		} else if result <= model.ReplayMerged || result == model.ReplayResent && run.Mode != model.ReplayLookup {
			run.addRecords(part.Key, result)
			hasRecords = true
		}
	}
	if r.request = first; first.Replay.NeedsEvidence && write.operation == wire.OperationQuery {
		response.Value = model.Append(nil, &evidence)
		return false
	}
	for index, result := range r.replies {
		if refusal != model.ReplayApplied && model.ReplayResult(result) != model.ReplayRepeated && model.ReplayResult(result) != model.ReplayResent {
			r.replies[index] = byte(refusal)
		}
	}
	if write.operation == wire.OperationQuery || refusal != model.ReplayApplied || !hasRecords {
		response.Value = bytes.Clone(r.replies)
		return false
	}
	return true
}

func (r *replayRun) applyTransaction(scopeKey []byte) model.ReplayResult {
	names, _, err := command.ListKeys(&r.request, [][]byte{scopeKey})
	for _, guard := range r.Guards {
		names = append(names, guard.Key)
	}
	for _, name := range names {
		r.view.OpenKey(name)
	}
	if r.view.Fail(err); r.view.GetError() != nil {
		return model.ReplayFailedCommand
	}
	isRepeated, hadGap, hasOmittedKey := false, false, false
	for _, name := range names {
		if r.keysByName[string(name)] == nil {
			key := &replayedKey{name: name, Version: r.source.findKeyVersion(name)}
			origin, isEarlier := r.findOrigin(name, key.Decree)
			key.isUnchanged = isUnchangedOrigin(origin, isEarlier) || r.hasUnchangedString(key)
			key.hasLaterExpiry = r.hasLaterExpiry(key)
			r.keys, r.keysByName[string(name)] = append(r.keys, key), key
			record := r.findRecord(name, recordLost, r.Decree)
			isRepeated = record.Exists || isRepeated
			// A copy lacks a key that a later lost write has replaced, and also one in a bad block.
			hasOmittedKey = hasOmittedKey || !record.Exists && (origin == nil || isEarlier)
			if numbers := decodeNumbers(record.Value); len(numbers) >= 2 {
				r.resendDecree, hadGap = model.Decree(numbers[0]), hadGap || numbers[1] == 1
			}
		}
	}
	// A copy also stands for the earlier lost writes of its keys, which the replay of its decree has skipped.
	if hadGap && r.IsCopy {
		return model.ReplayFollowsEntry
	}
	if isRepeated && hasOmittedKey && r.resendDecree == 0 {
		return model.ReplayPartlyRepeated
	} else if isRepeated {
		return model.ReplayRepeated
	}
	r.parseLostExpiries()
	commands, result := r.selectCommands()
	// A resend repeats one transaction, and the records of a copy may have the effects of several.
	isRefusedCopy := r.IsCopy && result > model.ReplayWithheld && result != model.ReplayExpiredID
	if len(r.Outcome) >= outcomeHeaderSize && !isRefusedCopy {
		if stored := r.findOwnedRecord(r.formatOutcomeKey(scopeKey)); bytes.HasPrefix(stored.Value, r.Outcome[:8]) {
			r.resendDecree = stored.Decree
			return model.ReplayResent
		} else if stored.Exists {
			return model.ReplayReusedID
		}
	}
	if result > model.ReplayMerged {
		return result
	}
	r.view.Seed = r.request.Seed
	replies := command.Execute(&r.view, commands, r.request.Protocol, nil)
	if command.HasError(replies) {
		return model.ReplayFailedCommand
	} else if r.hasExpiredInput(commands, replies) {
		return model.ReplayReplacedKey
	}
	return max(result, r.checkAssignedKeys(), r.keepRequiredStrings(), r.restoreLaterExpiries())
}

// hasExpiredInput reports whether a write has found no key where its first run found one.
func (r *replayRun) hasExpiredInput(commands [][][]byte, replies []byte) bool {
	if r.ResultHash == 0 || r.HasGap || slices.ContainsFunc(r.keys, func(key *replayedKey) bool { return !key.isUnchanged }) {
		return false
	}
	hash, isDependent, isCreated := uint64(1), false, map[*replayedKey]bool{}
	for _, words := range commands {
		var reply []byte
		reply, replies = command.CutReplies(replies, 1)
		hash += command.HashCumulativeReply(words, reply)
		for _, change := range command.SplitChanges(words) {
			isDependent = isDependent || change.Effect == command.EffectDependent
			// The reply of SETRANGE does not show the bytes that it has kept before its offset.
			key := r.keysByName[string(change.Words[1])]
			if command.IsKeyword(words[0], "SETRANGE") && string(words[2]) != "0" && !key.Exists && !isCreated[key] {
				return true
			}
			isCreated[key] = true
			if name := change.Words[1]; change.Effect == command.EffectExpiry && string(reply) == ":0\r\n" &&
				!r.keysByName[string(name)].Exists && r.view.OpenKey(name).GetType() == model.TypeNone {
				return true
			}
		}
	}
	return hash != r.ResultHash && slices.ContainsFunc(r.keys, func(key *replayedKey) bool {
		return !key.Exists && (isDependent || r.view.OpenKey(key.name).GetType() == model.TypeString)
	})
}

func (r *replayRun) formatRecordKey(key []byte, kind byte, decree model.Decree) []byte {
	name := append(append(model.AppendElementPrefix(nil, key, 0), model.ReservedKeyPart...), kind)
	return binary.AppendUvarint(binary.AppendUvarint(name, uint64(r.Branch)), uint64(decree))
}

func (r *replayRun) findRecord(key []byte, kind byte, decree model.Decree) table.Version {
	tableKey := r.formatRecordKey(key, kind, decree)
	if index, isAdded := r.replayRecords.indexes[string(tableKey)]; isAdded {
		return table.NewVersion(r.replayRecords.operations[index], 0)
	}
	return r.findOwnedRecord(tableKey)
}

func decodeNumbers(value []byte) (numbers []uint64) {
	for ; len(value) >= 8; value = value[8:] {
		numbers = append(numbers, binary.LittleEndian.Uint64(value))
	}
	return numbers
}

// findOrigin reports whether the write of key at decree precedes the lost transaction, or is the replay of one that does. For
// a replay, origin is its recordOrigin without the lost decree.
func (r *replayRun) findOrigin(key []byte, decree model.Decree) (origin []uint64, isEarlier bool) {
	if decree <= r.Since {
		return nil, true
	}
	if numbers := decodeNumbers(r.findRecord(key, recordOrigin, decree).Value); len(numbers) >= 2 {
		return numbers[1:], model.Decree(numbers[0]) < r.Decree
	}
	return nil, false
}

// isUnchangedOrigin takes the results of findOrigin, and reports whether that write includes no later one.
func isUnchangedOrigin(origin []uint64, isEarlier bool) bool {
	return isEarlier && (origin == nil || origin[0] == 1)
}

// repeatsEarlierWrite reports whether the write of key at decree is the replay or the resend of a transaction below lostDecree.
func (r *replayRun) repeatsEarlierWrite(key *replayedKey, decree, lostDecree model.Decree) bool {
	return slices.ContainsFunc(r.keys, func(owner *replayedKey) bool {
		if owner != key && !r.IsCopy { // As in findLaterWrite, another key of a copy may own the record.
			return false
		}
		numbers := decodeNumbers(r.findRecord(owner.name, recordOrigin, decree).Value)
		return len(numbers) > 0 && model.Decree(numbers[0]) < lostDecree
	})
}

// hasOlderContent reports whether a changed key holds a kept collection, or may hold what was written for an earlier lost transaction.
// No later write has then superseded an assignment of the whole key.
func (r *replayRun) hasOlderContent(key *replayedKey) bool {
	incarnation := model.GetIncarnation(key.Type, key.Value)
	return key.Exists && incarnation != 0 && (incarnation <= r.Since || r.hasRepeatedElement(key, incarnation)) ||
		r.repeatsEarlierWrite(key, key.Decree, r.Decree)
}

// hasRepeatedElement reports whether the replay or the resend of an earlier lost transaction has created or written a collection.
func (r *replayRun) hasRepeatedElement(key *replayedKey, incarnation model.Decree) bool {
	return r.repeatsEarlierWrite(key, incarnation, r.Decree) || r.hasMergeBelow(key, incarnation, r.Decree)
}

// hasMergeBelow reports whether a transaction below lostDecree has been resent or merged into the collection of key.
func (r *replayRun) hasMergeBelow(key *replayedKey, incarnation, lostDecree model.Decree) bool {
	record := r.findRecord(key.name, recordMerge, 0)
	lost := decodeNumbers(record.Value)
	return len(lost) > 0 && record.Decree >= incarnation && model.Decree(lost[0]) < lostDecree
}

// hasReplayedIncrement reports whether the changed element name includes an increment that precedes the lost assignment.
func (r *replayRun) hasReplayedIncrement(key *replayedKey, name []byte) bool {
	return slices.Contains(key.mergedNames, model.HashElementName(name)) || r.repeatsEarlierWrite(key, r.findElement(key, name).Decree, r.Decree)
}

// noteLaterWrites adds the writes for which the assignment change is omitted to r.laterWrites.
func (r *replayRun) noteLaterWrites(change *command.Change) {
	key := r.keysByName[string(change.Words[1])]
	written := r.findTarget(key, change)
	r.laterWrites = append(r.laterWrites, model.LaterWrites{First: written.GetAssignments().Value.GetDecree(), Last: written.Decree, LostDecree: r.Decree})
}

func (r *replayRun) findElement(key *replayedKey, name []byte) table.Version {
	incarnation := model.GetIncarnation(key.Type, key.Value)
	if incarnation == 0 {
		return table.Version{}
	}
	collection := transaction.Collection{Owner: key.name, Prefix: model.AppendElementPrefix(nil, key.name, incarnation), Incarnation: incarnation}
	return r.source.findElementVersion(collection, name)
}

// findLaterWrite reports whether the key or element of change has been written since, and whether that is only a bound.
func (r *replayRun) findLaterWrite(key *replayedKey, change *command.Change, isCounter bool) (isChanged, isUncertain bool) {
	if key.isUnchanged || change.ElementName == nil {
		return !key.isUnchanged, !key.isUnchanged && key.IsDecreeBound
	}
	element := r.findElement(key, change.ElementName)
	origin, isEarlier := r.findOrigin(key.name, element.Decree)
	// The resend of a copy is recorded only for the keys of which the checkpoint has kept a record at its decree.
	for index := 0; r.IsCopy && origin == nil && !isEarlier && index < len(r.keys); index++ {
		origin, isEarlier = r.findOrigin(r.keys[index].name, element.Decree)
	}
	isChanged = !isEarlier || origin != nil && (isCounter || slices.Contains(origin[1:], model.HashElementName(change.ElementName)))
	return isChanged, isChanged && element.IsDecreeBound
}

// selectCommands returns the commands that no later write has superseded, unless the result refuses the transaction.
func (r *replayRun) selectCommands() (commands [][][]byte, result model.ReplayResult) {
	if r.Mode == model.ReplayLookup {
		return nil, model.ReplayWithheld
	}
	isChanged := slices.ContainsFunc(r.keys, func(key *replayedKey) bool { return !key.isUnchanged })
	isDependent, isOverwritten, refusal := len(r.request.Watches) > 0, false, r.checkGuards()
	counterIndexes := r.CounterIndexes
	for index, words := range r.request.Commands {
		isCounter := len(counterIndexes) > 0 && counterIndexes[0] == index
		if isCounter {
			counterIndexes = counterIndexes[1:]
		}
		for _, change := range command.SplitChanges(words) {
			isDependent = isDependent || change.Effect == command.EffectDependent
			switch changeResult := r.checkChange(&change, isCounter); changeResult {
			case model.ReplayApplied:
				key := r.keysByName[string(change.Words[1])]
				commands, key.isWritten = append(commands, change.Words), true
				key.isAssigned = key.isAssigned || command.IsKeyword(change.Words[0], "SET") || command.IsKeyword(change.Words[0], "PUT")
			case model.ReplayOverwritten:
				if isOverwritten = true; change.Effect != command.EffectExpiry {
					result = model.ReplayMerged
					r.noteLaterWrites(&change)
				}
			case model.ReplayChangedCounter:
				return nil, changeResult
			default:
				refusal = changeResult
			}
		}
	}
	r.HasKeptState = r.HasKeptState || isDependent // Its first run has not seen the writes of an earlier loss.
	switch {
	case isChanged && r.Mode == model.ReplayExact:
		return nil, model.ReplayWithheld
	case slices.ContainsFunc(r.keys, r.conflictsWithOtherLoss):
		return nil, model.ReplayOtherLoss
	case isChanged && isDependent:
		return nil, model.ReplayChangedInput
	case r.HasGap && isDependent:
		return nil, model.ReplayMissingInput
	case isOverwritten && len(commands) == 0 && refusal == model.ReplayApplied:
		return nil, model.ReplayOverwritten
	case isChanged && r.ResendExpiry != 0 && r.source.HasPassed(r.ResendExpiry):
		return nil, model.ReplayExpiredID
	}
	return commands, max(result, refusal)
}

// checkChange returns model.ReplayApplied, model.ReplayOverwritten or a refusal.
func (r *replayRun) checkChange(change *command.Change, isCounter bool) model.ReplayResult {
	key := r.keysByName[string(change.Words[1])]
	if change.Effect == command.EffectExpiry {
		return r.checkExpiry(key)
	}
	isChanged, isUncertain := r.findLaterWrite(key, change, isCounter)
	isWholeKey := change.Effect == command.EffectAssignment && change.ElementName == nil
	key.hasCounter = key.hasCounter || isCounter
	key.hasElementChange = key.hasElementChange || change.ElementName != nil
	switch {
	case isCounter && isChanged:
		return model.ReplayChangedCounter
	case isUncertain && change.Effect == command.EffectAssignment:
		return model.ReplayUnknownDelete
	case isWholeKey && isChanged && (key.isWritten || r.hasOlderContent(key)):
		return model.ReplayNotSuperseded
	case isChanged && key.Type.IsCollection() && command.IsKeyword(change.Words[0], command.NameLoad): // A write of one element may have created it.
		return model.ReplayCreatedCollection
	case isChanged && change.Effect == command.EffectAssignment && r.hasInheritedValue(key, change):
		return model.ReplayInheritedValue
	case r.hasEmptiedKey(change) && !key.isUnchanged && key.Inheritance.Expiry.HasFlag(model.AssignmentIsModified):
		return model.ReplayInheritedValue // A later write may have been skipped because the key exists.
	case (isWholeKey || r.hasEmptiedKey(change)) && !key.isUnchanged &&
		(r.lacksLostExpiry(key) || key.Inheritance.Value.HasFlag(model.AssignmentFollowsExpiry)):
		return model.ReplayInheritedExpiry
	case change.ElementName != nil && change.IsRemoval() && key.ExpiresAt != 0 && r.mayHaveBeenEmptied(key):
		return model.ReplayEmptiedKey
	case isWholeKey && isChanged:
		key.isSkipped = true
		return model.ReplayOverwritten
	case key.isSkipped || !key.isUnchanged && !key.Exists:
		return model.ReplayReplacedKey
	case isChanged && change.Effect == command.EffectAssignment && r.hasReplayedIncrement(key, change.ElementName):
		return model.ReplayNotSuperseded
	case isChanged && change.Effect == command.EffectAssignment:
		return model.ReplayOverwritten
	case change.Effect == command.EffectAssignment && r.mayUndoUnrecordedWrite(key, change):
		return model.ReplayUnrecordedWrite
	case change.Effect == command.EffectAppend && r.hasLaterLostAssignment(key, change):
		return model.ReplayReplacedKey
	case change.Effect != command.EffectIncrement:
		return model.ReplayApplied
	}
	if copied := decodeNumbers(r.findRecord(key.name, recordCopy, 0).Value); len(copied) > 0 && r.Decree <= model.Decree(copied[0]) {
		return model.ReplayCopiedCounter
	} else if r.hasLaterLostAssignment(key, change) {
		return model.ReplayReplacedKey
	}
	if isChanged && change.ElementName != nil {
		key.mergedNames = append(key.mergedNames, model.HashElementName(change.ElementName))
	}
	return model.ReplayApplied
}

// checkGuards returns model.ReplayApplied if each collection is the one that the lost transaction has written.
func (r *replayRun) checkGuards() model.ReplayResult {
	for _, guard := range r.Guards {
		key := r.keysByName[string(guard.Key)]
		key.hasGuard = true
		incarnation := model.GetIncarnation(key.Type, key.Value)
		isOlder := incarnation != 0 && incarnation <= r.Since
		if guard.Incarnation != 0 && incarnation != guard.Incarnation || guard.Incarnation == 0 && isOlder && (r.IsCopy || !key.isUnchanged) {
			return model.ReplayReplacedKey
		}
		// A copy adds to the kept state. The lost writes that it stands for may have undone a replayed entry.
		if r.IsCopy && r.followsReplayedEntry(key) {
			return model.ReplayFollowsEntry
		}
		// A checkpoint has no record of the lost write that has removed what a resend has created again.
		if r.IsCopy && incarnation > r.Since &&
			(r.repeatsEarlierWrite(key, incarnation, guard.LostIncarnation) || r.repeatsEarlierWrite(key, key.Decree, guard.LostIncarnation) ||
				r.hasMergeBelow(key, incarnation, guard.LostIncarnation)) {
			return model.ReplayNotSuperseded
		}
		if r.IsCopy && guard.LostIncarnation != 0 && incarnation != 0 {
			r.laterWrites = append(r.laterWrites, model.LaterWrites{First: incarnation, Last: key.Decree, LostDecree: guard.LostIncarnation})
		}
		if guard.Incarnation == 0 && incarnation > r.Since {
			header, _ := model.DecodeCollectionHeader(key.Value) // It has an incarnation.
			if _, isEarlier := r.findOrigin(key.name, header.ClearedAt); !isEarlier {
				return model.ReplayReplacedKey
			}
		}
		for _, name := range guard.AbsentNames {
			if r.mayHaveKeptElement(key, name) {
				return model.ReplayRemovedElement
			}
		}
	}
	return model.ReplayApplied
}

// followsReplayedEntry reports whether an earlier lost log entry of key has been replayed since the approval.
func (r *replayRun) followsReplayedEntry(key *replayedKey) bool {
	record := r.findRecord(key.name, recordEntry, 0)
	lost := decodeNumbers(record.Value)
	return len(lost) > 0 && record.Decree > r.Since && model.Decree(lost[0]) < r.Decree
}

// addRecords also stores the idempotency ID, so a later resend by the application gets the replies of the lost transaction.
func (r *replayRun) addRecords(scopeKey []byte, result model.ReplayResult) {
	if len(r.Outcome) >= outcomeHeaderSize && result != model.ReplayResent {
		outcome := r.newOutcome(scopeKey, binary.LittleEndian.Uint64(r.Outcome), r.Outcome[outcomeHeaderSize:])
		outcome.Key = bytes.Clone(outcome.Key)
		r.replayRecords.putRecord(outcome)
	}
	addRecord := func(key *replayedKey, kind byte, decree model.Decree, numbers ...uint64) {
		value, _ := binary.Append(nil, binary.LittleEndian, numbers) // The type has a fixed size.
		r.replayRecords.putRecord(model.Operation{Key: r.formatRecordKey(key.name, kind, decree), Value: value, Type: model.TypeOutcome})
	}
	var gapFlag uint64
	if r.HasGap && !r.IsCopy {
		gapFlag = 1
	}
	for _, key := range r.keys {
		addRecord(key, recordLost, r.Decree, uint64(r.resendDecree), gapFlag)
		if !key.isUnchanged && model.GetIncarnation(key.Type, key.Value) != 0 {
			addRecord(key, recordMerge, 0, slices.Min(append(decodeNumbers(r.findRecord(key.name, recordMerge, 0).Value), uint64(r.Decree))))
		}
		if r.LossEnd != 0 {
			lowest, highest, _ := r.findReplayedLosses(key)
			addRecord(key, recordLosses, 0, uint64(lowest), uint64(highest), uint64(key.lostExpiry))
		}
		origin := []uint64{uint64(r.Decree), 0}
		if result == model.ReplayResent {
			if !r.findRecord(key.name, recordOrigin, r.resendDecree).Exists {
				addRecord(key, recordOrigin, r.resendDecree, append(origin, key.mergedNames...)...)
			}
			continue
		}
		if r.KeptBelow != 0 { // The key has older content and later writes, so it neither supersedes a lost write nor counts as unchanged.
			origin[0] = uint64(r.KeptBelow - 1)
		} else if key.isUnchanged {
			origin[1] = 1
		}
		if !r.IsCopy && !r.followsReplayedEntry(key) {
			addRecord(key, recordEntry, 0, uint64(r.Decree))
		}
		if addRecord(key, recordOrigin, r.source.machine.log.GetNextDecree(), append(origin, key.mergedNames...)...); key.hasCounter {
			addRecord(key, recordCopy, 0, uint64(r.Decree))
		}
	}
}

// appendReplayRecords completes the entry of a replay.
func (r *runner) appendReplayRecords(scopeKey []byte) {
	if len(r.keys) == 0 {
		r.keys = model.AppendSized(r.keys, scopeKey)
	}
	for _, operation := range r.replayRecords.operations {
		r.content = operation.Append(r.content, nil)
	}
}
