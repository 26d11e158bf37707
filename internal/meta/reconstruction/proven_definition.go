package reconstruction

import (
	"reflect"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// A forced rebuild takes the definition of the nodes that it hears. The log that a repetition proves may have a later one, and an
// operator may have changed the running service's since. The repetition keeps both changes, and the operator's if they conflict.

// mergeProvenDefinition returns current with the changes that proven has made to base, the definition of the forced rebuild.
func mergeProvenDefinition(current, base, proven *model.Definition) *model.Definition {
	merged := *current
	mergeFields(&merged.Settings, base.Settings, proven.Settings)
	if merged.Settings.IsolationTimeout < merged.Settings.Lease { // Each side has changed one of them.
		merged.Settings.Lease, merged.Settings.IsolationTimeout = current.Settings.Lease, current.Settings.IsolationTimeout
	}
	mergeFields(&merged.Retained.Policy, base.Retained.Policy, proven.Retained.Policy)
	if current.Recovery == base.Recovery {
		merged.Recovery = proven.Recovery
	}
	merged.Retained.Decommissioned = nil
	for node := range model.NodeID(len(current.NodeNames)) {
		isDecommissioned := func(definition *model.Definition) bool {
			return slices.Contains(definition.Retained.Decommissioned, node)
		}
		if isChanged := isDecommissioned(current) != isDecommissioned(base); isChanged && isDecommissioned(current) || !isChanged && isDecommissioned(proven) {
			merged.Retained.Decommissioned = append(merged.Retained.Decommissioned, node)
		}
	}
	merged.Version = max(current.Version, proven.Version)
	if current.RestoreSource == nil && proven.RestoreSource != nil { // The forced rebuild has missed the restore.
		merged.KeyHash, merged.RestoreSource, merged.AwaitsRestore = proven.KeyHash, proven.RestoreSource, proven.AwaitsRestore
	}
	for _, source := range []*model.Definition{current, proven} { // A renewal of either service may still grant its periods.
		if lease := max(source.Settings.Lease, source.FormerLease); lease > merged.Settings.Lease {
			merged.FormerLease = max(merged.FormerLease, lease)
		}
		if timeout := max(source.Settings.IsolationTimeout, source.FormerIsolationTimeout); timeout > merged.Settings.IsolationTimeout {
			merged.FormerIsolationTimeout = max(merged.FormerIsolationTimeout, timeout)
		}
	}
	return &merged
}

// mergeFields gives each field of current that has its value in base the value in proven.
func mergeFields[Fields comparable](current *Fields, base, proven Fields) {
	for field, value := range reflect.ValueOf(current).Elem().Fields() {
		if value.Equal(reflect.ValueOf(base).FieldByIndex(field.Index)) {
			value.Set(reflect.ValueOf(proven).FieldByIndex(field.Index))
		}
	}
}

// addProvenDefinition merges the definition of proven, the state that rebuild has replaced, into that of the repetition.
// forced is a later state of that rebuild's service.
func (r *repetition) addProvenDefinition(rebuild model.Leadership, forced, proven *metastate.State) {
	base := forced.ForcedDefinition
	if base == nil { // Before cluster version 5, a definition that the forced rebuild has missed overrides the operator's changes.
		if base = proven.Definition; base.Revision.IsAfter(*rebuild.ReportsFrom) {
			base = forced.Definition
		}
	}
	r.definition = mergeProvenDefinition(r.definition, base, proven.Definition)
}

// storeDefinition adds the repetition's definition to decision, if that differs from the running service's.
func (r *repetition) storeDefinition(decision *Decision) {
	current, command := r.State.Definition, &decision.Command
	if slices.Equal(model.Append(nil, r.definition), model.Append(nil, current)) {
		return
	}
	command.Definition = r.definition
	if policy := r.definition.Retained.Policy; policy != current.Retained.Policy {
		command.Policy = new(metastate.RebuildPolicy(policy))
	}
	for node := range model.NodeID(len(current.NodeNames)) {
		switch isDecommissioned := slices.Contains(r.definition.Retained.Decommissioned, node); {
		case isDecommissioned == r.State.GetNode(node).Decommissioned:
		case isDecommissioned:
			command.Decommissions = append(command.Decommissions, node)
		default:
			command.Recommissions = append(command.Recommissions, node)
		}
	}
	previous := config.ListSettings(current.Recovery, current.Settings)
	for _, setting := range config.ListSettings(r.definition.Recovery, r.definition.Settings) {
		if !slices.Contains(previous, setting) {
			decision.Result.RestoredSettings = append(decision.Result.RestoredSettings, setting.Name+"="+setting.Value)
		}
	}
}

// getProvenHistory returns metastate.Change.Proven for a record that continues that of partition.
func (r *repetition) getProvenHistory(partition metastate.Partition) *metastate.Partition {
	partition.Record = nil
	if partition.Msgsize() > maxProvenHistorySize {
		partition.KeySetPages = nil
	}
	return &partition
}
