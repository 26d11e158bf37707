package kv

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A write is evaluated against the end of the log, in the step that assigns its decree. The entry holds the result: a
// set, a delete or the operations of a transaction, and what a retry must be answered. A write that changes nothing is a read.

// Write is one attempt of a client's write, or of a query.
type Write struct {
	// Entry is the request as a set, until Evaluate makes it the result. It refers to the request's buffers.
	Entry     model.Entry
	operation wire.Operation
	options   *wire.Options
	// stored is nil unless the key has just been read from the tables.
	stored *storedVersion
	// reads is nil unless a run of a transaction has missed a record.
	reads *tableReads
	// awaitsIndex is set if the last Evaluate has found the index of the log incomplete.
	awaitsIndex bool
}

// storedVersion is what the tables of manifest hold for the key of a write.
type storedVersion struct {
	table.Version
	manifest *model.Manifest
}

// SetRequest initializes a zero Write.
func (w *Write) SetRequest(request *wire.Request) {
	w.operation, w.options = request.Operation, request.Options
	w.Entry = model.Entry{Kind: model.EntrySet, Key: request.Key, Value: request.Value, Write: request.Write, Lag: request.Lag}
}

// IsBlind reports whether Entry is final without Evaluate.
func (w *Write) IsBlind() bool { return w.operation == wire.OperationSet && w.options == nil }

// HasTransaction reports whether Evaluate runs commands.
func (w *Write) HasTransaction() bool { return w.operation.HasTransaction() }

// ReleaseStoredValue frees what LoadStoredValue has read.
func (w *Write) ReleaseStoredValue() { w.stored, w.reads = nil, nil }

// Outcome tells the caller of Evaluate how to continue.
type Outcome uint8

const (
	// OutcomeNeedsTables asks for LoadStoredValue, and then another Evaluate.
	OutcomeNeedsTables Outcome = iota
	// OutcomeAwaitsExpiry asks for AwaitExpiry of Result.StoredExpiry, and then another Evaluate.
	OutcomeAwaitsExpiry
	// OutcomeRefused ends the attempt with Result.Response.
	OutcomeRefused
	// OutcomeUnchanged has no entry. Result.Response holds once Result.Barrier is committed.
	OutcomeUnchanged
	// OutcomeSet, OutcomeRewrite and OutcomeDelete have made Write.Entry final. A rewrite repeats the stored value, and a
	// delete adds no value.
	OutcomeSet
	OutcomeRewrite
	OutcomeDelete
	// OutcomeConfirmation has made Write.Entry a rewrite that changes nothing, and has no write ID. Result.Response holds once that is committed.
	OutcomeConfirmation
)

// Result holds the details of an Outcome.
type Result struct {
	Response wire.Response
	Barrier  model.Decree
	// StoredExpiry and StoredSize describe the value that the write has found.
	StoredExpiry model.ClusterTime
	StoredSize   int
	// AddedSize is the bytes of stored values that the entry holds.
	AddedSize int
	// ElementKeySize is the bytes of the table keys of the elements that a transaction writes or deletes.
	ElementKeySize int
}

// Evaluate executes write against the end of the log, and fills the zero result. It changes no state: a final entry takes
// effect if the caller appends a copy of it before the next call.
func (m *Machine) Evaluate(write *Write, wait ExpiryWait, result *Result) Outcome {
	if m.log.GetLossMark() != 0 {
		m.getFirstDecreeAfterLoss() // The result must not exceed the decree of this write.
	}
	if write.operation.HasTransaction() {
		return m.evaluateTransaction(write, wait, result)
	}
	current, isRead := table.Version{}, true
	if write.operation != wire.OperationSet || write.options.ReadsKey() {
		current, isRead = m.findNewestVersion(write)
	}
	switch {
	case !isRead:
		return OutcomeNeedsTables
	case m.env.isExpiryUnsettled(wait, m.env.CommittedTime, current.ExpiresAt):
		result.StoredExpiry = current.ExpiresAt
		return OutcomeAwaitsExpiry
	default:
		current.ApplyTime(m.env.CommittedTime)
		return m.decideWrite(write, cmp.Or(write.options, &wire.Options{}), &current, result)
	}
}

// findNewestVersion returns the state of write's key at the end of the log. It returns false if that needs the disk, or a
// later iteration of the event loop.
func (m *Machine) findNewestVersion(write *Write) (table.Version, bool) {
	if write.awaitsIndex = !m.ExtendKeyIndex(true); write.awaitsIndex {
		return table.Version{}, false
	}
	if version, isFound := m.findLoggedVersion(write.Entry.Key); isFound {
		return version, true
	}
	if write.stored != nil && write.stored.manifest == m.log.GetManifest() {
		return write.stored.Version, true
	}
	return m.findCachedVersion(write.Entry.Key)
}

// LoadHandler receives the end of LoadStoredValue.
type LoadHandler interface{ HandleLoaded(err error) }

// LoadStoredValue reads what Evaluate has missed from the tables into write.
func (m *Machine) LoadStoredValue(write *Write, handler LoadHandler) {
	if write.reads != nil {
		write.reads.load(m, handler.HandleLoaded)
		return
	}
	if write.awaitsIndex {
		m.env.AwaitIndexBudget(func() { handler.HandleLoaded(nil) })
		return
	}
	stored := &storedVersion{manifest: m.log.GetManifest()}
	m.env.Tables.LookupForClient(m.partition, m.log.GetReadManifest(), write.Entry.Key, func(version table.Version, err error) {
		if err == nil {
			stored.Version, write.stored = version, stored
		}
		handler.HandleLoaded(err)
	})
}

