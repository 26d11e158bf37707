package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The oracle runs the clients' commands on a transaction.Memory, in the order of the entries that carry their write identifiers. It uses
// no put or delete of an entry, and no table. Every answer must equal the model's, unless an approved report names a key of the parcel. Even
// then, no collection may show another number of elements than its length.

type entryPosition struct {
	partition model.PartitionID
	decree    model.Decree
}

// historyEntry is an entry of any branch of a partition's history.
type historyEntry struct {
	model.Entry
	// previous and parcels are valid once isResolved is set. parcels is nil if the chain of digests is broken.
	isResolved bool
	previous   *historyEntry
	parcels    map[*parcel]parcelState
	// replies holds the model's replies to the entry's transaction, and violation tells why that should have no entry.
	replies, violation string
}

// parcelState is the immutable model of one parcel.
type parcelState struct {
	records map[string]transaction.Record
	// outcomes maps idempotency IDs to their entries.
	outcomes map[string]*historyEntry
}

type transactionOracle struct {
	entries map[entryPosition][]*historyEntry
}

// addEntry keeps a copy of entry. One decree may have entries of several ballots, and damaged forms of those.
func (o *transactionOracle) addEntry(partition model.PartitionID, entry model.Entry) {
	position := entryPosition{partition, entry.Decree}
	if !slices.ContainsFunc(o.entries[position], func(known *historyEntry) bool {
		return known.Digest == entry.Digest && known.Kind == entry.Kind && len(known.Value) == len(entry.Value)
	}) {
		entry.Key, entry.Value = bytes.Clone(entry.Key), bytes.Clone(entry.Value)
		o.entries[position] = append(o.entries[position], &historyEntry{Entry: entry})
	}
}

// findHistory returns the resolved entry at decree that isSelected accepts, or nil.
func (s *schedule) findHistory(partition model.PartitionID, decree model.Decree, isSelected func(*historyEntry) bool) *historyEntry {
	candidates := s.oracle.entries[entryPosition{partition, decree}]
	if decree == 0 {
		candidates = []*historyEntry{{isResolved: true, parcels: map[*parcel]parcelState{}}}
	}
	for _, entry := range candidates {
		if isSelected(entry) && s.resolveEntry(partition, entry) {
			return entry
		}
	}
	return nil
}

// resolveEntry reports whether the model has the state after entry.
func (s *schedule) resolveEntry(partition model.PartitionID, entry *historyEntry) bool {
	if entry.isResolved {
		return entry.parcels != nil
	}
	entry.isResolved = true
	entry.previous = s.findHistory(partition, entry.PreviousDecree(), func(previous *historyEntry) bool {
		return entry.ComputeDigest(partition, previous.Digest) == entry.Digest
	})
	if entry.previous == nil {
		return false
	}
	if entry.parcels = entry.previous.parcels; entry.Write.Writer == 0 || s.clients.calls[entry.Write.Sequence-1].Transaction == nil {
		return true
	}
	call := s.clients.calls[entry.Write.Sequence-1].Transaction
	before := entry.parcels[call.parcel]
	after := parcelState{outcomes: before.outcomes}
	var isUnchanged bool
	if entry.replies, isUnchanged, after.records = runModel(before, call, entry.Decree); !isUnchanged {
		entry.violation = "a watched key has changed"
	}
	if id := string(call.IdempotencyID); before.outcomes[id] != nil && !s.mayOutcomeHaveExpired(before.outcomes[id], entry) {
		entry.violation = "an earlier entry has the idempotency ID"
	} else if id != "" {
		after.outcomes = map[string]*historyEntry{}
		maps.Copy(after.outcomes, before.outcomes)
		after.outcomes[id] = entry
	}
	entry.parcels = maps.Clone(entry.parcels)
	entry.parcels[call.parcel] = after
	return true
}

// mayOutcomeHaveExpired reports whether several wrong clocks had moved the cluster time beyond the retention of first's idempotency ID
// when repetition was executed. The expiry of the repetition's own outcome tells that time, unless it has none.
func (s *schedule) mayOutcomeHaveExpired(first, repetition *historyEntry) bool {
	executedAt := s.GetState().Time
	if expiresAt := repetition.findOutcomeExpiry(); expiresAt != 0 {
		executedAt = min(executedAt, expiresAt-model.ClusterTime(model.IdempotencyRetention.Milliseconds()))
	}
	return s.wallClocks.worst == history.ManyClocksWrong && executedAt.HasPassed(first.findOutcomeExpiry())
}

// findOutcomeExpiry returns the expiry of the entry's idempotency ID, or 0.
func (e *historyEntry) findOutcomeExpiry() model.ClusterTime {
	for _, operation := range e.Operations() {
		if operation.Type == model.TypeOutcome {
			return operation.ExpiresAt
		}
	}
	return 0
}

// runModel executes call at decree, and reports whether its watched keys were unchanged.
func runModel(state parcelState, call *TransactionCall, decree model.Decree) (replies string, isUnchanged bool, records map[string]transaction.Record) {
	memory := transaction.Memory{Records: maps.Clone(state.records), Decree: decree - 1}
	err := memory.Run(func(t *transaction.Transaction) {
		isUnchanged = !slices.ContainsFunc(call.Watches, func(watch model.Watch) bool { return !t.OpenKey(watch.Key).IsUnchanged(watch.Version) })
		replies = string(command.Execute(t, call.Commands, call.Protocol, nil))
	})
	if err != nil {
		panic(err)
	}
	return replies, isUnchanged, memory.Records
}

