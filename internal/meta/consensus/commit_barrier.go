package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// A member reveals the loss of an entry only if it has saved that the entry was committed (fork.go), and any member may
// be the one that is not restored. Invariant: a leader applies an entry, and so acts on it, only once every member has
// saved its commit, except those that are unreachable or late. Those save it as soon as they can, as all do without the barrier.

const (
	// commitSaveTimeout is the wait after which a member is late. It stays so until a save takes less than half as long.
	commitSaveTimeout = 500 * time.Millisecond
	// firstCommitSaveTimeout replaces it for the first entry of a term, which all leases await. The former leader may be frozen.
	firstCommitSaveTimeout = 50 * time.Millisecond
	// A pause of savePauseFactor times its duration follows a save that no entry awaits, and leaves the disk to the log.
	savePauseFactor = 7
	// saveCommitTag marks an append that asks for a save of its previous entry.
	saveCommitTag = "save commit"
)

// commitBarrier tracks, for one leadership, the commits that the members have saved.
type commitBarrier struct {
	ctx context.Context
	// getCommitted returns the newest entry that the leadership has committed, so one save covers a whole batch.
	getCommitted func() position

	mutex   sync.Mutex
	changed *sync.Cond
	// required is the commit to save, and timeout bounds the next wait.
	required position
	timeout  time.Duration
	// isSkipped is set once no entry awaits the saves.
	isSkipped bool
	// members holds the servers of the configuration in which the leadership began, in the order of serverIDs.
	members   []saveProgress
	serverIDs []string
}

type saveProgress struct {
	savedIndex uint64
	isLate     bool
}

func newCommitBarrier(ctx context.Context, memberCount int, getCommitted func() position) *commitBarrier {
	b := &commitBarrier{ctx: ctx, getCommitted: getCommitted, timeout: firstCommitSaveTimeout, members: make([]saveProgress, memberCount)}
	b.changed = sync.NewCond(&b.mutex)
	context.AfterFunc(ctx, b.wakeWaiters)
	return b
}

func (i *instance) startCommitBarrier(l *leadership) *commitBarrier {
	servers := i.getConfiguration().Servers
	b := newCommitBarrier(l.ctx, len(servers), func() position {
		if entry := new(raft.Log); i.log.GetLog(i.raft.CommitIndex(), entry) == nil && entry.Term == l.term {
			return getPosition(entry)
		}
		return position{}
	})
	for _, element := range servers {
		b.serverIDs = append(b.serverIDs, element.ID)
	}
	return b
}

// followCommits has the server id save each commit until the leadership ends. No entry awaits a server that was added meanwhile.
func (i *instance) followCommits(b *commitBarrier, id string) {
	progress := &saveProgress{}
	if index := slices.Index(b.serverIDs, id); index >= 0 {
		progress = &b.members[index]
	}
	b.runSaves(progress, func(committed position) (bool, error) { return i.requestSave(id, committed) })
}

func (b *commitBarrier) wakeWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.changed.Broadcast()
}

// SetCommitBarrier tells whether a leader awaits the saves, as it does by default. A state machine that stores its entries
// elsewhere before it acts on them needs no barrier, and may call this.
func (m *Member) SetCommitBarrier(isRequired bool) { m.machine.skipsBarrier.Store(!isRequired) }

// passBarrier returns whether leading may act on the committed entry, which is false if it has ended.
func (a *machineAdapter) passBarrier(leading *leadership, entry position) bool {
	if !a.skipsBarrier.Load() {
		return leading.barrier.awaitSaves(entry)
	}
	b := leading.barrier
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.required, b.isSkipped = getLaterPosition(entry, b.required), true
	b.changed.Broadcast()
	return b.ctx.Err() == nil
}

// awaitSaves blocks until the leader may act on the committed entry. It returns false if the leadership has ended.
func (b *commitBarrier) awaitSaves(entry position) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if entry.Index <= b.required.Index {
		return b.ctx.Err() == nil
	}
	b.required = getLaterPosition(entry, b.getCommitted())
	b.changed.Broadcast()
	ctx, cancel := context.WithTimeout(b.ctx, b.timeout)
	defer cancel()
	defer context.AfterFunc(ctx, b.wakeWaiters)()
	isAwaited := func(member saveProgress) bool { return !member.isLate && member.savedIndex < b.required.Index }
	for ctx.Err() == nil && slices.ContainsFunc(b.members, isAwaited) {
		b.changed.Wait()
	}
	for index, member := range b.members {
		b.members[index].isLate = member.isLate || isAwaited(member)
	}
	b.timeout = max(b.timeout, commitSaveTimeout)
	return b.ctx.Err() == nil
}

// runSaves calls save for the newest required commit, one call at a time, until the leadership ends.
func (b *commitBarrier) runSaves(member *saveProgress, save func(position) (isSaved bool, err error)) {
	for b.ctx.Err() == nil {
		b.mutex.Lock()
		for b.ctx.Err() == nil && member.savedIndex >= b.required.Index {
			b.changed.Wait()
		}
		required, isSkipped, requiredAt := b.required, b.isSkipped, time.Now()
		b.mutex.Unlock()
		retryUntil(b.ctx, backgroundRetryDelay, func() bool {
			if b.ctx.Err() != nil {
				return true
			}
			start := time.Now()
			isSaved, err := save(required)
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if err != nil {
				member.isLate = true
			} else if isSaved {
				member.savedIndex, member.isLate = required.Index, member.isLate && time.Since(start) > commitSaveTimeout/2
			}
			b.changed.Broadcast()
			return member.savedIndex == required.Index
		})
		if isSkipped {
			_ = sleep.ForDuration(b.ctx, min(savePauseFactor*time.Since(requiredAt), commitSaveTimeout))
		}
	}
}

// requestSave has the server id save that committed, an entry of the current term, is committed.
func (i *instance) requestSave(id string, committed position) (isSaved bool, err error) {
	peer, found := i.getConfiguration().findServer(id)
	if !found {
		return true, nil
	} else if id == i.getServerID() {
		return i.saveCommit(committed)
	}
	return i.sendTaggedAppend(peer, saveCommitTag, committed.Term, committed)
}

// saveCommit saves that committed was committed in its own term. isSaved is false while the log lacks that entry.
func (m *Member) saveCommit(committed position) (isSaved bool, err error) {
	if !m.log.covers(committed) {
		return false, nil
	}
	m.recordUnappliedRebuilds(committed.Index)
	return true, m.state.saveProgress(committed, committed)
}
