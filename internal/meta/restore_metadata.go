package meta

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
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
	wasHalted := l.state.Rollback != ""
	var decision *reconstruction.Decision
	var refusal error
	l.startOperation(api.MetaRebuildTimeout, &operation{
		isComplete: func() bool {
			// A repeated rebuild replaces records and the lineage, so no pending entry may change those.
			if !slices.ContainsFunc(l.listPendingCommands(), func(command *metastate.Command) bool { return len(command.Changes) > 0 }) {
				decision, refusal = rebuild.Advance(l.now)
			}
			return decision != nil || refusal != nil || l.halted != wasHalted
		},
		finish: func(err error) {
			if errors.Is(refusal, reconstruction.ErrSuperseded) {
				err = fmt.Errorf("%w: %w", refusal, ErrNotLeader)
			} else if err = errors.Join(err, refusal); l.halted != wasHalted || err == nil && decision == nil {
				err = ErrNotLeader
			}
			switch l.metadataRebuild = nil; {
			case err != nil:
				done(api.MetaRebuild{}, err)
			case request.DryRun:
				done(decision.Result, nil)
			case wasHalted:
				l.proposeRebuiltState(rebuild, decision, done)
			default:
				l.proposeRepeatedRebuild(decision, done)
			}
		},
	})
}

func (l *Leader) proposeRebuiltState(rebuild *reconstruction.Rebuild, decision *reconstruction.Decision, done func(api.MetaRebuild, error)) {
	l.command = decision.Command
	l.metadataRebuild = &metadataRebuild{Rebuild: rebuild, resume: func(next *Leader) { next.answerRebuild(decision.Result, done) }}
	l.startOperation(api.MetaRebuildTimeout, &operation{finish: func(error) {
		if l.state.Rollback != "" {
			l.metadataRebuild.resume = func(*Leader) {}
			done(api.MetaRebuild{}, ErrNotLeader)
		}
	}})
}

func (l *Leader) proposeRepeatedRebuild(decision *reconstruction.Decision, done func(api.MetaRebuild, error)) {
	l.command.Lineage, l.command.Start, l.command.Changes = decision.Command.Lineage, decision.Command.Start, decision.Command.Changes
	for _, change := range l.command.Changes {
		l.partitions[change.Record.Partition].proposed = true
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
	reconstruction.CountPartitions(&result, l.state, nil)
	return result
}

// handleRebuildReply reports whether message answers a request of the running rebuild.
func (l *Leader) handleRebuildReply(connection Connection, message wire.Message) bool {
	return l.metadataRebuild != nil && l.metadataRebuild.HandleReply(connection.Name, message)
}
