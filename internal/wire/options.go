package wire

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple Options

// Condition is what must be true of a key for a write to be applied.
type Condition uint8

// Conditions.
const (
	ConditionNone Condition = iota
	ConditionAbsent
	ConditionPresent
	// ConditionEqual requires the value Options.Expected.
	ConditionEqual
	// ConditionUnchanged requires that no set or delete of the key has a decree above Options.Decree.
	ConditionUnchanged
	// ConditionPersistent and ConditionExpiring require a key without and with an expiry.
	ConditionPersistent
	ConditionExpiring
	// ConditionExtends and ConditionShortens compare the new expiry with the key's. A key without one expires last.
	ConditionExtends
	ConditionShortens
	// ConditionShortensExpiring requires both ConditionShortens and ConditionExpiring.
	ConditionShortensExpiring
)

// Verdict is the result of a Condition. With any but VerdictHolds, the write has no effect and no receipt.
type Verdict uint8

// Verdicts.
const (
	VerdictHolds Verdict = iota
	VerdictFails
	// VerdictUndecidable answers ConditionUnchanged if the tables no longer show when the key last changed.
	VerdictUndecidable
	// VerdictValueTooLarge means that the key's value exceeds Options.ReturnedSizeLimit.
	VerdictValueTooLarge
	// VerdictWrongType accompanies StatusInvalid if the request needs the value of a string, and the key is a collection.
	VerdictWrongType
	// VerdictInherited answers ConditionUnchanged if the later writes of the key may have kept a value or an expiry from before them.
	VerdictInherited
)

// ExpiryKind tells how a write sets its key's expiry.
type ExpiryKind uint8

// Expiry kinds.
const (
	// ExpiryNone removes it.
	ExpiryNone ExpiryKind = iota
	// ExpiryRelative counts Options.Expiry in milliseconds from the write.
	ExpiryRelative
	// ExpiryAbsolute takes Options.Expiry as a model.ClusterTime.
	ExpiryAbsolute
	ExpiryKeep
)

// Options modifies a write. On OperationExists it evaluates Condition without writing.
type Options struct {
	Condition  Condition
	Expected   []byte `msg:",zerocopy"`
	Decree     model.Decree
	ExpiryKind ExpiryKind
	Expiry     int64
	// ReturnsValue asks for the value that the key had before the write, whether or not that is applied.
	ReturnsValue bool
	// ReturnedSizeLimit, unless 0, bounds that value in bytes.
	ReturnedSizeLimit int
}

// ReadsKey reports whether the options depend on the key's state. The receiver may be nil.
func (o *Options) ReadsKey() bool {
	return o != nil && (o.Condition != ConditionNone || o.ExpiryKind == ExpiryKeep || o.ReturnsValue)
}

// Validate refuses options that are unknown or have no meaning for operation. The receiver may be nil.
func (o *Options) Validate(operation Operation) error {
	switch {
	case o == nil:
		return nil
	case o.Condition > ConditionShortensExpiring || o.ExpiryKind > ExpiryKeep:
		return fmt.Errorf("condition %d or expiry kind %d is unknown", o.Condition, o.ExpiryKind)
	case operation.HasTransaction():
		return fmt.Errorf("operation %d takes no options", operation)
	case len(o.Expected) > model.MaxValueSize:
		return fmt.Errorf("expected value has %d bytes, limit is %d", len(o.Expected), model.MaxValueSize)
	case !operation.IsWrite() && (operation != OperationExists || o.ReturnsValue):
		return fmt.Errorf("operation %d is no write, and has the options of one", operation)
	case o.ExpiryKind == ExpiryAbsolute && operation == OperationExists:
	case o.ExpiryKind != ExpiryNone && operation != OperationSet && operation != OperationExpire:
		return fmt.Errorf("operation %d takes no expiry", operation)
	}
	return nil
}

// GetSize returns the bytes of the request's key and values.
func (r *Request) GetSize() int {
	if r.Options == nil {
		return len(r.Key) + len(r.Value)
	}
	return len(r.Key) + len(r.Value) + len(r.Options.Expected)
}
