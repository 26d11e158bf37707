package load

import (
	"cmp"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const (
	// conditionalKeyRate is the operations per second on each key of Workload.ConditionalShare. It bounds the requests
	// that an outage makes concurrent, whose orders the checker must search.
	conditionalKeyRate = 8
	maxTTL             = 8 * time.Second
)

// conditionalKey is a key that receives conditions and expiries. Parcels receive none, so that their loss is never
// mistaken for an expiry.
type conditionalKey struct {
	name string
	// sequence is that of the last put that is known to have been applied, or 0.
	sequence atomic.Uint64
}

// GetConditionalKeyCount returns the number of keys of ConditionalShare, which KeyCount excludes.
func (w Workload) GetConditionalKeyCount() int {
	return int(math.Ceil(float64(w.Rate) * w.ConditionalShare / conditionalKeyRate))
}

func newConditionalKeys(workload Workload, prefix string) []conditionalKey {
	keys := make([]conditionalKey, workload.GetConditionalKeyCount())
	for index := range keys {
		keys[index].name = prefix + "hold" + strconv.Itoa(index)
	}
	return keys
}

// drawOperation sets the Key, the Kind and the Extension of current.
func (s *Session) drawOperation(picker picker, current *call) {
	if s.parcels != nil && picker.random.Float64() < s.workload.ParcelShare {
		s.drawParcelOperation(picker, current)
		return
	}
	if len(s.conditionalKeys) > 0 && picker.random.Float64() < s.workload.ConditionalShare {
		key := &s.conditionalKeys[picker.random.IntN(len(s.conditionalKeys))]
		expected := history.ValueID{Writer: s.writerID, Sequence: cmp.Or(key.sequence.Load(), math.MaxInt64)}
		current.Key, current.conditionalKey = key.name, key
		current.Kind, current.Extension = history.DrawExtendedOperation(picker.random, expected, maxTTL)
		if current.Kind == history.Put && current.Extension.Arguments == (history.Arguments{}) {
			current.Extension.ReturnsPrevious = true // Every write of this share has an option.
		}
		return
	}
	keyIndex := picker.pickKeyIndex()
	if current.Key, current.Kind = s.FormatKey(keyIndex), picker.pickKind(); current.Kind.IsWrite() {
		s.markWritten(keyIndex)
	}
}

func (s *Session) addArguments(request *client.Request, arguments *history.Arguments) {
	request.ReturnPrevious, request.KeepTTL, request.TTL = arguments.ReturnsPrevious, arguments.KeepsTTL, arguments.TTL
	switch arguments.Condition {
	case history.Always:
	case history.IfAbsent:
		request.Condition = client.IfAbsent
	case history.IfPresent:
		request.Condition = client.IfPresent
	case history.IfEqual:
		request.Condition = client.IfEqual
		request.Expected = encodeValue(nil, arguments.Expected, s.workload.getValueSize(arguments.Expected.Sequence))
	}
}

// recordReply takes the successful result of a call that has an Extension.
func (c *call) recordReply(result *client.Result) {
	reply := &c.Extension.Reply
	switch reply.ConditionFailed = result.ConditionFailed; {
	case c.Kind == history.GetTTL && result.Found:
		reply.TTL = result.TTL
	case c.Kind == history.GetTTL:
		reply.TTL = history.MissingKey
	case c.Extension.ReturnsPrevious && result.Found:
		reply.Previous = decodeValue(result.Value)
	}
	if c.Kind == history.Put && !result.ConditionFailed {
		c.conditionalKey.sequence.Store(c.number)
	}
}
