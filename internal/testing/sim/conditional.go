package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// conditionalKeyCount keys receive conditions and expiries. Their values have conditionalValueSize bytes.
	conditionalKeyCount  = 2
	conditionalValueSize = 512
)

var conditions = map[history.Condition]wire.Condition{
	history.IfAbsent: wire.ConditionAbsent, history.IfPresent: wire.ConditionPresent, history.IfEqual: wire.ConditionEqual,
}

// GetValueID returns the history's name for a Call.Value.
func GetValueID(value uint64) history.ValueID {
	return history.ValueID{Writer: min(value, 1), Sequence: value}
}

// WithArguments gives arguments to the writes that send starts. An expected value has the size of SetValueSize.
func (c *Cluster) WithArguments(arguments history.Arguments, send func()) {
	c.clients.arguments = &arguments
	defer func() { c.clients.arguments = nil }()
	send()
}

// SetCongested makes every client connection too slow for large values.
func (c *Cluster) SetCongested(isCongested bool) { c.clients.isCongested = isCongested }

// addArguments completes a new call.
func (c *Cluster) addArguments(call *Call) {
	arguments := c.clients.arguments
	if call.Operation == wire.OperationTimeToLive {
		call.Extension = &history.Extension{}
	}
	if arguments == nil || !call.Operation.IsWrite() {
		return
	}
	options := &wire.Options{Condition: conditions[arguments.Condition], ReturnsValue: arguments.ReturnsPrevious}
	if arguments.Condition == history.IfEqual {
		options.Expected = encodeValue(arguments.Expected.Sequence, c.clients.valueSize)
	}
	switch {
	case arguments.TTL != 0:
		options.ExpiryKind, options.Expiry = wire.ExpiryRelative, arguments.TTL.Milliseconds()
	case arguments.KeepsTTL:
		options.ExpiryKind = wire.ExpiryKeep
	case call.Operation == wire.OperationExpire:
		options.Condition = wire.ConditionExpiring
	}
	call.Extension, call.request.Options = &history.Extension{Arguments: *arguments}, options
}

// recordReply takes the successful response to a call that has an Extension.
func (c *Cluster) recordReply(call *Call, response *wire.Response) {
	reply := &call.Extension.Reply
	switch reply.ConditionFailed = response.Verdict != wire.VerdictHolds; {
	case call.Operation == wire.OperationTimeToLive && response.Found:
		reply.TTL = max(time.Duration(response.TimeToLive)*time.Millisecond, history.NoExpiry)
	case call.Operation == wire.OperationTimeToLive:
		reply.TTL = history.MissingKey
	case call.Extension.ReturnsPrevious && response.Found:
		reply.Previous = GetValueID(c.decodeValue(call, response.Value))
	}
	if call.request.Retry != nil {
		c.Coverage[fmt.Sprint("retried conditional write applied: ", !reply.ConditionFailed)]++
	}
}

func (c *Cluster) decodeValue(call *Call, value []byte) (id uint64) {
	if len(value) >= 8 {
		id = binary.LittleEndian.Uint64(value)
	}
	if !slices.Equal(value, encodeValue(id, len(value))) {
		c.failf("a read of %q returned a corrupt value", call.Key)
	}
	return id
}

// mayRemoveKey reports whether the call is a delete, or sets an expiry.
func (call *Call) mayRemoveKey() bool {
	return call.Operation == wire.OperationDelete || call.Extension != nil && call.Extension.TTL != 0
}

// sendConditionalRequest sends one request of the mix that exercises conditions and expiry.
func (s *schedule) sendConditionalRequest() {
	key, expected := fmt.Sprint("hold", s.random.IntN(conditionalKeyCount)), uint64(1)
	for _, call := range slices.Backward(s.clients.calls) {
		if call.Key == key && call.Operation == wire.OperationSet && (!call.Answered || call.Response.Decree != 0) {
			expected = call.Value
			break
		}
	}
	kind, extension := history.DrawExtendedOperation(s.random, GetValueID(expected), 3*time.Second)
	if extension == nil {
		extension = &history.Extension{}
	}
	s.SetValueSize(conditionalValueSize)
	s.WithArguments(extension.Arguments, func() { s.sendToServers(wire.Operation(slices.Index(operationKinds, kind)), key) })
}
