// Package reconstruction is `salvor meta rebuild`: it reads the metadata log back from the nodes, proves that no confirmed entry
// is missing, or else merges the replicas' records into a state in which every partition needs an approval.
//
// It has no goroutine, clock or I/O, and a decision depends only on the nodes' answers. docs/design/metadata.md has the argument.
package reconstruction

import (
	"errors"
	"maps"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// connectTimeout is how long a survey waits for a node without a connection, and replyTimeout for each reply of any other.
	connectTimeout = 3 * time.Second
	replyTimeout   = 10 * time.Second
	// forcedEpochLead puts a forced rebuild above the upgrades and proven rebuilds that it has not heard. Its reports cover their
	// branches, so their nodes must not halt it.
	forcedEpochLead = 1024
	// forcedLeadershipLead puts its ballots above those of that many unheard leaderships. Each record then omits their ballots, so a
	// repetition can add them to the lineage after an approval.
	forcedLeadershipLead = 1024
)

// ErrSuperseded ends a rebuild for whose epoch a node has accepted a higher one. The rebuild may be repeated.
var ErrSuperseded = errors.New("a node has accepted the service epoch of another rebuild")

// Network reaches the nodes, whether or not their runs are registered.
type Network interface {
	// GetConnections returns the ID of each node's newest connection, by name. It is 0 once that has closed.
	GetConnections() map[string]uint64
	SendNode(connection uint64, message wire.Message)
	// NewReplyID returns an identifier that no other request has.
	NewReplyID() uint64
}

type phase uint8

const (
	// phaseListing asks the nodes what they hold, and stores nothing. phaseDryRun fetches the logs, and decides on those answers.
	phaseListing phase = iota
	phaseDryRun
	// phaseFencing has each node sync the new epoch, and list again. phaseDeciding fetches what is new, and decides.
	phaseFencing
	phaseDeciding
)

// Rebuild is one run of the command, up to its decision.
type Rebuild struct {
	network  Network
	phase    phase
	evidence evidence
	survey   *survey
	fetcher  *fetcher
	// isForced is set once a decision has had no proof.
	isForced bool
	// archive is nil until a decision has needed it. isArchiveFenced is set once the nodes are asked for an epoch above its lineages.
	archive         *archiveSurvey
	isArchiveFenced bool
	// fencedEpochs lists the new epochs that the nodes were asked to sync. withdrawal is nil until a refusal follows one.
	fencedEpochs []model.ServiceEpoch
	withdrawal   *withdrawal
}

// NewRebuild starts a rebuild at the monotonic time now.
func NewRebuild(input *Input, network Network, now time.Duration) *Rebuild {
	r := &Rebuild{network: network, evidence: evidence{Input: input, states: make(map[model.Revision]*metastate.State)}}
	r.survey, r.fetcher = newSurvey(network, model.ServiceEpoch{}, now), newFetcher(network, &r.evidence)
	return r
}

// HandleReply takes a message of the named node, and reports whether that answers a request of the rebuild.
func (r *Rebuild) HandleReply(name string, message wire.Message) bool {
	return r.withdrawal.handleReply(name, message) || r.survey.handleReply(name, message) || r.fetcher.handleReply(message) || r.archive.handleReply(name, message)
}

// Advance sends the requests that are due. It returns the decision or the refusal once there is one, and until then neither.
func (r *Rebuild) Advance(now time.Duration) (*Decision, error) {
	if r.withdrawal == nil {
		decision, err := r.advancePhases(now)
		if err == nil || len(r.fencedEpochs) == 0 {
			return decision, err
		}
		r.withdrawal = startWithdrawal(r.network, r.fencedEpochs, err, now)
	}
	return nil, r.withdrawal.getRefusal(now)
}

func (r *Rebuild) advancePhases(now time.Duration) (*Decision, error) {
	for {
		switch r.phase {
		case phaseListing, phaseFencing:
			if !r.survey.advance(now) {
				return nil, nil
			}
			if isComplete, err := r.collectDisks(now); !isComplete || err != nil {
				return nil, err
			}
			r.phase++
		case phaseDryRun, phaseDeciding:
			if !r.fetcher.advance(now) {
				return nil, nil
			}
			if isComplete, err := r.collectArchivedLineages(now); !isComplete {
				return nil, err
			}
			// The fetched log may reserve an epoch. The archive's epochs concern only the further round of a forced rebuild.
			if r.phase == phaseDeciding && (r.archive == nil || r.isArchiveFenced) && r.evidence.getHighestEpoch().IsAfter(r.survey.epoch) {
				return nil, ErrSuperseded
			}
			decision, err := r.evidence.decide(r.survey.epoch)
			if err == nil && decision.needsArchive && r.archive == nil {
				r.archive = r.evidence.newArchiveSurvey(r.network, now)
				continue
			}
			if err != nil || r.evidence.Request.DryRun || r.phase == phaseDeciding && (decision.Result.Proven || r.isForced) {
				return decision, err
			}
			r.isForced, r.isArchiveFenced = !decision.Result.Proven, r.archive != nil
			r.survey, r.phase = newSurvey(r.network, r.selectEpoch(), now), phaseFencing
			if !r.evidence.isRepetition() {
				r.fencedEpochs = append(r.fencedEpochs, r.survey.epoch)
			}
		}
	}
}

// selectEpoch returns the epoch that the nodes must sync.
func (r *Rebuild) selectEpoch() model.ServiceEpoch {
	if r.evidence.isRepetition() {
		return r.evidence.State.Applied.Epoch
	}
	epoch := model.NewServiceEpoch(r.evidence.getHighestEpoch(), r.evidence.Random)
	if r.isForced {
		epoch.Number += forcedEpochLead
	}
	return epoch
}

// collectDisks replaces the evidence with the survey's answers, unless a node may still connect.
func (r *Rebuild) collectDisks(now time.Duration) (isComplete bool, err error) {
	disks := r.survey.listDisks()
	hasFailed := func(name string) bool { return disks[name] == nil && !slices.Contains(r.evidence.Request.Gone, name) }
	next := r.evidence
	isAwaited := slices.ContainsFunc(r.evidence.disks, func(held *disk) bool { return hasFailed(held.name) })
	for _, held := range r.evidence.disks {
		if disks[held.name] == nil {
			disks[held.name] = &disk{name: held.name, RecordDump: held.RecordDump, listing: held.listing, failure: unfencedFailure}
		}
	}
	next.disks = nil
	for _, name := range slices.Sorted(maps.Keys(disks)) {
		next.disks = append(next.disks, disks[name])
	}
	if r.phase == phaseListing {
		isAwaited = slices.ContainsFunc(next.listExpectedNames(), hasFailed)
	}
	if isAwaited && now < r.survey.startedAt+connectTimeout {
		return false, nil
	}
	r.evidence = next
	if err = r.evidence.checkOrigins(); err == nil && r.phase == phaseFencing && r.evidence.getHighestEpoch().IsAfter(r.survey.epoch) {
		err = ErrSuperseded
	}
	return true, err
}

// collectArchivedLineages adds the archive's lineages to the evidence, and reports whether no further answer is awaited.
func (r *Rebuild) collectArchivedLineages(now time.Duration) (isComplete bool, err error) {
	if r.archive == nil || r.isArchiveFenced {
		return true, nil
	}
	r.evidence.archivedLineages = r.archive.lineages
	return r.archive.advance(now)
}
