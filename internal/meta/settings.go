package meta

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// minLease is the shortest lease that nodes, which send at most ten heartbeats a second, can keep.
const minLease = 300 * time.Millisecond

// GetSettings returns the stored settings.
func (l *Leader) GetSettings() api.Settings {
	stored := l.state.Definition
	result := api.Settings{Partitions: stored.Partitions, ClusterVersion: stored.Version, Values: map[string]string{}}
	for _, setting := range config.ListSettings(stored.Recovery, stored.Settings) {
		result.Values[setting.Name] = setting.Value
	}
	return result
}

// SetSettings stores assignments of the form NAME=VALUE. A period that it shortens still bounds every wait of the
// leader, until each renewal that granted it has ended.
func (l *Leader) SetSettings(assignments []string, done func(api.Settings, error)) {
	next, previous := *l.definition.newest, l.definition.newest.Settings
	err := config.AssignSettings(&next.Recovery, &next.Settings, assignments)
	if lease := next.Settings.Lease; err == nil && lease != previous.Lease && lease < minLease {
		err = fmt.Errorf("lease: expected at least %v, found %v", minLease, lease)
	}
	if err == nil && next.Settings.ConfirmationQuorum != 0 && !next.HasVersion(model.ConfirmedLogVersion) {
		err = fmt.Errorf("confirmation_quorum: needs cluster version %d; run `salvor upgrade finalize` first", model.ConfirmedLogVersion)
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
	l.waitUntilStored(l.proposeDefinition(&next), func(err error) { done(l.GetSettings(), err) })
}

// expireFormerPeriods removes each former period from the definition once it has passed since the last change.
func (l *Leader) expireFormerPeriods() {
	stored := l.state.Definition
	if stored == nil || stored != l.definition.newest || l.halted {
		return
	}
	next, hasChanged := *stored, false
	for _, period := range []*time.Duration{&next.FormerLease, &next.FormerIsolationTimeout} {
		if *period != 0 && l.now >= planner.AddDrift(l.definition.changedAt, *period) {
			*period, hasChanged = 0, true
		}
	}
	if next.FormerIsolationTimeout != stored.FormerIsolationTimeout {
		l.definition.expiredTimeouts = append(l.definition.expiredTimeouts, expiredTimeout{stored.FormerIsolationTimeout, l.definition.changedAt})
	}
	if hasChanged {
		l.proposeDefinition(&next)
	}
}
