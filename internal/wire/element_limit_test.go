package wire

import (
	"bytes"
	"math"
	"math/rand"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// appendArray appends an array that repeats the encoded element.
func appendArray(data []byte, length int, element ...byte) []byte {
	return append(msgp.AppendArrayHeader(data, uint32(length)), bytes.Repeat(element, length)...)
}

// The message has a Run and Prepares, each of which takes one byte.
func TestMessageOfANodeCannotDeclareAnyNumberOfElements(t *testing.T) {
	data := msgp.AppendUint64(msgp.AppendArrayHeader(AppendMessage(nil, &Replication{})[:1], 2), 1)
	_, err := DecodeMessage(appendArray(data, 100_000, msgp.AppendArrayHeader(nil, 0)...))
	require.ErrorContains(t, err, "limit")
}

func TestClientCannotSendMillionsOfValues(t *testing.T) {
	const valueCount = 8_000_000
	poll := &FeedRequest{Subscriptions: []FeedSubscription{{Shortage: &FeedShortage{Holders: make([]model.NodeID, valueCount)}}}}
	unknownFields := appendArray(appendArray(msgp.AppendArrayHeader(AppendMessage(nil, &RequestBatch{})[:1], 3), 0), 0)
	for name, data := range map[string][]byte{"holders": AppendMessage(nil, poll), "unknown field": appendArray(unknownFields, valueCount, 0)} {
		_, err := DecodeClientMessage(data)
		require.ErrorContains(t, err, "limit", name)
	}
}

func TestOnlyBatchesAndPollsOfAClientMayBeLarge(t *testing.T) {
	_, err := DecodeClientMessage(AppendMessage(nil, &PeerProbe{Padding: make([]byte, maxUnlimitedSize)}))
	require.ErrorContains(t, err, "limit")
}

func TestFullBatchAndFullPollAreWithinTheLimits(t *testing.T) {
	batch := &RequestBatch{Requests: make([]Request, 4096), Refusals: make([]Refusals, 4096)}
	poll := &FeedRequest{Subscriptions: make([]FeedSubscription, MaxSubscriptionCount)}
	random := rand.New(rand.NewSource(0))
	for index := range batch.Requests {
		fillValue(reflect.ValueOf(&batch.Requests[index]).Elem(), random)
	}
	for index := range poll.Subscriptions {
		fillValue(reflect.ValueOf(&poll.Subscriptions[index]).Elem(), random)
	}
	for _, message := range []Message{batch, poll} {
		require.NoError(t, checkValueCount(AppendMessage(nil, message)[1:]), "%T", message)
	}
}

// Zero values have the shortest encoding. The margin covers the earlier programs, whose structs have fewer fields.
func TestNoEncoderReachesTheExpansionLimit(t *testing.T) {
	for valueType := range messageLayouts {
		if value, isEncoded := reflect.New(valueType).Interface().(msgp.Marshaler); isEncoded && valueType.Kind() == reflect.Struct {
			pointerSize := reflect.TypeFor[*byte]().Size()
			require.LessOrEqual(t, int(valueType.Size()+pointerSize), len(model.Append(nil, value))*maxExpansionFactor*3/4, "%s", valueType)
		}
	}
}

// sumElementSizes returns what an allocationMeter must find for the encoding of value.
func sumElementSizes(value reflect.Value) (size uint64) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		return uint64(value.Type().Elem().Size()) + sumElementSizes(value.Elem())
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			size += sumElementSizes(field)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && value.Type().Elem() != reflect.TypeFor[byte]():
		for _, element := range value.Seq2() {
			if size += sumElementSizes(element); kind == reflect.Slice {
				size += uint64(element.Type().Size())
			}
		}
	}
	return size
}

func FuzzMeterFindsWhatTheDecoderAllocates(f *testing.F) {
	for _, message := range listFilledMessages() {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || int(data[0]) >= len(messageTypes) {
			return
		}
		meter := allocationMeter{limit: math.MaxUint64}
		_, meterErr := meter.measureValue(data[1:], messageLayouts[messageTypes[data[0]]])
		countErr := checkValueCount(data[1:])
		message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		require.NoError(t, meterErr)
		require.Equal(t, sumElementSizes(reflect.ValueOf(message).Elem()), meter.size, "%T", message)
		if countErr != nil {
			require.NoError(t, checkValueCount(AppendMessage(nil, message)[1:]), "only a map in a field that is skipped may be refused")
		}
	})
}
