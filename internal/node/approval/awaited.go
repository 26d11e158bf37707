package approval

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
)

// An error, a timeout or a silence is never absence. A primary deletes a block only once each running copy has answered its last
// repair and its last round of salvage attempts, and none of those has failed locally. Until then the approval stays pending.

// postponementInterval is the pause between the last attempts of a pending approval, during which other jobs run.
const postponementInterval = 3 * time.Second

// ListAwaitedCopies returns, by node, what keeps replica from deleting its lost blocks. salvager is nil unless it is the primary.
func ListAwaitedCopies(env *component.Shared, replica component.View, salvager *salvage.Salvager) (awaited []model.AwaitedCopy) {
	silent, err := env.Tables.GetRepairOutcome(replica.GetPartition(), replica.GetManifest())
	if err != nil {
		awaited = append(awaited, model.AwaitedCopy{Node: env.Node, Cause: "cannot finish the repair of a lost block: " + err.Error()})
	}
	for _, holder := range silent {
		if holder.HasFile {
			awaited = append(awaited, model.AwaitedCopy{Node: holder.Node, Cause: "has the table of a lost block, and fails to read or send that block"})
		} else if env.IsRunning(replica.GetRecord(), holder.Node) {
			awaited = append(awaited, model.AwaitedCopy{Node: holder.Node, Cause: "has not answered the request for a lost block"})
		}
	}
	if salvager != nil {
		awaited = append(awaited, salvager.ListAwaitedCopies()...)
	}
	slices.SortStableFunc(awaited, func(a, b model.AwaitedCopy) int { return cmp.Compare(a.Node, b.Node) })
	return slices.CompactFunc(awaited, func(a, b model.AwaitedCopy) bool { return a.Node == b.Node })
}

// postponeDeletion reports whether a copy is awaited. If so, it ends the last attempt, which then starts again.
func (a *Applier) postponeDeletion() bool {
	awaited := ListAwaitedCopies(a.env, a.replica, a.salvager)
	if len(awaited) == 0 {
		return false
	}
	a.phase, a.retryAt = phaseIdle, a.env.Now()+postponementInterval
	name := a.env.Identity.Definition.GetCopyName(awaited[0].Node)
	a.env.ReportError(a.partition, fmt.Errorf("the approval of lost blocks stays pending: %s %s", name, awaited[0].Cause))
	return true
}
