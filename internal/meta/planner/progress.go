package planner

import (
	"fmt"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Phase is the step at which the last planning left a partition. A recovery passes the phases from
// PhaseFencing to PhaseServing in order. Any failure returns it to PhaseFencing or PhaseBlocked.
type Phase uint8

const (
	// PhaseBlocked has no primary, and gets no further without another node or an operator. It may have a lone reader.
	PhaseBlocked Phase = iota
	// PhaseFencing awaits evidence.
	PhaseFencing
	// PhaseSealing has a proof, and awaits further witnesses or the storing of the seal.
	PhaseSealing
	// PhaseAssembling awaits a second replica at the sealed position.
	PhaseAssembling
	// PhaseOpening has two, and awaits a third, the end of earlier leases, or the storing of the write set.
	PhaseOpening
	// PhaseServing has a primary.
	PhaseServing
)

// IsAdvancing reports whether the partition lacks a primary and can progress with the live nodes.
func (p Phase) IsAdvancing() bool { return p != PhaseBlocked && p != PhaseServing }

// isValidFor reports whether a partition with record can be in the phase.
func (p Phase) isValidFor(record *model.Record) bool {
	switch p {
	case PhaseSealing, PhaseServing:
		return !record.Sealed
	case PhaseAssembling, PhaseOpening:
		return record.Sealed
	default:
		return true
	}
}

// Progress is a leader's volatile knowledge of one partition's recovery.
type Progress struct {
	Phase Phase
	// IsCopying is set from the admission of a lone reader's second copy until the partition opens.
	IsCopying    bool
	HandoffPhase HandoffPhase
	Handoff      Handoff
	// LostBlocksUntil is when the last report of lost blocks expires.
	LostBlocksUntil time.Duration
	// FormerServiceEnd is the end of the lease or the isolation timeout that the last planning has awaited, or 0.
	FormerServiceEnd time.Duration
	// ChangedAt is when the current epoch was applied, or when the leadership began.
	ChangedAt time.Duration
	// Requests holds the replicas' requests that the record does not reflect yet.
	Requests []Request
	// ApprovalEnd is the server's last request of the kind ChangeApprovalEnded, or nil. It holds only for the epoch Since.
	ApprovalEnd *wire.ChangeRequest
	// Reported is the newest element of a wire.CommitReport.
	Reported wire.Progress
	// Round collects the evidence of the current epoch, or is nil.
	Round *Round
	// inheritedLimit is the decree limit before a recovery. It reflects the partition's load, so the writes that have queued
	// meanwhile need not wait for a higher one.
	inheritedLimit model.Decree
	// loneWitness is the former run of the only witness, while the record has an UnfencedPrimary and the ballot loneWitnessFence.
	loneWitness      model.WitnessRun
	loneWitnessFence model.Ballot
	// lastBallot is the highest ballot that this leadership has issued.
	lastBallot model.Ballot
	// provenBy lists the runs that together hold the sealed position, if proven is set.
	provenBy []model.Copy
	proven   bool
	// IsRestoring is set from a proof that needs the archive until a replica is complete.
	IsRestoring bool
	archive     *ArchiveAnswer
	Stages      StageTimes
	// serverRun is the last argument of trackServer.
	serverRun model.RunID
}

// GetKnownCommitted returns the saved committed point of stored, or a higher one that its primary has reported.
func (p *Progress) GetKnownCommitted(stored *metastate.Partition) model.Decree {
	if stored.Record.Sealed || stored.Record.Ballot != p.Reported.Ballot {
		return stored.Committed // An approval may have given up the reported decrees.
	}
	return max(stored.Committed, p.Reported.Committed)
}

// enterPhase makes every change of a partition's phase.
func (p *Progress) enterPhase(record *model.Record, phase Phase) {
	if !phase.isValidFor(record) {
		panic(fmt.Sprintf("partition %d enters phase %d, but Sealed is %v at epoch %d", record.Partition, phase, record.Sealed, record.Epoch))
	}
	p.Phase = phase
}

// enterPhaseIf enters phase if canAdvance is set, and otherwise PhaseBlocked.
func (p *Progress) enterPhaseIf(canAdvance bool, record *model.Record, phase Phase) {
	if !canAdvance {
		phase = PhaseBlocked
	}
	p.enterPhase(record, phase)
}

// StartPlanning resets the phase, and removes the requests that record has made obsolete.
func (p *Progress) StartPlanning(record *model.Record) {
	p.Requests = slices.DeleteFunc(p.Requests, func(request Request) bool {
		grant := record.FindCopy(request.Node)
		return request.Ballot != record.Ballot || grant == nil || grant.Since != request.Since
	})
	p.IsRestoring, p.IsCopying, p.FormerServiceEnd = p.IsRestoring && record.Sealed, false, 0
	p.enterPhaseIf(!record.Sealed, record, PhaseServing)
}

// Request is a replica's request, which holds for as long as the grant that it names.
type Request struct {
	wire.ChangeRequest
	ReceivedAt time.Duration
}

// FindRequest returns the request of kind about grant, or nil.
func (p *Progress) FindRequest(kind wire.ChangeKind, grant *model.Copy) *Request {
	for index := range p.Requests {
		if request := &p.Requests[index]; request.Kind == kind && request.Node == grant.Node && request.Since == grant.Since {
			return request
		}
	}
	return nil
}

// StageTimes is when a partition last passed each stage of a recovery, or 0.
type StageTimes struct {
	FencedAt, DecidedAt, SealedAt, AssembledAt, OpenedAt time.Duration
	DecideTime                                           time.Duration
	isSealed                                             bool
	ballot                                               model.Ballot
}

// NoteRecord stores the time of the stage that record has completed.
func (t *StageTimes) NoteRecord(record *model.Record, now time.Duration) {
	switch {
	case record.Sealed && !t.isSealed:
		t.SealedAt = now
	case !record.Sealed && t.isSealed:
		t.OpenedAt = now
	case !record.Sealed && t.ballot != 0 && t.ballot != record.Ballot: // The change has sealed and opened.
		t.SealedAt, t.OpenedAt = t.AssembledAt, now
	}
	t.isSealed, t.ballot = record.Sealed, record.Ballot
}
