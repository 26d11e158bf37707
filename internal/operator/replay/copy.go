package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A checkpoint has no commands. The records with one decree are what is left of one transaction, and a copy writes them again.

const hiddenKeyReason = "it has the effect of a transaction with several keys, of which one may be in a lost block of the checkpoint; " +
	"--partial-transactions applies the others"

// storedKey is what a checkpoint has of one key of lossReplay.orderedKeys.
type storedKey struct {
	// record has no Operation if the checkpoint has only outcomes of the key.
	record api.QuarantinedWrite
	// elements is in the order of the names. Only those of lost writes have values.
	elements []api.QuarantinedWrite
	outcomes []api.QuarantinedWrite
}

func (c *lostCheckpoint) getStoredKey(key api.Text) *storedKey {
	if c.stored[string(key)] == nil {
		c.stored[string(key)] = &storedKey{}
	}
	return c.stored[string(key)]
}

func (r *lossReplay) mayBeLost(c *lostCheckpoint, record *api.QuarantinedWrite) bool {
	return record.TableDecree == 0 || r.findLossOfWrite(c.LastBallot, record.TableDecree) != nil
}

func isNumber(value []byte) bool {
	_, err := strconv.ParseFloat(string(value), 64)
	return err == nil
}

// readOwnedRecords stores the lost collections and outcomes of c. It adds their keys to r.orderedKeys, with each string that
// may be a counter or shares its decree with another record, even one in a lost block.
// keysByDecree has a key of each decree in the checkpoints so far.
func (r *lossReplay) readOwnedRecords(ctx context.Context, c *lostCheckpoint, keysByDecree map[model.Decree]string) error {
	var sharing []api.QuarantinedWrite
	for cursor := []byte{wire.CursorTables}; len(cursor) > 0 && cursor[0] == wire.CursorTables; {
		page, err := r.readPage(ctx, c.QuarantineItem, cursor)
		if err != nil {
			return err
		}
		cursor, c.omitted = page.Cursor, api.MergeKeyRanges(c.omitted, page.Omitted)
		for _, record := range page.Writes {
			r.noteRecord(c, &record)
			key, isLost := string(record.Key), r.mayBeLost(c, &record)
			switch stored := c.stored[key]; {
			case record.Operation == api.OperationOutcome && model.IsImportKey(record.Key) && !model.IsUserKey(record.Name):
				continue // The progress of an import is no write.
			case record.Operation == api.OperationOutcome && isLost && (len(record.Value) > 0 || !model.IsUserKey(record.Name)):
				c.getStoredKey(record.Key).outcomes = append(c.getStoredKey(record.Key).outcomes, record)
			case record.IsOwnedRecord():
				if stored == nil || record.Incarnation == 0 || record.Incarnation != stored.record.Incarnation {
					continue
				} else if !isLost {
					record.Value = nil
				}
				stored.elements = append(stored.elements, record)
			case record.Operation == api.OperationCollection && isLost:
				c.getStoredKey(record.Key).record = record
			}
			if !isLost || record.TableDecree == 0 && c.stored[key] == nil {
				continue
			}
			if record.SharedPrefix != 0 && !record.IsOwnedRecord() {
				sharing = append(sharing, api.QuarantinedWrite{Key: record.Key, SharedPrefix: record.SharedPrefix})
			}
			if other, isShared := keysByDecree[record.TableDecree]; isShared && other != key {
				r.orderedKeys[other], r.orderedKeys[key] = true, true
			} else if keysByDecree[record.TableDecree] = key; c.stored[key] != nil || isNumber(record.Value) {
				r.orderedKeys[key] = true
			}
		}
	}
	for _, record := range sharing {
		if record.MayShareTransaction(c.omitted) {
			r.orderedKeys[string(record.Key)] = true
		}
	}
	return nil
}

// copyBuilder makes the copies of one checkpoint.
type copyBuilder struct {
	*lossReplay
	checkpoint *lostCheckpoint
}

