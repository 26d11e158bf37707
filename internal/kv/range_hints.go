package kv

import (
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// A sorted set that serves as a queue has ever more deleted elements at one end, until a merge erases them. Each pop would read them all.
// A server therefore remembers how far a range was empty, and starts the next one with the same origin there.

const (
	// A range gets a hint once it has skipped minSkippedCount records.
	minSkippedCount = 16
	// maxHintCount is the number of hints at which a machine forgets them.
	maxHintCount = 256
)

type hintKey struct {
	prefix     string
	isReversed bool
}

// rangeHint describes the table keys from origin on, in the direction of its hintKey. Each bound is a Lower, or in reverse an Upper.
type rangeHint struct {
	origin string
	// No element lies before live. None of manifest lies before stored, unless the log replaces it.
	live, stored string
	manifest     *model.Manifest
}

type rangeHints struct {
	scope historyScope
	byKey map[hintKey]*rangeHint
}

// getOrigin returns the bound at which a read of keys starts, and the other one.
func getOrigin(keys *table.ElementRange) (origin *string, end string) {
	if keys.IsReversed {
		return &keys.Upper, keys.Lower
	}
	return &keys.Lower, keys.Upper
}

// getFurtherBound returns the one of two bounds that a read reaches later.
func getFurtherBound(a, b string, isReversed bool) string {
	if a < b != isReversed {
		return b
	}
	return a
}

// getBoundBefore returns the last bound from which a read finds tableKey.
func getBoundBefore(tableKey string, isReversed bool) string {
	if isReversed {
		return tableKey + "\x00"
	}
	return tableKey
}

// findHint returns the hint of keys, which belong to the collection with prefix, or nil.
func (m *Machine) findHint(prefix []byte, keys table.ElementRange) *rangeHint {
	if scope := m.getHistoryScope(); m.hints.scope != scope {
		m.hints = rangeHints{scope: scope}
	}
	hint := m.hints.byKey[hintKey{string(prefix), keys.IsReversed}]
	if origin, _ := getOrigin(&keys); hint == nil || hint.origin != *origin {
		return nil
	}
	if manifest := m.log.GetManifest(); hint.manifest != manifest {
		hint.manifest, hint.stored = manifest, hint.live
	}
	return hint
}

// narrowRange returns the part of keys that may have a stored element that the log does not replace.
func (m *Machine) narrowRange(prefix []byte, keys table.ElementRange) table.ElementRange {
	if hint := m.findHint(prefix, keys); hint != nil {
		origin, _ := getOrigin(&keys)
		*origin = hint.stored
	}
	return keys
}

// updateHint takes the first elements of keys: those that only the tables have, and all.
func (m *Machine) updateHint(prefix []byte, keys table.ElementRange, stored, live []transaction.Element, skippedCount int) {
	hint := m.findHint(prefix, keys)
	origin, end := getOrigin(&keys)
	if hint == nil {
		if skippedCount < minSkippedCount {
			return
		}
		if m.hints.byKey == nil || len(m.hints.byKey) >= maxHintCount {
			m.hints.byKey = make(map[hintKey]*rangeHint)
		}
		hint = &rangeHint{origin: *origin, live: *origin, stored: *origin, manifest: m.log.GetManifest()}
		m.hints.byKey[hintKey{string(prefix), keys.IsReversed}] = hint
	}
	advance := func(bound *string, elements []transaction.Element) {
		next := end
		if len(elements) > 0 {
			next = getBoundBefore(string(prefix)+string(elements[0].Name), keys.IsReversed)
		}
		*bound = getFurtherBound(*bound, next, keys.IsReversed)
	}
	advance(&hint.stored, stored)
	advance(&hint.live, live)
}

// notePut precedes the append of an entry that puts the element tableKey.
func (h *rangeHints) notePut(tableKey []byte) {
	if len(h.byKey) == 0 {
		return
	}
	_, _, name, _ := model.ParseElementKey(tableKey)
	for _, isReversed := range [...]bool{false, true} {
		if hint := h.byKey[hintKey{string(tableKey[:len(tableKey)-len(name)]), isReversed}]; hint != nil && string(tableKey) < hint.origin == isReversed {
			hint.live = getFurtherBound(hint.live, getBoundBefore(string(tableKey), isReversed), !isReversed)
		}
	}
}
