package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// maxWastedCount bounds the work of one key's search: its dead ends, and its comparisons with them.
const maxWastedCount = 5_000_000

// candidate is one operation of an orderSearch.
type candidate struct {
	*Operation
	// deadline is the time by which the operation has taken effect. It is math.MaxInt64 for a write that may never have.
	deadline int64
	// predecessor is the index of the write with the next lower receipt, or -1.
	predecessor int
}

// prefix is the start of a linearization. It contains the candidates before next, except those of pending and optional.
type prefix struct {
	state keyState
	next  int
	// pending and optional hold ascending indexes of the candidates that can come next, with and without a deadline.
	pending, optional []int
}

type prefixKey struct {
	state   keyState
	next    int
	pending string
}

// orderSearch looks for a linearization of one key under keyModel, depth first. Receipts fix the order of most writes,
// and a read joins the prefix as soon as it can, so it rarely backtracks.
type orderSearch struct {
	model keyModel
	// candidates is in the order of the calls.
	candidates []candidate
	// lastObservers maps each value to the index of the last candidate that has observed it.
	lastObservers map[ValueID]int
	// visited holds the sets of optional candidates with which each prefix has been tried.
	visited     map[prefixKey][][]int
	wastedCount int
	longest     prefix
}

// findIllegalOrder returns a finding unless the operations of one key, which pass the check of their reduction, are
// linearizable with their conditions and expiries.
func findIllegalOrder(operations []*Operation, model keyModel) *Finding {
	search := newOrderSearch(operations, model)
	if search.completePrefix(prefix{}) {
		return nil
	}
	kind, state := NotLinearizable, search.longest.state
	if search.wastedCount >= maxWastedCount {
		kind = CheckTimeout
	}
	var conflict []*Operation
	for index, current := range search.candidates {
		if current.Kind == Put && current.Value == state.value || current.Operation == state.expiry || slices.Contains(search.longest.pending, index) {
			conflict = append(conflict, current.Operation)
		}
	}
	return newFinding(kind, conflict...)
}

func newOrderSearch(operations []*Operation, model keyModel) *orderSearch {
	s := &orderSearch{model: model, lastObservers: map[ValueID]int{}, visited: map[prefixKey][][]int{}}
	for _, operation := range operations {
		if operation.Outcome == OK || operation.Kind.IsWrite() && operation.Outcome != Failed {
			s.candidates = append(s.candidates, candidate{operation, operation.getDeadline(), -1})
		}
	}
	slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.Call, b.Call) })
	firstObservations := map[ValueID]int64{}
	var receipts []int
	for index, current := range s.candidates {
		if value, _ := current.getObservedValue(); value != (ValueID{}) {
			if first, exists := firstObservations[value]; !exists || current.Return < first {
				firstObservations[value] = current.Return
			}
			s.lastObservers[value] = index
		}
		if current.hasReceipt() {
			receipts = append(receipts, index)
		}
	}
	for index := range s.candidates {
		if put := &s.candidates[index]; put.Kind == Put {
			if first, exists := firstObservations[put.Value]; exists {
				put.deadline = min(put.deadline, first)
			}
		}
	}
	slices.SortFunc(receipts, func(a, b int) int {
		first, second := s.candidates[a].Receipt, s.candidates[b].Receipt
		return cmp.Or(cmp.Compare(first.Ballot, second.Ballot), cmp.Compare(first.Decree, second.Decree))
	})
	for rank := len(receipts) - 1; rank > 0; rank-- {
		earlier, later := &s.candidates[receipts[rank-1]], &s.candidates[receipts[rank]]
		earlier.deadline, later.predecessor = min(earlier.deadline, later.deadline), receipts[rank-1]
	}
	return s
}

// addReads extends p with every operation that changes nothing and can come next. It returns the time by which the next
// step takes effect.
func (s *orderSearch) addReads(p *prefix) (limit int64) {
	p.pending, p.optional = slices.Clone(p.pending), slices.Clip(p.optional)
	for count := -1; count != len(p.pending); {
		limit = math.MaxInt64
		for _, index := range p.pending {
			limit = min(limit, s.candidates[index].deadline)
		}
		for ; p.next < len(s.candidates) && s.candidates[p.next].Call <= limit; p.next++ {
			if deadline := s.candidates[p.next].deadline; deadline == math.MaxInt64 {
				p.optional = append(p.optional, p.next)
			} else {
				p.pending, limit = append(p.pending, p.next), min(limit, deadline)
			}
		}
		count = len(p.pending)
		p.pending = slices.DeleteFunc(p.pending, func(index int) bool {
			read := s.candidates[index].Operation
			_, isLegal := s.model.applyOperation(p.state, read)
			return isLegal && read.Outcome == OK && !read.isAcknowledgedWrite()
		})
	}
	return limit
}

