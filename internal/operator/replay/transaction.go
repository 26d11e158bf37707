package replay

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clockMargin allows for the difference between the wall clock that has dated an approval or an entry, and the cluster time.
const clockMargin = time.Hour

// lostTransaction is a lost write of a key of lossReplay.orderedKeys, or all records of one decree in a checkpoint.
type lostTransaction struct {
	candidate
	request model.Transaction
	// keys has each key once. The first is the scope of any idempotency ID.
	keys []api.Text
	// results has the new state of each key that a log entry writes.
	results    []api.QuarantinedWrite
	setsExpiry bool
	// expiryKeys lists the keys of the commands that only change an expiry, or that an import has skipped. The results state their effects.
	expiryKeys []string
	// withheld is the outcome, with reason, if the primary answers model.ReplayWithheld.
	withheld Outcome
	reason   string
	// following lists the copies that are sent in one request with this one. Each of them has isFollowing.
	following   []*lostTransaction
	isFollowing bool
	// hasList is set for the copy that has the header of a list.
	hasList bool
	// maskedFile is Result.MaskedFile.
	maskedFile string
}

func newWords(name string, arguments ...[]byte) [][]byte {
	return append([][]byte{[]byte(name)}, arguments...)
}

func newExpiryCommand(key []byte, expiresAt model.ClusterTime) [][]byte {
	if expiresAt == 0 {
		return newWords("PERSIST", key)
	}
	return newWords("PEXPIREAT", key, strconv.AppendInt(nil, int64(expiresAt), 10))
}

func (t *lostTransaction) addKey(key api.Text) {
	if !slices.ContainsFunc(t.keys, func(other api.Text) bool { return string(other) == string(key) }) {
		t.keys = append(t.keys, key)
	}
}

// withholdTransaction limits the replay of t to mode, unless that is already as strict.
func (t *lostTransaction) withholdTransaction(mode model.ReplayMode, outcome Outcome, reason string) {
	if t.request.Replay.Mode < mode {
		t.request.Replay.Mode, t.withheld, t.reason = mode, outcome, reason
	}
}

func (r *lossReplay) newTransaction(write candidate) *lostTransaction {
	r.boundWrite(&write)
	replay := &model.Replay{Decree: write.order.Decree, Branch: write.loss.LastBallot, Since: min(write.since, write.order.Decree)}
	if write.loss.LastBallot != 0 {
		replay.ContinuedThrough = write.loss.BestCopy.Decree
	}
	if r.findLoss(func(loss *api.Loss) bool { return loss != write.loss && loss.LastDecree != 0 }) != nil {
		replay.LossEnd = write.loss.LastDecree
	}
	t := &lostTransaction{candidate: write, request: model.Transaction{Protocol: 2, Replay: replay}}
	switch {
	case write.Operation == api.OperationDamaged:
		t.withholdTransaction(model.ReplayLookup, OutcomeDamaged, "no node has its content")
	case isUnproven(&write):
		t.withholdTransaction(model.ReplayLookup, OutcomeUnproven, "it was in flight under an earlier primary")
	case write.hasForeignVersion || write.isUncertain:
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "it is of another history than the partition's, so its order is unknown")
	case !write.isCommitted && r.CommittedOnly:
		t.withholdTransaction(model.ReplayLookup, OutcomeExcluded, "it was in flight")
	case write.order.Decree <= write.loss.BestCopy.Decree && len(write.loss.DamagedDecrees) > 0:
		t.withholdTransaction(model.ReplayExact, OutcomeUndecidable, "a later write of one of its keys may include its effect")
	}
	return t
}

// setOutcome gives t the idempotency ID of outcome. A resend that has an effect follows the approval.
func (r *lossReplay) setOutcome(t *lostTransaction, outcome *api.QuarantinedWrite) {
	t.request.IdempotencyID, t.request.Replay.Outcome = outcome.Name, outcome.Value
	t.keys = slices.Insert(slices.DeleteFunc(t.keys, func(key api.Text) bool { return string(key) == string(outcome.Key) }), 0, outcome.Key)
	approval := r.findApproval(t.loss)
	t.request.Replay.ResendExpiry = max(outcome.ExpiresAt, model.ClusterTime(approval.Time.Add(model.IdempotencyRetention-clockMargin).UnixMilli()))
}

