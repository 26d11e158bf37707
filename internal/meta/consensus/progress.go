package consensus

import "sync/atomic"

// progress tracks how much a follower must have applied to count as current. Both indexes are 0 until a leader has
// sent its commit index.
type progress struct {
	// commitIndex is the highest commit index of any leader's request.
	commitIndex atomic.Uint64
	// requiredIndex is commitIndex as it was one or two maintenance intervals ago, so entries in flight do not count.
	requiredIndex atomic.Uint64
	// pendingIndex is the next requiredIndex. Only advanceRequiredIndex uses it.
	pendingIndex uint64
}

// recordCommitIndex is called by one goroutine. isBehind shows that the follower has missed entries up to index.
func (p *progress) recordCommitIndex(index uint64, isBehind bool) {
	index = max(index, p.commitIndex.Load())
	p.commitIndex.Store(index)
	if isBehind || p.requiredIndex.Load() == 0 {
		p.requiredIndex.Store(index)
	}
}

func (p *progress) advanceRequiredIndex() {
	if required := p.requiredIndex.Load(); p.pendingIndex > required {
		p.requiredIndex.CompareAndSwap(required, p.pendingIndex)
	}
	p.pendingIndex = p.commitIndex.Load()
}

// IsCurrent reports whether the member leads, or follows a leader and has applied what that had committed a
// moment ago. A member that needs or restores a snapshot, replays its log or cannot write is not current.
func (m *Member) IsCurrent() bool {
	if m.machine.active.Load() != nil {
		return true
	}
	leader, required := m.GetLeader(), m.progress.requiredIndex.Load()
	return leader != "" && leader != m.config.Name && required != 0 && m.machine.getApplied().Index >= required && !m.isBelowFloor()
}
