package history

import (
	"cmp"
	"time"
)

// Clocks tells which bounds on the time of an expiry a history must meet. An expired key never returns under any.
type Clocks uint8

// States of the cluster's wall clocks.
const (
	// ClocksCorrect requires that no key expires early or late.
	ClocksCorrect Clocks = iota
	// OneClockWrong requires that no key expires early.
	OneClockWrong
	ManyClocksWrong
)

const (
	defaultExpiryTolerance = time.Second
	// maxEstimateLead is how far a primary's estimate of the cluster time, from which a TTL counts, may be ahead.
	maxEstimateLead = 2 * time.Second
)

// keyState is the state of one key. The zero keyState is an absent key.
type keyState struct {
	value ValueID
	// expiry is the write that gave the key its expiry, or nil.
	expiry *Operation
}

func (s keyState) exists() bool { return s.value != ValueID{} }

// keyModel is the sequential specification of a key.
type keyModel struct {
	clocks    Clocks
	tolerance time.Duration
}

// canExpire reports whether the key can have expired by the time limit.
func (m keyModel) canExpire(state keyState, limit int64) bool {
	source := state.expiry
	return source != nil && (m.clocks == ManyClocksWrong || time.Duration(limit-source.Call) >= source.Extension.TTL-m.tolerance)
}

// isOverdue reports whether the key must have expired before the time now.
func (m keyModel) isOverdue(state keyState, now int64) bool {
	source := state.expiry
	return source != nil && m.clocks == ClocksCorrect && source.Outcome != NoReply &&
		time.Duration(now-source.Return)-m.tolerance-maxEstimateLead > source.Extension.TTL
}

// applyOperation returns the state after operation, and whether state explains its reply. A write without a reply counts
// as applied.
func (m keyModel) applyOperation(state keyState, operation *Operation) (next keyState, isLegal bool) {
	extension := cmp.Or(operation.Extension, &Extension{})
	if observed, isKnown := operation.getObservedValue(); isKnown && observed != state.value || m.isOverdue(state, operation.Call) {
		return state, false
	}
	switch holds := evaluateCondition(state, operation.Kind, &extension.Arguments); {
	case operation.Kind == Get:
		return state, true
	case operation.Kind == GetTTL:
		return state, m.explainsTTL(state, extension.Reply.TTL)
	case !holds || extension.Reply.ConditionFailed:
		return state, !holds && extension.Reply.ConditionFailed
	case operation.Kind == Delete:
		return keyState{}, true
	case operation.Kind == Put:
		state.value = operation.Value
	}
	if extension.TTL != 0 {
		state.expiry = operation
	} else if !extension.KeepsTTL {
		state.expiry = nil
	}
	return state, true
}

func evaluateCondition(state keyState, kind Kind, arguments *Arguments) bool {
	switch {
	case kind == Expire:
		return state.exists() && (arguments.TTL != 0 || state.expiry != nil)
	case arguments.Condition == IfEqual:
		return state.exists() && state.value == arguments.Expected
	}
	return arguments.Condition == Always || state.exists() == (arguments.Condition == IfPresent)
}

func (m keyModel) explainsTTL(state keyState, ttl time.Duration) bool {
	switch {
	case !state.exists():
		return ttl == MissingKey
	case state.expiry == nil:
		return ttl == NoExpiry
	}
	return ttl >= 0 && (m.clocks != ClocksCorrect || ttl-m.tolerance-maxEstimateLead <= state.expiry.Extension.TTL)
}