func (r *lossReplay) newGuard(t *lostTransaction, header *api.QuarantinedWrite) model.ReplayGuard {
	guard := model.ReplayGuard{Key: header.Key, Incarnation: header.Incarnation}
	if r.findLossOfWrite(t.order.Ballot, header.Incarnation) != nil {
		guard.Incarnation, guard.LostIncarnation = 0, header.Incarnation
	}
	return guard
}

// convertEntry returns the transaction that repeats a log entry.
func (r *lossReplay) convertEntry(entry *candidate) *lostTransaction {
	t := r.newTransaction(*entry)
	if entry.Transaction == nil {
		t.keys, t.results = []api.Text{entry.Key}, []api.QuarantinedWrite{entry.QuarantinedWrite}
		t.request.Commands = [][][]byte{newPlainCommand(&entry.QuarantinedWrite)}
		return t
	}
	content := entry.Transaction
	t.request.Protocol, t.request.Seed = content.Protocol, content.Seed
	for _, key := range content.Watched {
		t.request.Watches = append(t.request.Watches, model.Watch{Key: key})
	}
	t.addCommands(content)
	keys, _, _ := command.ListKeys(&t.request, nil) // The primary has run these commands.
	for _, key := range keys {
		t.addKey(key)
	}
	for _, result := range content.Results {
		if t.addKey(result.Key); result.Operation == api.OperationOutcome {
			r.setOutcome(t, &result)
			continue
		}
		if t.results = append(t.results, result); result.Operation == api.OperationCollection {
			t.request.Replay.Guards = append(t.request.Replay.Guards, r.newGuard(t, &result))
		}
	}
	if content.Replay != nil { // A further approval has lost a replay, whose original may be in another item.
		t.request.Replay.Decree, t.request.Replay.Branch = content.Replay.Decree, content.Replay.Branch
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "it is the replay of an earlier lost write, which has not been replayed again")
	}
	if !t.isCommitted && len(t.request.IdempotencyID) == 0 {
		t.withholdTransaction(model.ReplayExact, OutcomeUndecidable, "it was in flight without an idempotency ID, so a later write may be its retry")
	}
	return t
}

func newPlainCommand(write *api.QuarantinedWrite) [][]byte {
	if write.Operation == api.OperationSet {
		return newWords("SET", write.Key, write.Value)
	}
	return newWords("DEL", write.Key)
}

// addCommands omits the commands that have failed, and those that only change an expiry.
func (t *lostTransaction) addCommands(content *api.QuarantinedTransaction) {
	replies := []byte(content.Replies)
	t.request.Replay.ResultHash = 1
	for _, texts := range content.Commands {
		words := make([][]byte, len(texts))
		for index, text := range texts {
			words[index] = text
		}
		var reply []byte
		reply, replies = command.CutReplies(replies, 1)
		switch changes := command.SplitChanges(words); {
		case command.IsKeyword(words[0], command.NameLoad) && command.HasError(reply):
			t.expiryKeys = append(t.expiryKeys, string(words[1]))
		case len(changes) == 0 || command.HasError(reply):
		case changes[0].Effect == command.EffectExpiry && string(reply) == ":1\r\n" && isPastExpiry(words, t.Time):
			t.request.Commands = append(t.request.Commands, newWords("DEL", words[1]))
		case changes[0].Effect == command.EffectExpiry:
			t.setsExpiry, t.expiryKeys = true, append(t.expiryKeys, string(words[1]))
		default:
			t.request.Commands = append(t.request.Commands, words)
			t.request.Replay.ResultHash += command.HashCumulativeReply(words, reply)
		}
	}
}

