package restore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/bootstrap"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/reconstruction"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// rebuildConfirmationTimeout is how long the answer to a stored rebuild waits for holders that can confirm it.
const rebuildConfirmationTimeout = 20 * time.Second

// maxRepetitionEntrySize is the size after which an entry of a repeated rebuild takes no further record with its history.
const maxRepetitionEntrySize = wire.MaxMessageSize / 4

// MetadataRestorer is `salvor meta rebuild`.
type MetadataRestorer struct {
	*leadership.View
	registry    *members.Registry
	proposals   *proposal.Queue
	nodes       *liveness.Tracker
	partitions  *partitions.Table
	definitions *definition.Editor
	operations  *operation.Runner
	commits     *commit.Pipeline

	// metadataRebuild is nil unless `salvor meta rebuild` is running.
	metadataRebuild *metadataRebuild
}

func NewMetadataRestorer(
	view *leadership.View, registry *members.Registry, proposals *proposal.Queue, nodes *liveness.Tracker,
	partitions *partitions.Table, operations *operation.Runner, definitions *definition.Editor, commits *commit.Pipeline,
) *MetadataRestorer {
	return &MetadataRestorer{
		View: view, registry: registry, proposals: proposals, nodes: nodes, partitions: partitions, operations: operations,
		definitions: definitions, commits: commits,
	}
}

// metadataRebuild is the running `salvor meta rebuild`.
type metadataRebuild struct {
	*reconstruction.Rebuild
	// resume is set once the first entry of the new epoch is proposed. It takes the Leader that this entry starts.
	resume func(*MetadataRestorer)
}

// rebuildNetwork implements reconstruction.Network.
type rebuildNetwork struct {
	leadership.Driver
	leader *MetadataRestorer
}

func (n rebuildNetwork) GetConnections() map[string]uint64 { return n.leader.nodes.GetConnections() }

func (n rebuildNetwork) NewReplyID() uint64 { return n.leader.operations.NewReplyID() }

// RestoreMetadata is `salvor meta rebuild`. It replaces a halted or disputed state with the log that the nodes hold. On a running
// service, it repeats a forced rebuild for the partitions that await their approvals.
func (m *MetadataRestorer) RestoreMetadata(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	refuse := func(err error) { done(api.MetaRebuild{}, err) }
	switch isHalted := m.getRebuildCause() != ""; {
	case m.metadataRebuild != nil:
		refuse(fmt.Errorf("another rebuild is running: %w", leadership.ErrNotLeader))
	case !isHalted && request.WasHalted:
		m.answerRebuild(m.describeStoredRebuild(), done)
	case !isHalted && (!m.State.HasSuspendedPartition() || m.State.Lineage.IsEmpty()):
		refuse(errors.New("no node contradicts the metadata service, so there is nothing to rebuild"))
	default:
		m.startMetadataRebuild(request, done)
	}
}

// getRebuildCause returns why a rebuild replaces the state, or "".
func (m *MetadataRestorer) getRebuildCause() string {
	return cmp.Or(m.State.Rollback, m.GetDisputeAlarm())
}

func (m *MetadataRestorer) startMetadataRebuild(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	state, wasHalted, startedAt := m.State, m.getRebuildCause() != "", m.Driver.Now()
	if wasHalted {
		state = state.Clone()
		state.Rollback = m.getRebuildCause()
	}
	rebuild := reconstruction.NewRebuild(&reconstruction.Input{
		Request: request, State: state, Term: m.Term, Random: m.operations.NewReplyID(), PlacePartitions: bootstrap.PlacePartitions,
		File: m.File, FileDefinition: leadership.NewImplicitDefinition(m.File, m.State),
	}, rebuildNetwork{m.Driver, m}, m.Driver.Now())
	m.metadataRebuild = &metadataRebuild{Rebuild: rebuild}
	hadRollback := m.State.Rollback != ""
	// isOutdated is set once the service has halted, or its dispute has begun or ended.
	isOutdated := func() bool { return m.IsHalted() != hadRollback || (m.getRebuildCause() != "") != wasHalted }
	var decision *reconstruction.Decision
	var refusal error
	m.operations.StartOperation(math.MaxInt64/2, &operation.Operation{ // Each step has its own timeout.
		IsComplete: func() bool {
			if decision == nil && (wasHalted || m.mayAdvanceRepeatedRebuild(startedAt)) {
				decision, refusal = rebuild.Advance(m.Now())
			}
			return refusal != nil || isOutdated() ||
				decision != nil && (request.DryRun || m.Now() >= planner.AddDrift(startedAt, decision.LeasePeriod))
		},
		Finish: func(err error) {
			if errors.Is(refusal, reconstruction.ErrSuperseded) {
				err = fmt.Errorf("%w: %w", refusal, leadership.ErrNotLeader)
			} else if err = errors.Join(err, refusal); isOutdated() {
				err = leadership.ErrNotLeader
			}
			switch m.metadataRebuild = nil; {
			case err != nil:
				done(api.MetaRebuild{}, err)
			case request.DryRun:
				done(decision.Result, nil)
			case wasHalted:
				m.proposeRebuiltState(rebuild, &decision.Command, func(next *MetadataRestorer) { next.resumeRebuild(request, decision.Result, done) }, done)
			default:
				m.proposeRepeatedRebuild(decision, done)
			}
		},
	})
}

