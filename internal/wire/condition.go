package wire

import (
	"bytes"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Holds evaluates any Condition but ConditionUnchanged. It takes the key's state, and the expiry that the write would give it.
func (o *Options) Holds(exists bool, value []byte, currentExpiry, newExpiry model.ClusterTime) bool {
	isExpiring := currentExpiry != 0
	switch o.Condition {
	case ConditionAbsent:
		return !exists
	case ConditionPresent:
		return exists
	case ConditionEqual:
		return exists && bytes.Equal(value, o.Expected)
	case ConditionPersistent:
		return exists && !isExpiring
	case ConditionExpiring:
		return isExpiring
	case ConditionExtends:
		return isExpiring && newExpiry > currentExpiry
	case ConditionShortens:
		return !isExpiring || newExpiry < currentExpiry
	case ConditionShortensExpiring:
		return isExpiring && newExpiry < currentExpiry
	default:
		return true
	}
}