// isPastExpiry reports whether a valid command gives its key an expiry that has passed at now, and so deletes it.
func isPastExpiry(words [][]byte, now time.Time) bool {
	spec, _ := command.FindSpec(words)
	options, _, _ := spec.ParseOptions(words[1:])
	return options != nil && (options.ExpiryKind == wire.ExpiryRelative && options.Expiry <= 0 ||
		options.ExpiryKind == wire.ExpiryAbsolute && options.Expiry <= now.Add(-clockMargin).UnixMilli())
}

// addExpiries ends each of transactions, which are in order, with the absolute expiries of its keys. An expiry that a later lost write has
// extended in time is replaced by the extended one, since it could otherwise remove the key between the two.
func addExpiries(transactions []*lostTransaction) {
	type laterWrite struct{ time, expiresAt model.ClusterTime }
	laterWrites := map[string]laterWrite{}
	for _, t := range slices.Backward(transactions) {
		for _, result := range t.results {
			if t.Transaction != nil && result.Operation == api.OperationDelete && result.ValueBelow != 0 {
				delete(laterWrites, string(result.Key)) // With the writes of an earlier loss, the collection would have stayed, with its expiry.
				continue
			}
			expiresAt := result.ExpiresAt
			if (t.setsExpiry || expiresAt != 0) && t.precedesLoss(result.ExpiryBelow) {
				t.request.Replay.HasKeptState = true
			}
			if later, isFound := laterWrites[string(result.Key)]; isFound && later.time < expiresAt && t.request.Replay.Mode != model.ReplayLookup {
				expiresAt = later.expiresAt
			}
			if t.request.Replay.Mode != model.ReplayLookup {
				laterWrites[string(result.Key)] = laterWrite{model.ClusterTime(t.Time.UnixMilli()), expiresAt}
			}
			if t.setsExpiry && result.Operation == api.OperationDelete {
				t.request.Commands = append(t.request.Commands, newWords("DEL", result.Key))
			} else if t.setsExpiry || result.ExpiresAt != 0 {
				t.request.Commands = append(t.request.Commands, newExpiryCommand(result.Key, expiresAt))
			}
		}
	}
}

// addTransactionKeys adds the keys of the transactions among entries to r.orderedKeys.
func (r *lossReplay) addTransactionKeys(entries []*candidate) {
	for _, entry := range entries {
		if entry.Transaction != nil {
			for _, key := range r.convertEntry(entry).keys {
				r.orderedKeys[string(key)] = true
			}
		}
	}
}

// listTransactions returns the lost writes of r.orderedKeys, oldest first. copies and sources are the results of listCopies.
func (r *lossReplay) listTransactions(entries []*candidate, sources []*lostCheckpoint, copies []*lostTransaction) []*lostTransaction {
	transactions := copies
	for _, entry := range entries {
		t := r.convertEntry(entry)
		index := slices.IndexFunc(sources, func(c *lostCheckpoint) bool { return r.includesWrite(c, entry) })
		if index < 0 || sources[index].supersedeTransaction(t) {
			transactions = append(transactions, t)
		}
	}
	for _, t := range transactions {
		if slices.ContainsFunc(sources, func(c *lostCheckpoint) bool {
			return slices.ContainsFunc(t.keys, func(key api.Text) bool { return api.ContainsKey(c.omitted, key) })
		}) {
			t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "a lost block may have an earlier write of one of its keys")
		} else if !r.AppliesPartialTransactions && slices.ContainsFunc(sources, func(c *lostCheckpoint) bool { return t.MayShareTransaction(c.omitted) }) {
			t.withholdTransaction(model.ReplayLookup, OutcomeDamaged, hiddenKeyReason) // A plain expiry stores the value of such a transaction again.
		}
	}
	slices.SortStableFunc(transactions, func(a, b *lostTransaction) int {
		return cmp.Or(r.compareAge(&a.candidate, &b.candidate), cmp.Compare(a.order.Ballot, b.order.Ballot))
	})
	r.withholdUndoneIncrements(transactions)
	withholdOutdatedResults(transactions)
	markPredecessorsOfOtherLosses(transactions)
	addExpiries(transactions)
	return transactions
}
