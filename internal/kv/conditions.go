package kv

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var wrongTypeResponse = wire.Response{Status: wire.StatusInvalid, Verdict: wire.VerdictWrongType, Detail: "the key holds a collection, and no string"}

// needsString reports whether options use the value of their key. They may be nil.
func needsString(options *wire.Options) bool {
	return options != nil && (options.ReturnsValue || options.Condition == wire.ConditionEqual)
}

// mayPrecede reports whether inherited, which is part of a record's model.Inheritance, may be at or below decree.
func mayPrecede(inherited model.Assignment, decree model.Decree) bool {
	return inherited != 0 && (inherited.GetDecree() <= decree || inherited.HasFlag(model.AssignmentIsBound))
}

// evaluateCondition takes the key's state, and the expiry that the write would give it.
func evaluateCondition(options *wire.Options, current *table.Version, expiresAt model.ClusterTime) wire.Verdict {
	holds := options.Holds(current.Exists, current.Value, current.ExpiresAt, expiresAt)
	if options.Condition == wire.ConditionUnchanged {
		if holds = current.Decree <= options.Decree; !holds && current.IsDecreeBound {
			return wire.VerdictUndecidable
		} else if !holds && (mayPrecede(current.Inheritance.Value, options.Decree) || mayPrecede(current.Inheritance.Expiry, options.Decree) ||
			current.Inheritance.Value.HasFlag(model.AssignmentFollowsExpiry)) {
			return wire.VerdictInherited
		}
	}
	if holds {
		return wire.VerdictHolds
	}
	return wire.VerdictFails
}
