package marks

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// minOverdueTickCount is the least number of ticks at which a holder must be found to owe the same mark to be suspected.
	minOverdueTickCount = 4
	// holderSyncCount is the number of the node's own sync waits that a holder gets in addition. It finishes its running group commit
	// before the one with the mark, and equally loaded disks differ from one sync to the next.
	holderSyncCount = 6
	// holderFailureDelay is how long a node outlives a broken connection before it suspects the holder. Nodes that fail
	// together keep their holders.
	holderFailureDelay = 50 * time.Millisecond
)

// holderState is a node's opinion of one of its holders. It only ever rises.
type holderState uint8

const (
	holderWorking holderState = iota
	// holderSuspected is to be dropped. Its confirmations still count.
	holderSuspected
	// holderUnshared is to be dropped, and its confirmations do not count. It shares no write set with the node, so the
	// fault model lets both lie.
	holderUnshared
)

// holderProgress is a node's view of one of its holders.
type holderProgress struct {
	model.MarkHolder
	state           holderState
	sent, confirmed wal.LSN
	// owedTickCount counts the ticks since the last confirmation at which only this holder's was missing, and not the sync.
	owedTickCount int
	// shared is the partition whose write set last had the node and the holder.
	shared  model.PartitionID
	content sentContent
	// pingedAt is the send time of the newest ping that the holder has echoed.
	pingedAt time.Duration
}

// Sender sends a node's marks to its holders, and tracks which records they cover.
type Sender struct {
	env          Environment
	tickInterval time.Duration
	holders      []*holderProgress
	// required lists, in ascending order, the records that need a mark and are not durable yet.
	required []wal.LSN
	// unreached lists the suspects that the leader has dropped, and that have echoed no ping since.
	unreached []*holderProgress
	syncWaits syncWaitHistory
	// overloadedUntil follows the last tick at which most holders were late.
	overloadedUntil                 time.Duration
	nextPingAt, nextUnreachedPingAt time.Duration
}

// NewSender returns a Sender without holders, whose Tick is called every tickInterval.
func NewSender(env Environment, tickInterval time.Duration) *Sender {
	return &Sender{env: env, tickInterval: tickInterval}
}

// AddRecord implements commit.Barrier.
func (s *Sender) AddRecord(lsn wal.LSN) { s.required = append(s.required, lsn) }

// ApplyHolders makes the awaited holders the recorded ones. It follows the records of the same assignment.
func (s *Sender) ApplyHolders(recorded []model.MarkHolder) {
	s.updateUnreached(recorded)
	s.holders = slices.DeleteFunc(s.holders, func(holder *holderProgress) bool { return !slices.Contains(recorded, holder.MarkHolder) })
	for _, grant := range recorded {
		holder := s.findHolder(grant.Grant)
		if holder == nil {
			holder = &holderProgress{MarkHolder: grant}
			s.holders = append(s.holders, holder)
			s.sendMark(holder)
		}
		s.checkSharedWriteSet(holder)
	}
	s.env.Pipeline.ReleaseRecords()
}

func (s *Sender) findHolder(grant model.GrantID) *holderProgress {
	if index := slices.IndexFunc(s.holders, func(holder *holderProgress) bool { return holder.Grant == grant }); index >= 0 {
		return s.holders[index]
	}
	return nil
}

func (s *Sender) checkSharedWriteSet(holder *holderProgress) {
	if partition, isFound := s.findSharedPartition(holder); isFound {
		holder.shared = partition
	} else {
		s.raiseHolderState(holder, holderUnshared)
	}
}

// findSharedPartition returns a partition whose write set has the node and holder.
func (s *Sender) findSharedPartition(holder *holderProgress) (partition model.PartitionID, isFound bool) {
	self := model.Member{Node: s.env.Replicas.Node, Generation: s.env.Replicas.Identity.Generation}
	isShared := func(r *replica.Replica) bool {
		record := r.GetRecord()
		return record != nil && slices.Contains(record.WriteSet, self) && slices.Contains(record.WriteSet, holder.Member)
	}
	if r := s.env.GetReplica(holder.shared); r != nil && isShared(r) {
		return holder.shared, true
	}
	replicas := s.env.ListReplicas(model.MarkScopeAll)
	if index := slices.IndexFunc(replicas, isShared); index >= 0 {
		return replicas[index].GetPartition(), true
	}
	return 0, false
}

func (s *Sender) raiseHolderState(holder *holderProgress, state holderState) {
	if state > holder.state {
		holder.state = state
		s.env.ScheduleReport()
	}
}