// mayAdvanceRepeatedRebuild is false while a pending entry changes what a repetition merges, and for a while as a returned node registers.
// Only a registered disk can become a witness.
func (m *MetadataRestorer) mayAdvanceRepeatedRebuild(startedAt time.Duration) bool {
	isRegistering := func(session *liveness.Session) bool {
		return m.nodes.GetConnections()[m.GetNodeName(session.GetNode())] > session.GetConnection()
	}
	return (m.Now() >= startedAt+operation.TaskTimeout || !slices.ContainsFunc(m.nodes.ListSessions(), isRegistering)) &&
		!slices.ContainsFunc(m.proposals.ListPendingCommands(), func(command *metastate.Command) bool {
			return len(command.Changes) > 0 || command.Start != nil || command.Definition != nil || command.Policy != nil
		})
}

func (m *MetadataRestorer) proposeRebuiltState(rebuild *reconstruction.Rebuild, command *metastate.Command, resume func(*MetadataRestorer), done func(api.MetaRebuild, error)) {
	m.MarkHalted() // A disputed leader must propose nothing else.
	replaced := m.State.Applied.Epoch
	m.proposals.Next, m.metadataRebuild = *command, &metadataRebuild{Rebuild: rebuild, resume: resume}
	m.operations.StartOperation(api.MetaRebuildTimeout, &operation.Operation{Finish: func(error) {
		if m.State.Applied.Epoch == replaced {
			m.metadataRebuild.resume = func(*MetadataRestorer) {}
			done(api.MetaRebuild{}, leadership.ErrNotLeader)
		}
	}})
}

// resumeRebuild follows the first entry of the new epoch. If that has proven the log of a forced rebuild, it repeats the latter.
func (m *MetadataRestorer) resumeRebuild(request api.MetaRebuildRequest, result api.MetaRebuild, done func(api.MetaRebuild, error)) {
	m.answerRebuild(result, func(result api.MetaRebuild, err error) {
		if err != nil || !result.Proven || !m.State.HasSuspendedPartition() || m.metadataRebuild != nil || m.IsHalted() {
			done(result, err)
			return
		}
		request.Keep = "" // The rebuild has obeyed it.
		m.startMetadataRebuild(request, func(repeated api.MetaRebuild, err error) {
			if err == nil {
				result.Complete, result.Incomplete, result.Unproven = repeated.Complete, repeated.Incomplete, repeated.Unproven
				result.RestoredSettings = repeated.RestoredSettings
			}
			done(result, nil)
		})
	})
}

func (m *MetadataRestorer) proposeRepeatedRebuild(decision *reconstruction.Decision, done func(api.MetaRebuild, error)) {
	m.proposals.Next.Lineage, m.proposals.Next.Start = decision.Command.Lineage, decision.Command.Start
	if command := &decision.Command; command.Definition != nil {
		m.definitions.ProposeDefinition(command.Definition)
		m.proposals.Next.Policy, m.proposals.Next.Decommissions, m.proposals.Next.Recommissions = command.Policy, command.Decommissions, command.Recommissions
	}
	entrySize := 0
	for index, change := range decision.Command.Changes {
		if index < len(decision.Command.Progress) {
			m.proposals.Next.Progress = append(m.proposals.Next.Progress, decision.Command.Progress[index])
		}
		m.partitions.GetEntry(change.Record.Partition).SetProposed(true)
		m.proposals.Next.Changes, entrySize = append(m.proposals.Next.Changes, change), entrySize+change.Msgsize()
		if len(m.proposals.Next.Changes) == proposal.MaxChangeCount || entrySize >= maxRepetitionEntrySize {
			m.commits.ProposeCommand()
			entrySize = 0
		}
	}
	m.operations.WaitUntilStored(func() bool { return true }, func(err error) {
		if err != nil {
			done(api.MetaRebuild{}, err)
		} else {
			m.answerRebuild(decision.Result, done)
		}
	})
}

// answerRebuild calls done once the applied entries are confirmed, or cannot be with the nodes that are connected.
func (m *MetadataRestorer) answerRebuild(result api.MetaRebuild, done func(api.MetaRebuild, error)) {
	revision := m.State.Applied
	m.operations.StartOperation(rebuildConfirmationTimeout, &operation.Operation{
		IsComplete: func() bool {
			return m.commits.IsConfirmed(revision) || m.Now() >= m.StartedAt+operation.StoreTimeout && !m.commits.CanConfirm(m.State.Roster)
		},
		Finish: func(err error) {
			result.Unconfirmed = !m.commits.IsConfirmed(revision)
			done(result, err)
		},
	})
}

// describeStoredRebuild returns the present result of the last rebuild.
func (m *MetadataRestorer) describeStoredRebuild() api.MetaRebuild {
	lineage, epoch := &m.State.Lineage, m.State.Applied.Epoch
	for index := lineage.GetLength() - 1; index > 0; index-- {
		if held := lineage.GetLeadership(index); held.Kind == model.LeadershipReservedEpoch && held.Epoch == epoch {
			epoch = lineage.GetLeadership(index - 1).Epoch // No rebuild has started the later one.
		}
	}
	result := api.MetaRebuild{Proven: !slices.ContainsFunc(lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool { return rebuild.Epoch == epoch })}
	for node, name := range m.State.Definition.NodeNames {
		if stored := m.State.GetNode(model.NodeID(node)); name != "" && stored.Address.Run == 0 && !stored.Decommissioned {
			result.Unheard = append(result.Unheard, name)
		}
	}
	slices.Sort(result.Unheard)
	reconstruction.CountPartitions(&result, m.State, nil)
	return result
}

// HandleRebuildReply reports whether message answers a request of the running rebuild.
func (m *MetadataRestorer) HandleRebuildReply(connection leadership.Connection, message wire.Message) bool {
	return m.metadataRebuild != nil && m.metadataRebuild.HandleReply(connection.Name, message)
}

// ResumeOn continues the running rebuild in the leadership that the first entry of its epoch has started.
func (m *MetadataRestorer) ResumeOn(next *MetadataRestorer) { m.metadataRebuild.resume(next) }