// decideWrite completes the entry that write makes of the key's state current, or finds that it makes none.
func (m *Machine) decideWrite(write *Write, options *wire.Options, current *table.Version, result *Result) Outcome {
	response := &result.Response
	expiresAt, hasPassed, isKnown := m.env.computeExpiry(options, current)
	if !isKnown {
		response.Status, response.Detail = wire.StatusTryAgain, m.env.describeUnknownExpiry()
		return OutcomeRefused
	}
	if current.Type.IsCollection() && needsString(options) {
		*response, result.Barrier = wrongTypeResponse, current.Decree
		return OutcomeUnchanged
	}
	response.Found, response.Verdict = current.Exists, evaluateCondition(options, current, expiresAt)
	if 0 < options.ReturnedSizeLimit && options.ReturnedSizeLimit < len(current.Value) {
		response.Verdict, response.ValueSize = wire.VerdictValueTooLarge, len(current.Value)
	} else if options.ReturnsValue {
		response.Value = current.Value
	}
	if write.operation == wire.OperationExpire && !current.Exists {
		response.Verdict = wire.VerdictFails
	}
	if inheritance, isNeeded := m.findConfirmation(write.operation, options, current, response.Verdict); isNeeded {
		write.Entry = model.Entry{Kind: model.EntrySet, Key: write.Entry.Key, Value: current.Value, ExpiresAt: current.ExpiresAt}
		result.StoredSize, result.AddedSize = len(current.Value), len(current.Value)
		finishRewrite(&write.Entry, current, inheritance)
		return OutcomeConfirmation
	}
	if response.Verdict != wire.VerdictHolds {
		result.Barrier = current.Decree
		return OutcomeUnchanged
	}
	result.StoredExpiry, result.StoredSize, result.AddedSize = current.ExpiresAt, len(current.Value), len(response.Value)
	entry := &write.Entry
	entry.Existed, entry.Previous = current.Exists, string(response.Value)
	switch {
	case write.operation == wire.OperationDelete || hasPassed:
		entry.Kind, entry.Value = model.EntryDelete, nil
		return OutcomeDelete
	case write.operation == wire.OperationExpire:
		entry.Value, entry.ExpiresAt, result.AddedSize = current.Value, expiresAt, result.AddedSize+len(current.Value)
		finishRewrite(entry, current, model.Inheritance{Value: m.getInheritance(current).Value})
		return OutcomeRewrite
	default:
		if entry.ExpiresAt = expiresAt; options.ExpiryKind == wire.ExpiryKeep {
			setAnnotations(entry, model.Annotations{Inheritance: model.Inheritance{Expiry: m.getInheritance(current).Expiry}})
		}
		return OutcomeSet
	}
}

// getInheritance returns what a write stores that keeps the value and the expiry of current.
func (m *Machine) getInheritance(current *table.Version) model.Inheritance {
	if m.log.GetLossMark() == 0 {
		return model.Inheritance{}
	}
	return current.GetAssignments()
}

// getFirstDecreeAfterLoss returns a decree from which on each write follows every approved loss, and is no replay.
func (m *Machine) getFirstDecreeAfterLoss() model.Decree {
	if scope := m.getHistoryScope(); scope != m.firstDecreeScope {
		m.firstDecree, m.firstDecreeScope = m.log.GetNextDecree(), scope
	}
	return m.firstDecree
}

// finishRewrite completes entry, which is a plain set of the value of current.
func finishRewrite(entry *model.Entry, current *table.Version, inheritance model.Inheritance) {
	if current.Type.IsCollection() {
		setHeaderExpiry(entry, current.Type, inheritance)
	} else {
		setAnnotations(entry, model.Annotations{Inheritance: inheritance, SharedPrefix: current.SharedPrefix})
	}
}

// setAnnotations adds annotations to entry, which is the plain set of a string. Only the operation of a transaction can hold them.
func setAnnotations(entry *model.Entry, annotations model.Annotations) {
	operation := entry.GetOperation(0)
	operation.Annotations = annotations
	converted := model.NewOperationEntry(operation)
	entry.Kind, entry.Key, entry.Value, entry.ExpiresAt = converted.Kind, converted.Key, converted.Value, converted.ExpiresAt
}

// findConfirmation reports whether a write that has not changed current is stored, and with which inheritance. Its condition may have failed
// only because an earlier write is lost, which a replay must then not apply without a review.
func (m *Machine) findConfirmation(operation wire.Operation, options *wire.Options, current *table.Version, verdict wire.Verdict) (model.Inheritance, bool) {
	if verdict != wire.VerdictFails || !current.Exists || options.Condition == wire.ConditionUnchanged || m.log.GetLossMark() == 0 {
		return model.Inheritance{}, false
	}
	inheritance := m.getInheritance(current)
	if operation == wire.OperationExpire && options.Condition == wire.ConditionExpiring && options.ExpiryKind == wire.ExpiryNone { // A PERSIST is an assignment.
		return model.Inheritance{Value: inheritance.Value}, true
	}
	return inheritance.Confirm(current.Type, options.Condition == wire.ConditionAbsent, current.Decree, m.getFirstDecreeAfterLoss())
}