func (r *lossReplay) buildCopies(ctx context.Context, c *lostCheckpoint) ([]*lostTransaction, error) {
	b := copyBuilder{r, c}
	c.copies = map[model.Decree]*lostTransaction{}
	keys := slices.Sorted(maps.Keys(c.stored))
	for _, key := range keys {
		for _, outcome := range c.stored[key].outcomes {
			if t := b.getCopy(&outcome); model.IsUserKey(outcome.Name) {
				r.setOutcome(t, &outcome)
			} else {
				t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "the checkpoint includes the replay of an earlier lost write")
			}
		}
	}
	for _, key := range keys {
		switch stored := c.stored[key]; {
		case stored.record.Operation == "" || !r.mayBeLost(c, &stored.record):
		case stored.record.Operation != api.OperationCollection:
			t := b.getCopy(&stored.record)
			if t.addCopyCommand(newPlainCommand(&stored.record), stored.record.Value); stored.record.ExpiresAt != 0 {
				t.addCopyCommand(newExpiryCommand(stored.record.Key, stored.record.ExpiresAt), nil)
			}
		default:
			if err := b.addCollection(ctx, stored); err != nil {
				return nil, err
			}
		}
	}
	return slices.SortedFunc(maps.Values(c.copies), func(a, b *lostTransaction) int { return cmp.Compare(a.order.Decree, b.order.Decree) }), nil
}

// getCopy returns the transaction that has written record.
func (b copyBuilder) getCopy(record *api.QuarantinedWrite) *lostTransaction {
	decree := cmp.Or(record.TableDecree, b.checkpoint.CheckpointDecree)
	t := b.checkpoint.copies[decree]
	if t == nil {
		t = b.newTransaction(*b.newTableCandidate(b.checkpoint, api.QuarantinedWrite{Operation: api.OperationTransaction}, decree))
		t.request.Replay.IsCopy, b.checkpoint.copies[decree] = true, t
	}
	if record.Operation != api.OperationCollection && record.ValueBelow != 0 {
		t.ValueBelow = min(cmp.Or(t.ValueBelow, record.ValueBelow), record.ValueBelow)
	}
	if record.ExpiryBelow != 0 {
		t.ExpiryBelow = min(cmp.Or(t.ExpiryBelow, record.ExpiryBelow), record.ExpiryBelow)
	}
	if t.addKey(record.Key); record.TableDecree == 0 {
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "the checkpoint has no decree for one of its records")
	} else if api.ContainsKey(b.checkpoint.omitted, record.Key) {
		t.withholdTransaction(model.ReplayLookup, OutcomeDamaged, "a part of one of its keys is in a lost block of the checkpoint")
	} else if !b.AppliesPartialTransactions && record.MayShareTransaction(b.checkpoint.omitted) {
		t.withholdTransaction(model.ReplayLookup, OutcomeDamaged, hiddenKeyReason)
	} else if stored := b.checkpoint.stored[string(record.Key)]; stored != nil && stored.record.IsImporting {
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "an import had not finished one of its collections; run the import again")
	}
	return t
}

// addCopyCommand adds a command that assigns value. An increment replies with its sum, so the stored replies can exclude one.
func (t *lostTransaction) addCopyCommand(words [][]byte, value []byte) {
	replay := t.request.Replay
	// An EXPIRE or a PERSIST replies with 1, and stores the sum of a counter again.
	mayBeRewrite := string(words[0]) == "SET" && bytes.Contains(replay.Outcome, []byte(":1\r\n"))
	if isNumber(value) && (replay.Outcome == nil || mayBeRewrite || bytes.Contains(replay.Outcome, slices.Concat(value, []byte("\r\n")))) {
		replay.CounterIndexes = append(replay.CounterIndexes, len(t.request.Commands))
	}
	t.request.Commands = append(t.request.Commands, words)
}

func (b copyBuilder) addCollection(ctx context.Context, stored *storedKey) (err error) {
	header := &stored.record
	last := b.getCopy(header)
	guard := b.newGuard(last, header)
	if valueType := model.ParseValueType(header.Type); valueType == model.TypeList {
		last.hasList = true
		b.addItems(stored, &guard)
	} else if b.addMembers(stored, valueType); guard.Incarnation != 0 && b.mayLackDeletes(b.checkpoint) {
		guard.AbsentNames, err = b.listAbsentMembers(ctx, stored, valueType)
		if errors.Is(err, router.ErrInvalid) || errors.Is(err, router.ErrDamaged) {
			last.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "the checkpoint may lack lost deletes of elements: "+err.Error())
			err = nil
		}
	}
	last.addCopyCommand(newExpiryCommand(header.Key, header.ExpiresAt), nil)
	last.request.Replay.Guards = append(last.request.Replay.Guards, guard)
	return err
}

