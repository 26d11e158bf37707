package wire

import (
	"math/rand"
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

const (
	// maxAllocationFactor bounds the bytes that decoding allocates for each input byte. The worst input is an
	// array of empty structs, each of which takes one byte.
	maxAllocationFactor = 256
	// allocationSlack covers the message itself, an error, and the fuzzing engine's goroutines.
	allocationSlack = 64 << 10
)

// fillValue sets every encoded field under value to random content, with two elements in each slice.
func fillValue(value reflect.Value, random *rand.Rand) {
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), random)
	case reflect.Struct:
		for description, field := range value.Fields() {
			if description.Tag.Get("msg") != "-" {
				fillValue(field, random)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for _, element := range value.Seq2() {
			fillValue(element, random)
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Float64:
		value.SetFloat(1 + random.Float64())
	case reflect.String:
		value.SetString(string(rune('a' + random.Intn(26))))
	case reflect.Int, reflect.Int64:
		value.SetInt(1 + random.Int63n(1000))
	default:
		value.SetUint(uint64(1 + random.Intn(200)))
	}
}

// listFilledMessages returns one message of each type.
func listFilledMessages() (messages []Message) {
	random := rand.New(rand.NewSource(0))
	for _, messageType := range messageTypes {
		message := reflect.New(messageType)
		fillValue(message.Elem(), random)
		messages = append(messages, message.Interface().(Message))
	}
	return messages
}

// decodeWithinBound is DecodeMessage, and requires that its allocation is proportional to data.
func decodeWithinBound(t *testing.T, data []byte) (Message, error) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	message, err := DecodeMessage(data)
	runtime.ReadMemStats(&after)
	require.LessOrEqual(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocationFactor*len(data)+allocationSlack))
	return message, err
}

func TestEveryFieldSurvivesEncodingAndTruncationIsRefused(t *testing.T) {
	for _, message := range listFilledMessages() {
		data := AppendMessage(nil, message)
		decoded, err := DecodeMessage(data)
		require.NoError(t, err)
		require.Equal(t, message, decoded)
		for length := range data {
			_, err = DecodeMessage(data[:length])
			require.Error(t, err, "%T cut to %d bytes", message, length)
		}
		_, err = DecodeMessage(append(data, 0))
		require.ErrorContains(t, err, "trailing")
	}
}

func TestDeclaredLengthWithoutContentAllocatesNothing(t *testing.T) {
	for tag := range messageTypes {
		_, err := decodeWithinBound(t, msgp.AppendArrayHeader(msgp.AppendArrayHeader([]byte{byte(tag)}, 1), 1<<31))
		require.Error(t, err)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listFilledMessages() {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := decodeWithinBound(t, data)
		if err != nil {
			return
		}
		encoded := AppendMessage(nil, message)
		decoded, err := DecodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, AppendMessage(nil, decoded))
	})
}
