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
//
// While it cannot pass the epoch, the leader has no entry confirmed, since that would be a second branch. It stores the promises,
// so that its successors assign nothing either. The dispute ends once its cause has, or with `salvor meta rebuild`.

// notePromise records the highest epoch that the named node has accepted, and reports whether the node accepts this service.
// entryEpoch is the highest epoch of which its disk has an entry.
func (r *Registrar) notePromise(name string, epoch, entryEpoch model.ServiceEpoch) (isAccepted bool) {
	r.noteUnconfirmedEpoch(name, entryEpoch)
	isAccepted = !epoch.IsAfter(r.State.Lineage.GetEpoch())
	if isAccepted && r.disputeKinds[name] == metastate.DisputePromise {
		delete(r.promises, name)
	} else if !isAccepted && r.promises[name] != epoch {
		r.promises[name] = epoch
		r.raiseRefusalAlarm(name, fmt.Sprintf("the node has accepted service epoch %v for a `salvor meta rebuild` that may have replaced these members; "+
			"no node gets a lease until a confirmation quorum of the other nodes runs. If other members are in service, stop these", epoch))
		r.updateDispute()
	}
	r.SetDisputed(len(r.promises) > 0)
	return isAccepted
}

// isFenced reports whether the nodes with a promise are a quorum, which the rebuilt service may be using, or leave this one none.
func (r *Registrar) isFenced() bool {
	others := slices.DeleteFunc(r.State.Roster.ListNames(), func(name string) bool { return !r.promises[name].IsZero() })
	return r.State.Roster.IsConfirmedBy(slices.Collect(maps.Keys(r.promises))) || !r.State.Roster.IsConfirmedBy(others)
}

// loadDisputes takes the promises that earlier leaders have stored.
func (r *Registrar) loadDisputes() {
	r.disputes = r.State.Disputes
	for _, stored := range r.disputes {
		if !stored.Epoch.IsAfter(r.State.Lineage.GetEpoch()) {
			continue
		}
		if r.promises[stored.Name] = stored.Epoch; stored.Kind != metastate.DisputePromise {
			r.disputeKinds[stored.Name] = stored.Kind
		}
	}
	r.SetDisputed(len(r.promises) > 0)
}

// storeDisputes proposes the promises once the leader cannot pass them, and from then on their changes.
func (r *Registrar) storeDisputes() {
	if r.GetDisputeAlarm() == "" && len(r.disputes) == 0 {
		return
	}
	var disputes []metastate.Dispute
	for _, name := range slices.Sorted(maps.Keys(r.promises)) {
		disputes = append(disputes, metastate.Dispute{Name: name, Epoch: r.promises[name], Kind: r.disputeKinds[name]})
	}
	if !slices.Equal(disputes, r.disputes) {
		r.disputes, r.proposals.Next.Disputes = disputes, &metastate.DisputeList{Disputes: disputes}
	}
}

// updateDispute sets the alarm that tells why the leader cannot pass the promises, if so.
func (r *Registrar) updateDispute() {
	name, obstacle := r.findObstacle()
	if obstacle == "" {
		r.SetDisputeAlarm("")
		return
	}
	alarm := fmt.Sprintf("no node gets a lease, because %s has accepted service epoch %v of a `salvor meta rebuild` that may have replaced these "+
		"members; %s. If other members are in service, stop these. Otherwise start every node, and run `salvor meta rebuild` if this alarm remains",
		name, r.promises[name], obstacle)
	if alarm != r.GetDisputeAlarm() {
		r.Logger.Error("alarm", "text", alarm)
	}
	r.SetDisputeAlarm(alarm)
}

// findObstacle returns why the leader cannot pass the promise of the named node, or "".
func (r *Registrar) findObstacle() (name, obstacle string) {
	if len(r.promises) > 0 && r.isFenced() {
		name = slices.Min(slices.Collect(maps.Keys(r.promises)))
		return name, "the nodes with such an epoch are a confirmation quorum, or the others are none"
	} else if len(r.disputeKinds) == 0 {
		return "", ""
	}
	holders := slices.Sorted(maps.Keys(r.disputeKinds))
	return holders[0], r.checkUnconfirmedEpochs(holders)
}

// AdvanceEpoch proposes the next step toward an epoch above the promises.
func (r *Registrar) AdvanceEpoch() {
	if r.IsHalted() || r.State.Roster == nil {
		return
	}
	r.updateDispute()
	if r.storeDisputes(); r.GetDisputeAlarm() != "" {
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