// HandleSynced follows a group commit, and sends marks if it had a required record. A mark that left earlier would make a
// torn write look like a lie.
func (s *Sender) HandleSynced() {
	s.syncWaits.endSync()
	durableCount, _ := slices.BinarySearch(s.required, s.env.Pipeline.GetDurableLSN()+1)
	if durableCount == 0 {
		return
	}
	s.required = slices.Delete(s.required, 0, durableCount)
	for _, holder := range s.holders {
		s.sendMark(holder)
	}
}

func (s *Sender) sendMark(holder *holderProgress) {
	holder.sent = s.env.Pipeline.GetDurableLSN()
	exchange := &s.env.Replicas.GetOutbox(holder.Member.Node, 0).Marks
	s.fillContent(holder, exchange)
	exchange.Mark, exchange.HolderRun = model.RemoteMark{Grant: holder.Grant, LSN: uint64(holder.sent)}, holder.Run
}

// HandleStored takes a holder's confirmation of stored.
func (s *Sender) HandleStored(stored model.RemoteMark) {
	if holder := s.findHolder(stored.Grant); holder != nil && wal.LSN(stored.LSN) > holder.confirmed {
		holder.confirmed, holder.owedTickCount = wal.LSN(stored.LSN), 0
		s.env.Pipeline.ReleaseRecords()
	}
}

// GetReleaseLimit returns the last record that is durable, and that every holder's mark covers.
func (s *Sender) GetReleaseLimit() wal.LSN {
	marked := s.env.Pipeline.GetDurableLSN()
	for _, holder := range s.holders {
		if holder.state == holderUnshared {
			return 0
		}
		marked = min(marked, holder.confirmed)
	}
	return marked
}

// Tick repeats unconfirmed marks, and suspects a holder that has confirmed none for getHolderTimeout. syncWait is how long the
// node's oldest timed record has waited for its sync.
func (s *Sender) Tick(syncWait, lease, stallTimeout time.Duration) {
	s.syncWaits.addWait(min(syncWait, stallTimeout), s.tickInterval)
	s.pingUnreached()
	timeout := s.getHolderTimeout(lease, stallTimeout)
	for _, holder := range s.holders {
		if holder.confirmed >= min(holder.sent, s.env.Pipeline.GetDurableLSN()) {
			continue
		}
		if holder.owedTickCount++; holder.owedTickCount > 1 {
			s.sendMark(holder)
		}
		if holder.owedTickCount >= int(timeout/s.tickInterval) {
			s.raiseHolderState(holder, holderSuspected)
		}
	}
}

// getHolderTimeout allows for a delay that the node's own disk, or most of its holders, have too. A replacement would have it
// as well, so an overload would otherwise remove every holder.
func (s *Sender) getHolderTimeout(lease, stallTimeout time.Duration) time.Duration {
	timeout, lateCount := max(minOverdueTickCount*s.tickInterval, lease/2), 0
	for _, holder := range s.holders {
		if holder.owedTickCount > 1 {
			lateCount++
		}
	}
	if lateCount > max(1, len(s.holders)/2) {
		s.overloadedUntil = s.env.Replicas.Now() + stallTimeout
	}
	if s.env.Replicas.Now() < s.overloadedUntil {
		timeout = max(timeout, stallTimeout)
	}
	return timeout + holderSyncCount*s.syncWaits.getExpectedWait()
}

// AwaitsSuspectedHolder reports whether the log's records are held up by a holder that is to be dropped.
func (s *Sender) AwaitsSuspectedHolder() bool {
	return slices.ContainsFunc(s.holders, func(holder *holderProgress) bool {
		return holder.state == holderUnshared || holder.owedTickCount >= minOverdueTickCount
	})
}

// HandlePeerFailure reports that the connection to peer broke.
func (s *Sender) HandlePeerFailure(peer model.NodeID) {
	for _, holder := range s.holders {
		if holder.Member.Node == peer {
			s.env.Replicas.RunAfter(holderFailureDelay, func() { s.raiseHolderState(holder, holderSuspected) })
		}
	}
}

// ListSuspects returns the holders that the node asks to drop, or not to be given again.
func (s *Sender) ListSuspects() (suspects []model.GrantID) {
	for _, holder := range slices.Concat(s.holders, s.unreached) {
		if holder.state != holderWorking {
			suspects = append(suspects, holder.Grant)
		}
	}
	return suspects
}
