package registration

import (
	"fmt"
	"maps"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A promise is a service epoch that a node has accepted for a rebuild, and of which it has no entry. That rebuild may have been
// interrupted, or may have replaced this service. After a proven one this service confirms nothing, so a confirmation tells them
// apart. The leader assigns nothing while it knows of a higher promise, and passes it in two entries:
//
//  1. The first reserves the next epoch. Once it is confirmed, no earlier proof exists, and every later one takes a higher epoch.
//  2. The second starts the reserved epoch, which the node accepts.

// notePromise records the highest epoch that the named node has accepted, and reports whether the node accepts this service.
// entryEpoch is the highest epoch of which its disk has an entry.
func (r *Registrar) notePromise(name string, epoch, entryEpoch model.ServiceEpoch) (isAccepted bool) {
	r.noteUnconfirmedEpoch(name, entryEpoch)
	if isAccepted = !epoch.IsAfter(r.State.Lineage.GetEpoch()); isAccepted {
		delete(r.promises, name)
	} else if r.promises[name] != epoch {
		r.promises[name] = epoch
		r.raiseRefusalAlarm(name, fmt.Sprintf("the node has accepted service epoch %v for a `salvor meta rebuild` that may have replaced these members; "+
			"no node gets a lease until a confirmation quorum of the other nodes runs. If other members are in service, stop these", epoch))
	}
	r.SetDisputed(len(r.promises) > 0)
	return isAccepted
}

// isFenced reports whether the nodes with a promise are a quorum, which the rebuilt service may be using, or leave this one none.
func (r *Registrar) isFenced() bool {
	others := slices.DeleteFunc(r.State.Roster.ListNames(), func(name string) bool { return !r.promises[name].IsZero() })
	return r.State.Roster.IsConfirmedBy(slices.Collect(maps.Keys(r.promises))) || !r.State.Roster.IsConfirmedBy(others)
}

// AdvanceEpoch proposes the next step toward an epoch above the promises, or halts a fenced service.
func (r *Registrar) AdvanceEpoch() {
	if r.IsHalted() || r.State.Roster == nil {
		return
	}
	if len(r.promises) > 0 && r.isFenced() {
		name := slices.Min(slices.Collect(maps.Keys(r.promises)))
		r.haltService(name, &model.LogContradiction{HigherEpoch: r.promises[name]})
		return
	}
	if !r.checkUnconfirmedEpochs() {
		return
	}
	reserved := r.State.Lineage.GetReservedEpoch()
	switch {
	case len(r.promises) == 0 && reserved.IsZero():
	case r.AwaitsContradiction() || slices.ContainsFunc(r.proposals.ListPendingCommands(), func(command *metastate.Command) bool { return command.Start != nil || command.Lineage != nil }):
	case reserved.IsZero():
		r.commits.ProposeLastEntry(&model.LeadershipStart{Kind: model.LeadershipEpochReservation})
	case r.commits.IsConfirmed(r.State.Applied):
		r.commits.ProposeLastEntry(&model.LeadershipStart{Kind: model.LeadershipReservedEpoch, Epoch: reserved})
	}
}