// addWrite returns p with the write at index, and whether that is legal.
func (s *orderSearch) addWrite(p prefix, index int) (prefix, bool) {
	write := &s.candidates[index]
	state, isLegal := s.model.applyOperation(p.state, write.Operation)
	isEarly := write.predecessor >= p.next || slices.Contains(p.pending, write.predecessor) || slices.Contains(p.optional, write.predecessor)
	if !isLegal || isEarly || !s.canReplaceValue(p, state) {
		return p, false
	}
	// A write that ended UNKNOWN cannot follow one that was called after that.
	isRemoved := func(other int) bool { return other == index || s.candidates[other].getOrderBound() < write.Call }
	pending := slices.DeleteFunc(slices.Clone(p.pending), isRemoved)
	return prefix{state, p.next, pending, slices.DeleteFunc(slices.Clone(p.optional), isRemoved)},
		!slices.ContainsFunc(p.pending, func(other int) bool { return other != index && isRemoved(other) })
}

// canReplaceValue reports whether no later call observes the value that state replaces.
func (s *orderSearch) canReplaceValue(p prefix, state keyState) bool {
	return state.value == p.state.value || s.lastObservers[p.state.value] < p.next
}

// completePrefix reports whether a linearization starts with p. It tries the steps that no reply requires, expiries and
// optional writes, breadth first: the fewer writes a prefix has used up, the more continuations it has.
func (s *orderSearch) completePrefix(p prefix) bool {
	limit := s.addReads(&p)
	if len(p.pending) == 0 {
		return true
	}
	if p.next-len(p.pending) >= s.longest.next-len(s.longest.pending) {
		s.longest = p
	}
	for queue := []prefix{p}; len(queue) > 0 && s.wastedCount < maxWastedCount; queue = queue[1:] {
		current := queue[0]
		if !s.markVisited(current) {
			continue
		}
		if s.completeWithPending(current) {
			return true
		}
		s.wastedCount += 1 + len(current.optional)
		if s.model.canExpire(current.state, limit) && s.canReplaceValue(current, keyState{}) {
			queue = append(queue, prefix{keyState{}, current.next, current.pending, current.optional})
		}
		for _, index := range current.optional {
			if extended, isLegal := s.addWrite(current, index); isLegal {
				queue = append(queue, extended)
			}
		}
	}
	return false
}

// completeWithPending is completePrefix for the continuations that start with a pending operation.
func (s *orderSearch) completeWithPending(p prefix) bool {
	withReads := p
	if s.addReads(&withReads); !slices.Equal(withReads.pending, p.pending) {
		return s.completePrefix(withReads)
	}
	return slices.ContainsFunc(p.pending, func(index int) bool {
		extended, isLegal := s.addWrite(p, index)
		return isLegal && s.completePrefix(extended)
	})
}

// markVisited returns false if p has been tried with at least the same optional writes. Those with a receipt must be
// equal, because an unused one blocks the write with the next receipt.
func (s *orderSearch) markVisited(p prefix) bool {
	var pending []byte
	for _, index := range p.pending {
		pending = binary.AppendUvarint(pending, uint64(p.next-index))
	}
	for _, index := range p.optional {
		if s.candidates[index].hasReceipt() {
			pending = binary.AppendUvarint(pending, uint64(p.next-index))
		}
	}
	key := prefixKey{p.state, p.next, string(pending)}
	for _, tried := range s.visited[key] {
		if s.wastedCount++; isSubsequence(p.optional, tried) {
			return false
		}
	}
	s.visited[key] = append(s.visited[key], p.optional)
	return true
}

func isSubsequence(part, whole []int) bool {
	for _, element := range whole {
		if len(part) > 0 && part[0] == element {
			part = part[1:]
		}
	}
	return len(part) == 0
}
