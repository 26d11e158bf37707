package clustertime

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/assignment"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	clockUpdateInterval = 100 * time.Millisecond
	// timeCommitInterval is the least time between two commits of the cluster time.
	timeCommitInterval = 20 * time.Millisecond
	// maxClockError is the error of a wall clock that raises an alarm. No delay of a heartbeat explains it.
	maxClockError = time.Minute
	// maxElectionRewind bounds how far an election sets the cluster time back.
	maxElectionRewind = time.Second
	// maxReadingDelay bounds how far late readings put the cluster time behind, and so how early a relative expiry passes.
	maxReadingDelay = 750 * time.Millisecond
)

// Keeper commits the cluster time when a node needs a later one. A cluster without a due expiry stores only its trusted time.
type Keeper struct {
	*leadership.View
	proposals *proposal.Queue
	nodes     *liveness.Tracker
	outbox    *assignment.Outbox

	clock   Clock
	trusted trustedClock
	// isWitnessHeard is set for the nodes whose wire.TimeReport.Trusted this leader has taken.
	isWitnessHeard map[model.NodeID]bool
	// isMemberHeard is likewise set for the names of members.
	isMemberHeard map[string]bool
	// witnesses holds, by their source, the trusted times that no update has used since trusted was started.
	witnesses map[string]timeline
	// awaitsWitness is set while the wall clocks do not count, which ends by witnessDeadline.
	awaitsWitness   bool
	witnessDeadline time.Duration
	// isMedianDecisive is set while the votes determine the offset of clock, and isMedianShared while two of them, or two members, show it.
	isMedianDecisive, isMedianShared bool
	sentRenewals                     map[model.NodeID]sentRenewals
	readings                         readingSet
	// offsets holds each node's last reading that was certainly not late. An offset is a vote, so it ends when its node is down or a
	// later reading contradicts it.
	offsets map[model.NodeID]Offset
	// memberReadings is indexed by name. needsMemberClocks is set while the racks' votes are not decisive.
	memberReadings    map[string]memberReading
	needsMemberClocks bool
	// outvoted has the vote of the only rack while those of the members replace it.
	outvoted []Offset
	// latest is the upper median of the last votes, or that of the members' clocks if it is later. The leader's own clock joins a single vote.
	latest Offset
	// awaited is the lowest expiry that one of waiting needs the committed time to pass, or 0.
	awaited                    model.ClusterTime
	waiting                    []*liveness.Session
	nextUpdateAt, nextCommitAt time.Duration
}

func NewKeeper(view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, outbox *assignment.Outbox) *Keeper {
	return &Keeper{
		View: view, proposals: proposals, nodes: nodes, outbox: outbox,
		offsets: map[model.NodeID]Offset{}, memberReadings: map[string]memberReading{}, sentRenewals: map[model.NodeID]sentRenewals{},
		isWitnessHeard: map[model.NodeID]bool{}, isMemberHeard: map[string]bool{}, witnesses: map[string]timeline{},
	}
}

// sentRenewals holds the latest renewals of one node, indexed by their sequence modulo its length.
type sentRenewals [4]struct {
	sequence uint64
	sentAt   time.Duration
}

// isRecent reports whether a heartbeat that acknowledges the renewal sequence was certainly sent within maxReadingDelay.
func (r sentRenewals) isRecent(sequence uint64, now time.Duration) bool {
	renewal := &r[sequence%uint64(len(r))]
	return sequence != 0 && renewal.sequence == sequence && now-renewal.sentAt <= maxReadingDelay
}

// NoteSentRenewal takes the renewal of an assignment for node, or 0.
func (k *Keeper) NoteSentRenewal(node model.NodeID, sequence uint64) {
	if sequence != 0 {
		renewals := k.sentRenewals[node]
		renewal := &renewals[sequence%uint64(len(renewals))]
		renewal.sequence, renewal.sentAt = sequence, k.Now()
		k.sentRenewals[node] = renewals
	}
}

