package meta

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/reconstruction"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// rebuildConfirmationTimeout is how long the answer to a stored rebuild waits for holders that can confirm it.
const rebuildConfirmationTimeout = 20 * time.Second

// metadataRebuild is the running `salvor meta rebuild`.
type metadataRebuild struct {
	*reconstruction.Rebuild
	// resume is set once the first entry of the new epoch is proposed. It takes the Leader that this entry starts.
	resume func(*Leader)
}

// rebuildNetwork implements reconstruction.Network.
type rebuildNetwork struct {
	Driver
	leader *Leader
}

func (n rebuildNetwork) GetConnections() map[string]uint64 { return n.leader.connections }

func (n rebuildNetwork) NewReplyID() uint64 { return n.leader.newReplyID() }

// RestoreMetadata is `salvor meta rebuild`. It replaces a halted state with the log that the nodes hold. On a running service, it
// repeats a forced rebuild for the partitions that await their approvals.
func (l *Leader) RestoreMetadata(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	refuse := func(err error) { done(api.MetaRebuild{}, err) }
	switch isHalted := l.state.Rollback != ""; {
	case l.metadataRebuild != nil:
		refuse(fmt.Errorf("another rebuild is running: %w", ErrNotLeader))
	case !isHalted && request.WasHalted:
		l.answerRebuild(l.describeStoredRebuild(), done)
	case !isHalted && (!l.state.HasSuspendedPartition() || l.state.Lineage.IsEmpty()):
		refuse(errors.New("no node contradicts the metadata service, so there is nothing to rebuild"))
	case l.getCommonMemberVersion() < model.LineageVersion:
		refuse(fmt.Errorf("a rebuild yields cluster version %d: start a program that supports it on every member", model.LineageVersion))
	default:
		l.startMetadataRebuild(request, done)
	}
}

func (l *Leader) startMetadataRebuild(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	rebuild := reconstruction.NewRebuild(&reconstruction.Input{
		Request: request, State: l.state, Term: l.term, Random: l.newReplyID(), PlacePartitions: placePartitions,
		File: l.file, FileDefinition: newImplicitDefinition(l.file, l.state),
	}, rebuildNetwork{l.driver, l}, l.driver.Now())
	l.metadataRebuild = &metadataRebuild{Rebuild: rebuild}
	wasHalted, startedAt := l.state.Rollback != "", l.driver.Now()
	var decision *reconstruction.Decision
	var refusal error
	l.startOperation(math.MaxInt64/2, &operation{ // Each step has its own timeout.
		isComplete: func() bool {
			if decision == nil && (wasHalted || l.mayAdvanceRepeatedRebuild(startedAt)) {
				decision, refusal = rebuild.Advance(l.now)
			}
			return refusal != nil || l.halted != wasHalted ||
				decision != nil && (request.DryRun || l.now >= planner.AddDrift(startedAt, decision.LeasePeriod))
		},
		finish: func(err error) {
			if errors.Is(refusal, reconstruction.ErrSuperseded) {
				err = fmt.Errorf("%w: %w", refusal, ErrNotLeader)
			} else if err = errors.Join(err, refusal); l.halted != wasHalted {
				err = ErrNotLeader
			}
			switch l.metadataRebuild = nil; {
			case err != nil:
				done(api.MetaRebuild{}, err)
			case request.DryRun:
				done(decision.Result, nil)
			case wasHalted:
				l.proposeRebuiltState(rebuild, &decision.Command, func(next *Leader) { next.resumeRebuild(request, decision.Result, done) }, done)
			default:
				l.proposeRepeatedRebuild(decision, done)
			}
		},
	})
}

// mayAdvanceRepeatedRebuild is false while a pending entry changes a record, and for a while as a returned node registers. Only a
// registered disk can become a witness.
func (l *Leader) mayAdvanceRepeatedRebuild(startedAt time.Duration) bool {
	isRegistering := func(session *session) bool { return l.connections[l.GetNodeName(session.node)] > session.connection }
	return (l.now >= startedAt+taskTimeout || !slices.ContainsFunc(l.sessions, isRegistering)) &&
		!slices.ContainsFunc(l.listPendingCommands(), func(command *metastate.Command) bool { return len(command.Changes) > 0 })
}

