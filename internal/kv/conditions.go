package kv

import (
	"bytes"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// evaluateCondition takes the key's state, and the expiry that the write would give it.
func evaluateCondition(options *wire.Options, current *table.Version, expiresAt model.ClusterTime) wire.Verdict {
	holds, isExpiring := true, current.ExpiresAt != 0
	switch options.Condition {
	case wire.ConditionNone:
	case wire.ConditionAbsent:
		holds = !current.Exists
	case wire.ConditionPresent:
		holds = current.Exists
	case wire.ConditionEqual:
		holds = current.Exists && bytes.Equal(current.Value, options.Expected)
	case wire.ConditionUnchanged:
		if holds = current.Decree <= options.Decree; !holds && current.IsDecreeBound {
			return wire.VerdictUndecidable
		}
	case wire.ConditionPersistent:
		holds = current.Exists && !isExpiring
	case wire.ConditionExpiring:
		holds = isExpiring
	case wire.ConditionExtends:
		holds = isExpiring && expiresAt > current.ExpiresAt
	case wire.ConditionShortens:
		holds = !isExpiring || expiresAt < current.ExpiresAt
	case wire.ConditionShortensExpiring:
		holds = isExpiring && expiresAt < current.ExpiresAt
	}
	if holds {
		return wire.VerdictHolds
	}
	return wire.VerdictFails
}
