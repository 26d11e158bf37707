package command

import (
	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A plain command is one wire.Operation for each key. Outside a transaction that is its request, which every cluster version accepts.

// ReplyKind is the shape of a reply.
type ReplyKind uint8

// Reply kinds. All but the first can be composed of the outcomes of single keys.
const (
	ReplyOther ReplyKind = iota
	ReplyOK
	// ReplyReceipt is OK, which the receiver replaces by the receipt of the request.
	ReplyReceipt
	ReplyCount
	ReplyValue
	ReplyValues
	// ReplyApplied is 1, or 0 if the condition has failed.
	ReplyApplied
	ReplySeconds
	ReplyMilliseconds
	ReplyType
	ReplyLength
)

// Outcome collects the results of the keys of a plain command.
type Outcome struct {
	// Values holds the encoded value of each key, or nil for a missing key. It is nil unless the reply has values.
	Values [][]byte
	// ValueBytes is the size of the values before their encoding.
	ValueBytes int
	FoundCount int
	Verdict    wire.Verdict
	Type       model.ValueType
	TimeToLive int64
}

// SetValue stores a copy of the value of the key at index.
func (o *Outcome) SetValue(index int, value []byte) {
	o.ValueBytes += len(value)
	o.Values[index] = redcon.AppendBulk(make([]byte, 0, len(value)+len("$1048576\r\n\r\n")), value)
}

// AppendReply appends the reply of a command whose keys all have their results.
func (o *Outcome) AppendReply(output []byte, kind ReplyKind, protocol uint8) []byte {
	switch {
	case kind == ReplyValues:
		return o.appendValues(redcon.AppendArray(output, len(o.Values)), protocol)
	case kind == ReplyLength:
		return redcon.AppendInt(output, int64(o.ValueBytes))
	case o.Values != nil:
		return o.appendValues(output, protocol)
	case o.Verdict != wire.VerdictHolds && kind == ReplyApplied:
		return redcon.AppendInt(output, 0)
	case o.Verdict != wire.VerdictHolds:
		return AppendNull(output, protocol)
	}
	switch kind {
	case ReplyApplied:
		return redcon.AppendInt(output, 1)
	case ReplySeconds:
		return redcon.AppendInt(output, o.getTimeToLive(relativeSeconds))
	case ReplyMilliseconds:
		return redcon.AppendInt(output, o.getTimeToLive(relativeMilliseconds))
	case ReplyType:
		return redcon.AppendString(output, o.Type.String())
	case ReplyCount:
		return redcon.AppendInt(output, int64(o.FoundCount))
	default:
		return redcon.AppendOK(output)
	}
}

// getTimeToLive rounds to the nearest unit of format.
func (o *Outcome) getTimeToLive(format expiryFormat) int64 {
	const missingKey = -2
	switch {
	case o.FoundCount == 0:
		return missingKey
	case o.TimeToLive == wire.NoExpiry:
		return wire.NoExpiry
	}
	return int64((uint64(o.TimeToLive) + uint64(format.millisecondsPerUnit/2)) / uint64(format.millisecondsPerUnit))
}

func (o *Outcome) appendValues(output []byte, protocol uint8) []byte {
	for _, value := range o.Values {
		if output = append(output, value...); value == nil {
			output = AppendNull(output, protocol)
		}
	}
	return output
}

// runPlain gives a plain command in a transaction the effect of its requests.
func runPlain(c *call) {
	options, value, err := c.spec.ParseOptions(c.arguments)
	if !c.failUnless(err == nil, err) {
		return
	}
	if options == nil {
		options = &wire.Options{}
	}
	var outcome Outcome
	for _, name := range c.spec.IterateKeys(c.arguments) {
		key := c.transaction.OpenKey(name)
		if c.spec.Operation == wire.OperationSet && !options.ReadsKey() {
			c.applyWrite(key, options, value)
		} else if c.readPlain(key, options, &outcome); c.err == nil && c.spec.Operation.IsWrite() && !c.applyWrite(key, options, value) {
			outcome.Verdict = wire.VerdictFails
		}
	}
	c.reply = outcome.AppendReply(c.reply, c.spec.Reply, c.protocol)
}

func (c *call) readPlain(key *transaction.Key, options *wire.Options, outcome *Outcome) {
	if outcome.Type, outcome.TimeToLive = key.GetType(), wire.NoExpiry; exists(key) {
		outcome.FoundCount++
	}
	if c.spec.Operation == wire.OperationTimeToLive && key.GetExpiry() != 0 {
		outcome.TimeToLive = c.transaction.GetTimeToLive(key.GetExpiry())
	}
	returnsValue := c.spec.Operation == wire.OperationGet || options.ReturnsValue
	if returnsValue {
		if outcome.Values = append(outcome.Values, nil); key.GetType() == model.TypeString {
			outcome.SetValue(len(outcome.Values)-1, key.GetString())
		}
	}
	needsString := returnsValue && c.spec.Reply != ReplyValues || options.Condition == wire.ConditionEqual
	c.failUnless(!needsString || !key.GetType().IsCollection(), ErrWrongType)
}

// applyWrite reports whether the condition of options holds.
func (c *call) applyWrite(key *transaction.Key, options *wire.Options, value []byte) bool {
	expiresAt, stored := c.computeExpiry(key, options), []byte(nil)
	if options.Condition == wire.ConditionEqual {
		stored = key.GetString()
	}
	switch {
	case options.Condition != wire.ConditionNone && !options.Holds(exists(key), stored, key.GetExpiry(), expiresAt):
		if options.Condition == wire.ConditionExpiring && options.ExpiryKind == wire.ExpiryNone {
			key.SetExpiry(0) // After an approved loss, a PERSIST is stored even if it changes nothing.
		} else if exists(key) {
			key.ConfirmCondition(options.Condition == wire.ConditionAbsent)
		}
		return false
	case c.spec.Operation == wire.OperationSet && options.ExpiryKind == wire.ExpiryKeep:
		inheritance := model.Inheritance{Expiry: key.GetInheritance().Expiry}
		key.SetString(value, expiresAt)
		key.SetInheritance(inheritance)
	case c.spec.Operation == wire.OperationSet:
		key.SetString(value, expiresAt)
	case c.spec.Operation == wire.OperationDelete:
		key.Delete()
	case !exists(key):
		return false
	default:
		key.SetExpiry(expiresAt)
	}
	return true
}

// computeExpiry returns the expiry that options give to key. The time 1 has always passed.
func (c *call) computeExpiry(key *transaction.Key, options *wire.Options) model.ClusterTime {
	switch {
	case options.ExpiryKind == wire.ExpiryNone:
		return 0
	case options.ExpiryKind == wire.ExpiryKeep:
		return key.GetExpiry()
	case options.ExpiryKind == wire.ExpiryRelative && options.Expiry > 0:
		return c.transaction.ComputeExpiry(options.Expiry)
	default:
		return model.ClusterTime(max(options.Expiry, 1))
	}
}