// addMembers puts the removals last, since they could otherwise empty a collection that has never been empty.
func (b copyBuilder) addMembers(stored *storedKey, valueType model.ValueType) {
	b.addMemberWrites(stored, valueType, false)
	b.addMemberWrites(stored, valueType, true)
}

func (b copyBuilder) addMemberWrites(stored *storedKey, valueType model.ValueType, isDeleted bool) {
	for _, element := range stored.elements {
		if isDeleted != (element.Operation == api.OperationElementDelete) {
			continue
		}
		words := command.FormatMemberWrite(valueType, element.Key, element.Name, element.Value, isDeleted)
		if words == nil || !b.mayBeLost(b.checkpoint, &element) {
			continue
		}
		value := element.Value
		if valueType == model.TypeSortedSet && !isDeleted {
			value = words[2]
		}
		b.getCopy(&element).addCopyCommand(words, value)
	}
}

var memberListings = map[model.ValueType][]string{model.TypeHash: {"HKEYS"}, model.TypeSet: {"SMEMBERS"}, model.TypeSortedSet: {"ZRANGE", "0", "-1"}}

// listAbsentMembers returns the names of the present members of which the checkpoint has no record.
func (b copyBuilder) listAbsentMembers(ctx context.Context, stored *storedKey, valueType model.ValueType) (names [][]byte, err error) {
	words := newWords(memberListings[valueType][0], stored.record.Key)
	for _, argument := range memberListings[valueType][1:] {
		words = append(words, []byte(argument))
	}
	query := model.Append(nil, &model.Transaction{Commands: [][][]byte{words}, Protocol: 2})
	response, err := b.Store.Execute(ctx, router.Request{Operation: wire.OperationQuery, Key: stored.record.Key, Value: query})
	if err != nil {
		return nil, err
	}
	for _, rest := command.CutToken(response.Value); len(rest) > 0; {
		var token command.Token
		token, rest = command.CutToken(rest)
		name := command.AppendMemberName(nil, token.Text)
		if _, isStored := slices.BinarySearchFunc(stored.elements, name, func(element api.QuarantinedWrite, name []byte) int {
			return bytes.Compare(element.Name, name)
		}); !isStored {
			names = append(names, name)
		}
	}
	return names, nil
}

// addItems accepts a list whose lost writes have only pushed items: their decrees then rise from the kept items towards both ends.
func (b copyBuilder) addItems(stored *storedKey, guard *model.ReplayGuard) {
	isLost := func(item api.QuarantinedWrite) bool { return b.mayBeLost(b.checkpoint, &item) }
	items := slices.DeleteFunc(stored.elements, func(item api.QuarantinedWrite) bool {
		return item.Operation == api.OperationElementDelete && !isLost(item)
	})
	getPosition := func(index int) int64 {
		position, _ := command.ParsePosition(items[index].Name)
		return position
	}
	start, end := 0, len(items)
	for start < end && isLost(items[start]) && (guard.Incarnation != 0 || getPosition(start) < 0) {
		start++
	}
	for start < end && isLost(items[end-1]) {
		end--
	}
	if start < end {
		guard.AbsentNames = [][]byte{command.AppendPosition(nil, getPosition(start)-1), command.AppendPosition(nil, getPosition(end-1)+1)}
	}
	slices.Reverse(items[:start])
	compareDecrees := func(a, b api.QuarantinedWrite) int { return cmp.Compare(a.TableDecree, b.TableDecree) }
	hasOnlyPushes := int64(len(items)) == stored.record.Length && (start < end) == (guard.Incarnation != 0) && !slices.ContainsFunc(items[start:end], isLost) &&
		slices.IsSortedFunc(items[:start], compareDecrees) && slices.IsSortedFunc(items[end:], compareDecrees)
	for index, item := range items {
		if !isLost(item) {
			continue
		}
		name := "RPUSH"
		if index < start {
			name = "LPUSH"
		}
		b.getCopy(&item).addCopyCommand(newWords(name, item.Key, item.Value), nil)
	}
	if !hasOnlyPushes {
		b.getCopy(&stored.record).withholdTransaction(model.ReplayLookup, OutcomeUndecidable, model.ReplayRemovedElement.String())
	}
}
