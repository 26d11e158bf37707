package kv

import (
	"cmp"
	"errors"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxDiscardedCount bounds source.discardedCount.
const maxDiscardedCount = model.MaxTransactionReadCount

var errTimeNotAgreed = errors.New("too few wall clocks agree on the time for a relative expiry")

// source is the transaction.Source of one run: the state at the end of the log, from memory alone. What that lacks is noted in
// reads, and reads as absent.
type source struct {
	machine *Machine
	// entries is the log, and index covers all of it.
	entries []model.Entry
	index   *transactionIndex
	reads   tableReads
	wait    ExpiryWait
	// barrier is the highest decree of the keys that the run has read. It covers their elements.
	barrier model.Decree
	// storedExpiry is an expiry of one of those keys, or 0. unsettledExpiry is one that the run must await.
	storedExpiry, unsettledExpiry model.ClusterTime
	// relativeExpiry is the last result of ComputeExpiry.
	relativeExpiry model.ClusterTime
	// storedSize is the size of their values.
	storedSize int
	// discardedCount and discardedSize measure the elements that the run has visited for ranges that it has then missed.
	discardedCount, discardedSize int
	err                           error
	// tableKey is a buffer.
	tableKey []byte
}

func (s *source) CheckKey(key []byte) error { return s.machine.log.CheckKey(key) }
func (s *source) GetLossMark() uint64       { return s.machine.log.GetLossMark() }

func (s *source) GetFirstDecreeAfterLoss() model.Decree { return s.machine.getFirstDecreeAfterLoss() }

func (s *source) FindRecord(key []byte) transaction.Record {
	version := s.findKeyVersion(key)
	if version.Type != model.TypeString { // The elements of a collection have their own.
		version.SharedPrefix = 0
	}
	// transaction.Key.ConfirmCondition stores a delete also for a key of which the tables have no record.
	inherited := version.Inheritance.Expiry
	hasRecord := !version.IsDecreeBound && (!inherited.HasFlag(model.AssignmentIsBound) || !inherited.HasFlag(model.AssignmentIsModified))
	inheritance := s.machine.getInheritance(&version)
	// An expired record that has inherited its expiry is the only evidence of the writes that have expired with it.
	if !version.Exists && (version.Inheritance.Value.HasFlag(model.AssignmentFollowsExpiry) ||
		inherited != 0 && inherited.MayPrecedeLoss(s.GetFirstDecreeAfterLoss())) {
		inheritance.Value = inheritance.Value.AddFlag(model.AssignmentFollowsExpiry)
	}
	return transaction.Record{
		Type: version.Type, Value: version.Value, ExpiresAt: version.ExpiresAt, Decree: version.Decree,
		IsRemoved: !version.Exists && version.Decree != 0 && hasRecord, Inheritance: inheritance,
		SharedPrefix: version.SharedPrefix,
	}
}

func (s *source) findKeyVersion(key []byte) (version table.Version) {
	env := s.machine.env
	if logged := s.index.findKey(key); logged != nil {
		version = logged.newest.getVersion(s.entries)
	} else {
		version = s.reads.findVersion(s.machine, key)
		s.storedSize += s.reads.omittedSizes[string(key)]
	}
	if env.isExpiryUnsettled(s.wait, env.CommittedTime, version.ExpiresAt) {
		s.unsettledExpiry = max(s.unsettledExpiry, version.ExpiresAt)
	}
	version.ApplyTime(env.CommittedTime)
	s.barrier, s.storedExpiry, s.storedSize = max(s.barrier, version.Decree), cmp.Or(s.storedExpiry, version.ExpiresAt), s.storedSize+len(version.Value)
	return version
}

// hasStoredElements reports whether the checkpoint may have elements of collection.
func (s *source) hasStoredElements(collection transaction.Collection) bool {
	return collection.Incarnation <= s.machine.log.GetManifest().Position.Decree
}

func (s *source) FindElement(collection transaction.Collection, name []byte) (value []byte, isFound bool) {
	version := s.findElementVersion(collection, name)
	return version.Value, version.Exists
}

func (s *source) FindElementAnnotations(collection transaction.Collection, name []byte) (model.Annotations, model.Decree) {
	version := s.findElementVersion(collection, name)
	return model.Annotations{Inheritance: model.Inheritance{Value: s.machine.getInheritance(&version).Value}, SharedPrefix: version.SharedPrefix}, version.Decree
}

func (s *source) findElementVersion(collection transaction.Collection, name []byte) (version table.Version) {
	if logged, isLogged := s.index.findElement(s.entries, collection, name); isLogged {
		version = logged.getVersion(s.entries)
	} else if s.hasStoredElements(collection) {
		s.tableKey = append(append(s.tableKey[:0], collection.Prefix...), name...)
		version = s.reads.findVersion(s.machine, s.tableKey)
	}
	return version
}

func (s *source) ListElements(collection transaction.Collection, selected transaction.Range) []transaction.Element {
	// A run that has missed does not count, and its empty results evade the limits on reads.
	if s.discardedCount > maxDiscardedCount || s.discardedSize > model.MaxTransactionReadSize {
		return nil
	}
	logged := s.index.sortElements(s.entries, collection)
	if s.index.isBehind {
		return nil
	}
	newer := logged.listElements(s.entries, &selected)
	if !s.hasStoredElements(collection) {
		return newer
	}
	keys := getElementRange(collection.Prefix, &selected)
	older := &elementList{prefix: keys.Lower[:len(collection.Prefix)], limit: selected.Limit, logged: logged}
	s.reads.dropOutdatedPages(older)
	if !s.reads.listElements(s.machine, keys, s.machine.narrowRange(collection.Prefix, keys), older) {
		s.discardedCount += len(newer) + len(older.elements) + older.skippedCount + older.discardedCount
		for _, element := range older.elements {
			s.discardedSize += len(element.Name) + len(element.Value)
		}
		return nil
	}
	merged := transaction.MergeElements(newer, older.elements, &selected)
	s.machine.updateHint(collection.Prefix, keys, older.elements, merged, older.skippedCount)
	return merged
}

// IsComplete must not read the header again: its verdict outlasts the run, and a run that has missed reads any stored key as absent.
func (s *source) IsComplete(collection transaction.Collection, checksum uint64) bool {
	isComplete, isKnown := s.machine.findVerdict(collection.Prefix)
	if !isKnown {
		if logged := s.index.sortElements(s.entries, collection); !s.index.isBehind {
			s.reads.addCheck(s.machine, collection, s.entries, logged, checksum)
		}
	}
	return isComplete || !isKnown
}

func (s *source) ComputeExpiry(milliseconds int64) model.ClusterTime {
	expiresAt, _, isKnown := s.machine.env.computeExpiry(&wire.Options{ExpiryKind: wire.ExpiryRelative, Expiry: milliseconds}, nil)
	if !isKnown {
		s.err = errTimeNotAgreed
	}
	s.relativeExpiry = expiresAt
	return expiresAt
}

// HasPassed makes the run await an absolute expiry that is due, since later commands must not write to the key that it removes.
// The time 1 has passed even before a time is committed.
func (s *source) HasPassed(expiresAt model.ClusterTime) bool {
	env := s.machine.env
	if expiresAt <= max(env.CommittedTime, 1) {
		return true
	}
	if _, isAgreed := env.Clock.EstimateClusterTime(); isAgreed && expiresAt != s.relativeExpiry && env.isExpiryUnsettled(s.wait, env.CommittedTime, expiresAt) {
		s.unsettledExpiry = max(s.unsettledExpiry, expiresAt)
	}
	return false
}

func (s *source) GetTimeToLive(expiresAt model.ClusterTime) int64 {
	return s.machine.env.getTimeToLive(expiresAt)
}
