package maintenance

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// minLease is the shortest lease that nodes, which send at most ten heartbeats a second, can keep.
const minLease = 300 * time.Millisecond

// GetSettings returns the stored settings.
func (h *Handler) GetSettings() api.Settings {
	stored := h.State.Definition
	result := api.Settings{Partitions: stored.Partitions, ClusterVersion: stored.Version, Values: map[string]string{}}
	for _, setting := range config.ListSettings(stored.Recovery, stored.Settings) {
		result.Values[setting.Name] = setting.Value
	}
	return result
}

// SetSettings stores assignments of the form NAME=VALUE. A period that it shortens still bounds every wait of the
// leader, until each renewal that granted it has ended.
func (h *Handler) SetSettings(assignments []string, done func(api.Settings, error)) {
	next, previous := *h.definitions.GetNewest(), h.definitions.GetNewest().Settings
	err := config.AssignSettings(&next.Recovery, &next.Settings, assignments)
	if lease := next.Settings.Lease; err == nil && lease != previous.Lease && lease < minLease {
		err = fmt.Errorf("lease: expected at least %v, found %v", minLease, lease)
	}
	if err != nil {
		done(api.Settings{}, err)
		return
	}
	if next.Settings.Lease < previous.Lease {
		next.FormerLease = max(next.FormerLease, previous.Lease)
	}
	if next.Settings.IsolationTimeout < previous.IsolationTimeout {
		next.FormerIsolationTimeout = max(next.FormerIsolationTimeout, previous.IsolationTimeout)
	}
	h.operations.WaitUntilStored(h.definitions.ProposeDefinition(&next), func(err error) { done(h.GetSettings(), err) })
}

// SetRebuild stores a change of the rebuild's settings. A new deadline counts from now, and so does the old one
// after a pause.
func (h *Handler) SetRebuild(change api.RebuildChange, done func(api.RebuildStatus, error)) {
	if err := change.Validate(); err != nil {
		done(api.RebuildStatus{}, err)
		return
	}
	policy := h.State.Policy
	for _, command := range h.proposals.ListPendingCommands() {
		policy = *cmp.Or(command.Policy, &policy)
	}
	if change.Deadline != nil || policy.Paused || policy.FixedRate != 0 {
		policy.RestartedAt = h.Driver.GetWallTime()
	}
	policy.Paused, policy.Deadline = *cmp.Or(change.Paused, &policy.Paused), *cmp.Or(change.Deadline, &policy.Deadline)
	policy.LatencyFactor = *cmp.Or(change.LatencyFactor, &policy.LatencyFactor)
	policy.FixedRate = *cmp.Or(change.FixedRate, &policy.FixedRate)
	h.proposals.Next.Policy = &policy
	isStored := func() bool {
		return !slices.ContainsFunc(h.proposals.ListPendingCommands(), func(command *metastate.Command) bool { return command.Policy != nil })
	}
	h.operations.StartOperation(operation.StoreTimeout, &operation.Operation{IsComplete: isStored, Finish: func(err error) {
		if err != nil || !isStored() || h.IsHalted() {
			done(api.RebuildStatus{}, leadership.ErrNotLeader)
		} else {
			done(h.status.GetStatus().Rebuild, nil)
		}
	}})
}

// EstimateRebuild returns the copies that the loss of the named nodes and of those that are down would call for.
func (h *Handler) EstimateRebuild(names []string) (api.RebuildEstimate, error) {
	lost, err := h.nodes.FindNodes(names)
	if err != nil {
		return api.RebuildEstimate{Dead: []model.PartitionID{}}, err
	}
	h.ReadClock()
	return h.scheduler.EstimateRebuild(lost), nil
}
