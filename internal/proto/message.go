package proto

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/tinylib/msgp/msgp"
)

//msgp:ignore Message

// MaxMessageSize bounds an encoded message.
const MaxMessageSize = 64 << 20

// Message is a pointer to one of the types in messageTypes. A sent Message is immutable.
type Message interface {
	msgp.Marshaler
	msgp.Unmarshaler
	msgp.Sizer
}

// messageTypes assigns each message its tag: the index. Append only.
var messageTypes = []reflect.Type{
	reflect.TypeFor[RequestBatch](), reflect.TypeFor[ResponseBatch](),
	reflect.TypeFor[RoutingRequest](), reflect.TypeFor[RoutingReply](),
	reflect.TypeFor[Replication](), reflect.TypeFor[BlockRequest](), reflect.TypeFor[BlockReply](),
	reflect.TypeFor[Register](), reflect.TypeFor[Registered](), reflect.TypeFor[Redirect](),
	reflect.TypeFor[Heartbeat](), reflect.TypeFor[Assignment](),
	reflect.TypeFor[Fence](), reflect.TypeFor[FenceReply](),
	reflect.TypeFor[Task](), reflect.TypeFor[TaskReply](),
}

// AppendMessage appends the tag and the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	messageType := reflect.TypeOf(message).Elem()
	for tag, candidate := range messageTypes {
		if candidate == messageType {
			return Append(append(buffer, byte(tag)), message)
		}
	}
	panic(fmt.Sprintf("type %T is not in messageTypes", message))
}

// DecodeMessage is the inverse of AppendMessage. The result may refer to data.
func DecodeMessage(data []byte) (Message, error) {
	if len(data) == 0 || int(data[0]) >= len(messageTypes) {
		return nil, errors.New("message has no valid type tag")
	}
	message := reflect.New(messageTypes[data[0]]).Interface().(Message)
	if err := Decode(data[1:], message); err != nil {
		return nil, err
	}
	return message, nil
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value msgp.Marshaler) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // Generated encoders of plain structs cannot fail.
	}
	return buffer
}

// Decode decodes all of data into value, which may then refer to data. It allocates O(len(data)) bytes.
func Decode(data []byte, value msgp.Unmarshaler) error {
	// Skip proves that every declared array length is backed by input before the decoder allocates it.
	rest, err := msgp.Skip(data)
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%d trailing bytes", len(rest))
	}
	if err == nil {
		_, err = value.UnmarshalMsg(data)
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}
