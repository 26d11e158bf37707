package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// Condition is what must be true of a key for a put or a delete to be applied.
type Condition string

// Conditions.
const (
	Always    Condition = ""
	IfAbsent  Condition = "absent"
	IfPresent Condition = "present"
	// IfEqual requires the value Arguments.Expected.
	IfEqual Condition = "equal"
)

// Values of Reply.TTL that are no duration.
const (
	NoExpiry   time.Duration = -1
	MissingKey time.Duration = -2
)

// Arguments is the condition and the expiry of a write.
type Arguments struct {
	Condition       Condition     `json:"if,omitzero"`
	Expected        ValueID       `json:"expected,omitzero"`
	ReturnsPrevious bool          `json:"get,omitzero"`
	KeepsTTL        bool          `json:"keep_ttl,omitzero"`
	TTL             time.Duration `json:"ttl,omitzero"`
}

// Reply is what an operation with the outcome OK learned, besides a get's value and a receipt.
type Reply struct {
	ConditionFailed bool    `json:"condition_failed,omitzero"`
	Previous        ValueID `json:"previous,omitzero"`
	// TTL answers GetTTL.
	TTL time.Duration `json:"ttl,omitzero"`
}

// Extension is the part of an Operation that a plain get, put or delete lacks.
type Extension struct {
	Arguments
	Reply Reply
}

// String returns the extension as JSON.
func (e *Extension) String() string { return string(appendJSON(nil, e)) }

func appendJSON(text []byte, value any) []byte {
	encoded, _ := json.Marshal(value) // The types of this file cannot fail.
	return append(text, encoded...)
}

func (a *Arguments) validate() error {
	if !slices.Contains([]Condition{Always, IfAbsent, IfPresent, IfEqual}, a.Condition) || a.TTL < 0 {
		return fmt.Errorf("condition is %q and ttl is %d, expected absent, present, equal or none, and at least 0", a.Condition, a.TTL)
	}
	return nil
}

// getObservedValue returns the value that o proves its key to have had when it took effect.
func (o *Operation) getObservedValue() (value ValueID, isKnown bool) {
	switch extension := o.Extension; {
	case o.Outcome != OK:
	case o.Kind == Get:
		return o.Value, true
	case extension == nil:
	case extension.ReturnsPrevious:
		return extension.Reply.Previous, true
	case extension.Condition == IfEqual && !extension.Reply.ConditionFailed:
		return extension.Expected, true
	}
	return ValueID{}, false
}

// reduceOperations returns plain gets, puts and deletes that are linearizable if operations are. An expiry becomes a
// delete without a reply.
func reduceOperations(operations []*Operation) (reduced []*Operation) {
	for _, operation := range operations {
		if operation.Extension == nil {
			reduced = append(reduced, operation)
			continue
		}
		if value, isKnown := operation.getObservedValue(); isKnown {
			reduced = append(reduced, &Operation{
				Key: operation.Key, Kind: Get, Outcome: OK, Value: value, Call: operation.Call, Return: operation.Return,
			})
		}
		write := *operation
		if write.Extension.Reply.ConditionFailed {
			write.Outcome = Failed
		}
		if write.Kind == Put || write.Kind == Delete {
			reduced = append(reduced, &write)
		}
		if write.Extension.TTL != 0 && write.Outcome != Failed {
			reduced = append(reduced, &Operation{Key: write.Key, Kind: Delete, Call: write.Call})
		}
	}
	return reduced
}