func isIncomplete(response *wire.Response) bool {
	return response.Status == wire.StatusDamaged && strings.Contains(response.Detail, transaction.ErrIncomplete.Error())
}

// isReported reports whether an approved report has a key of p in a lost block, or a damaged entry of p.
func (s *schedule) isReported(p *parcel) bool {
	for _, report := range s.checker.partitions[p.partition].reports {
		if slices.ContainsFunc(p.listKeys(), func(key string) bool { return report.IsInLostBlock([]byte(key)) }) {
			return true
		}
		for entry, call := range s.clients.observed {
			if call.Key == p.count && model.ContainsDecree(report.DamagedDecrees, entry.decree) {
				return true
			}
		}
	}
	return false
}

// checkTransactions reads every parcel, and compares all answers with the model.
func (s *schedule) checkTransactions() error {
	if err := cmp.Or(s.readParcels(), s.Err()); err != nil {
		return err
	}
	isReported := map[*parcel]bool{}
	for _, p := range s.parcels {
		isReported[p] = s.isReported(p)
		s.Coverage[fmt.Sprint("parcel in a report: ", isReported[p])]++
	}
	for _, call := range s.clients.calls {
		if call.Transaction == nil {
			continue
		}
		var err error
		if call.IsOK() && call.Operation == wire.OperationQuery {
			err = checkLengths(call.Transaction.Replies)
		}
		if err == nil && !isReported[call.Transaction.parcel] {
			err = s.checkAnswer(call)
		}
		if err != nil {
			return fmt.Errorf("operation %d on %s, sent at %v and answered at %v: %w", call.Operation, call.Key, call.sentAt, call.answeredAt, err)
		}
	}
	return nil
}

// checkLengths takes the replies to parcel.newQuery.
func checkLengths(replies string) error {
	for rest := []byte(replies); rest[0] == redcon.Integer; {
		lengthSize, length := redcon.ReadNextRESP(rest)
		elementsSize, elements := redcon.ReadNextRESP(rest[lengthSize:])
		if length.Int() != int64(elements.Count) {
			return fmt.Errorf("a collection has the length %d, and shows %d elements", length.Int(), elements.Count)
		}
		rest = rest[lengthSize+elementsSize:]
	}
	return nil
}

func (s *schedule) checkAnswer(call *Call) error {
	response := &call.Response
	switch {
	case isIncomplete(response):
		return fmt.Errorf("no approved report names the parcel: %s", response.Detail)
	case response.Status == wire.StatusInvalid && s.options.Version == 0:
		return fmt.Errorf("a valid request is refused: %s", response.Detail)
	case !call.IsOK():
		return nil
	case response.Decree == 0:
		return s.checkRead(call)
	}
	entry := s.findHistory(call.Partition, response.Decree, func(entry *historyEntry) bool { return entry.Ballot == response.Ballot })
	switch {
	case entry == nil:
		s.Coverage["transaction with an unobserved history"]++
	case entry.violation != "":
		return fmt.Errorf("decree %d was assigned, although %s", entry.Decree, entry.violation)
	case entry.replies != call.Transaction.Replies:
		return fmt.Errorf("decree %d has the replies %.200q, expected %.200q", entry.Decree, call.Transaction.Replies, entry.replies)
	case response.Found && entry.parcels[call.Transaction.parcel].outcomes[string(call.Transaction.IdempotencyID)] != entry:
		return fmt.Errorf("decree %d has another idempotency ID", entry.Decree)
	default:
		s.Coverage[fmt.Sprint("checked transaction, duplicate: ", response.Found)]++
	}
	return nil
}

// checkRead requires that an answer without an entry is that of a committed state, which has each write that was acknowledged before.
func (s *schedule) checkRead(call *Call) error {
	sent := call.Transaction
	hasLoss := len(s.checker.partitions[call.Partition].reports) > 0
	if sent.served.Decree < sent.floor && !hasLoss {
		return fmt.Errorf("its server had committed decree %d, and %d was acknowledged before", sent.served.Decree, sent.floor)
	}
	entry := s.findHistory(call.Partition, sent.served.Decree, func(entry *historyEntry) bool { return entry.Digest == sent.served.Digest })
	if entry == nil {
		s.Coverage["read with an unobserved history"]++
		return nil
	}
	for ; entry != nil && (entry.Decree >= sent.floor || hasLoss); entry = entry.previous {
		replies, isUnchanged, _ := runModel(entry.parcels[sent.parcel], sent, entry.Decree+1)
		if isAborted := call.Response.Verdict == wire.VerdictFails; isAborted && !isUnchanged || !isAborted && replies == sent.Replies {
			s.Coverage[fmt.Sprint("checked read, aborted: ", isAborted)]++
			return nil
		}
	}
	return fmt.Errorf("no state from decree %d to %d gives verdict %d and the replies %.400q", sent.floor, sent.served.Decree, call.Response.Verdict, sent.Replies)
}