func (l *Leader) proposeRebuiltState(rebuild *reconstruction.Rebuild, command *metastate.Command, resume func(*Leader), done func(api.MetaRebuild, error)) {
	l.command, l.metadataRebuild = *command, &metadataRebuild{Rebuild: rebuild, resume: resume}
	l.startOperation(api.MetaRebuildTimeout, &operation{finish: func(error) {
		if l.state.Rollback != "" {
			l.metadataRebuild.resume = func(*Leader) {}
			done(api.MetaRebuild{}, ErrNotLeader)
		}
	}})
}

// resumeRebuild follows the first entry of the new epoch. If that has proven the log of a forced rebuild, it repeats the latter.
func (l *Leader) resumeRebuild(request api.MetaRebuildRequest, result api.MetaRebuild, done func(api.MetaRebuild, error)) {
	l.answerRebuild(result, func(result api.MetaRebuild, err error) {
		if err != nil || !result.Proven || !l.state.HasSuspendedPartition() || l.metadataRebuild != nil || l.halted {
			done(result, err)
			return
		}
		l.startMetadataRebuild(request, func(repeated api.MetaRebuild, err error) {
			if err == nil {
				result.Complete, result.Incomplete, result.Unproven = repeated.Complete, repeated.Incomplete, repeated.Unproven
			}
			done(result, nil)
		})
	})
}

func (l *Leader) proposeRepeatedRebuild(decision *reconstruction.Decision, done func(api.MetaRebuild, error)) {
	l.command.Lineage, l.command.Start = decision.Command.Lineage, decision.Command.Start
	for index, change := range decision.Command.Changes {
		if index < len(decision.Command.Progress) {
			l.command.Progress = append(l.command.Progress, decision.Command.Progress[index])
		}
		l.partitions[change.Record.Partition].proposed = true
		if l.command.Changes = append(l.command.Changes, change); len(l.command.Changes) == maxChangeCount {
			l.proposeCommand()
		}
	}
	l.waitUntilStored(func() bool { return true }, func(err error) {
		if err != nil {
			done(api.MetaRebuild{}, err)
		} else {
			l.answerRebuild(decision.Result, done)
		}
	})
}

// answerRebuild calls done once the applied entries are confirmed, or cannot be with the nodes that are connected.
func (l *Leader) answerRebuild(result api.MetaRebuild, done func(api.MetaRebuild, error)) {
	revision := l.state.Applied
	l.startOperation(rebuildConfirmationTimeout, &operation{
		isComplete: func() bool {
			return l.isConfirmed(revision) || l.now >= l.startedAt+storeTimeout && !l.canConfirm(l.state.Roster)
		},
		finish: func(err error) {
			result.Unconfirmed = !l.isConfirmed(revision)
			done(result, err)
		},
	})
}

// describeStoredRebuild returns the present result of the last rebuild.
func (l *Leader) describeStoredRebuild() api.MetaRebuild {
	result := api.MetaRebuild{Proven: !slices.ContainsFunc(l.state.Lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool {
		return rebuild.Epoch == l.state.Applied.Epoch
	})}
	for node, name := range l.state.Definition.NodeNames {
		if stored := l.state.GetNode(model.NodeID(node)); name != "" && stored.Address.Run == 0 && !stored.Decommissioned {
			result.Unheard = append(result.Unheard, name)
		}
	}
	slices.Sort(result.Unheard)
	reconstruction.CountPartitions(&result, l.state, nil)
	return result
}

// handleRebuildReply reports whether message answers a request of the running rebuild.
func (l *Leader) handleRebuildReply(connection Connection, message wire.Message) bool {
	return l.metadataRebuild != nil && l.metadataRebuild.HandleReply(connection.Name, message)
}