// HandleTimeReport takes the report of a heartbeat that acknowledges the renewal renewed.
func (k *Keeper) HandleTimeReport(session *liveness.Session, report wire.TimeReport, renewed uint64) {
	isRecent := k.sentRenewals[session.GetNode()].isRecent(renewed, k.Now())
	if report.WallTime != 0 {
		k.readings.setReading(session.GetNode(), time.Duration(report.WallTime)-k.Now())
	}
	reading, _ := k.readings.getReading(session.GetNode())
	if report.WallTime != 0 && isRecent {
		k.offsets[session.GetNode()] = reading
	} else if (reading - k.offsets[session.GetNode()]).Abs() > Tolerance {
		delete(k.offsets, session.GetNode())
	}
	k.noteWitness(session.GetNode(), report.Trusted, isRecent)
	switch {
	case report.Awaited == 0:
	case k.State.Time.HasPassed(report.Awaited):
		k.outbox.ScheduleAssignment(session.GetNode())
	default:
		if k.awaited == 0 || report.Awaited < k.awaited {
			k.awaited = report.Awaited
		}
		if !slices.Contains(k.waiting, session) {
			k.waiting = append(k.waiting, session)
		}
	}
}

// AdvanceClusterTime follows the wall clocks, and proposes the time once it has passed an awaited expiry.
func (k *Keeper) AdvanceClusterTime() {
	if k.readings.getCount() > 0 && k.Now() >= k.nextUpdateAt {
		maps.DeleteFunc(k.offsets, func(node model.NodeID, _ Offset) bool { return !k.nodes.GetSession(node).IsLive() })
		own := k.getOwnOffset()
		votes := k.listClockVotes(own)
		k.updateClocks(votes, own)
		if len(votes) < 2 {
			votes = append(votes, own)
		}
		_, k.latest = GetMedians(votes)
		if members := k.listMemberClocks(math.MaxInt64); len(members) > 0 { // A late reading is still a lower bound.
			_, upper := GetMedians(members)
			k.latest = max(k.latest, upper)
		}
		k.nextUpdateAt = k.Now() + clockUpdateInterval
	}
	current := k.getEarlierTime()
	// The next leader can derive a time that is ahead of the wall clocks only from the last commit.
	lead := toDuration(current) - k.Now() - (k.clock.offset - max(k.trusted.getJump(), 0))
	isUnrecoverable := k.trusted.isStarted && min(lead, k.Now()-k.nextCommitAt) > maxElectionRewind
	if (current.HasPassed(k.awaited) || isUnrecoverable) && k.Now() >= k.nextCommitAt && !k.IsHalted() {
		k.proposals.Next.Time, k.awaited, k.nextCommitAt = max(k.proposals.Next.Time, current), 0, k.Now()+timeCommitInterval
		k.clock.NoteCommitted(current, k.Now())
		if k.proposals.Next.TrustedTime == nil {
			k.proposals.Next.ClockJump = k.State.ClockJump // It counts until the first trusted time is stored.
		}
	}
	k.maybeStoreTrustedTime()
}

// HandleTimeCommitted sends the time to the nodes that have asked. One that needs a later time asks again.
func (k *Keeper) HandleTimeCommitted() {
	if k.State.Time > k.getEarlierTime() { // It is that of an earlier leader, or of a restored archive.
		k.clock.NoteCommitted(k.State.Time, k.Now())
	}
	for _, session := range k.waiting {
		k.outbox.ScheduleAssignment(session.GetNode())
	}
	k.waiting = k.waiting[:0]
}

func (k *Keeper) GetTimeAssignment(node model.NodeID) wire.TimeAssignment {
	assignment := wire.TimeAssignment{Committed: k.State.Time}
	if k.trusted.isStarted {
		assignment.Current, assignment.Lead = k.clock.GetTime(k.Now()), model.ClusterTime(k.clock.GetLead(k.Now()).Milliseconds())
		assignment.Lag = model.ClusterTime(k.clock.GetLag(k.Now()).Milliseconds())
		k.addTrustedTime(&assignment, node)
	} else {
		assignment.Provisional = k.getProvisionalTime(node)
		assignment.Disputed = k.estimateDisputedTime(node, assignment.Provisional)
		if reading, isKnown := k.readings.getReading(node); isKnown && k.latest-reading > Tolerance {
			assignment.Latest = model.ClusterTime((k.Now() + k.latest).Milliseconds())
		}
	}
	return assignment
}
