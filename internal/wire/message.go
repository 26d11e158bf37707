package wire

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:ignore Message preencoded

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
	reflect.TypeFor[PeerProbe](),
	reflect.TypeFor[Revocations](),
	reflect.TypeFor[CommitReport](),
	reflect.TypeFor[VerifyTables](), reflect.TypeFor[ExitReport](), reflect.TypeFor[SealedEnds](),
	reflect.TypeFor[ArchiveProgress](),
	reflect.TypeFor[HoldRequest](), reflect.TypeFor[HoldReply](), reflect.TypeFor[HeldLogRequest](), reflect.TypeFor[HeldLogReply](),
	reflect.TypeFor[DeletionQuery](), reflect.TypeFor[DeletionReply](),
	reflect.TypeFor[MarkSurvey](), reflect.TypeFor[MarkSurveyReply](),
	reflect.TypeFor[model.MemberList](),
	reflect.TypeFor[HolderPing](),
	reflect.TypeFor[FeedRequest](), reflect.TypeFor[FeedResponse](),
}

// preencoded is a message with the result of AppendMessage.
type preencoded struct {
	Message
	data []byte
}

func (p *preencoded) Msgsize() int { return len(p.data) }

// Preencode returns a message for sending that has the present content of message, and whose encoding is a copy.
func Preencode(message Message) Message { return &preencoded{message, AppendMessage(nil, message)} }

// AppendMessage appends the tag and the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	if encoded, isEncoded := message.(*preencoded); isEncoded {
		return append(buffer, encoded.data...)
	}
	messageType := reflect.TypeOf(message).Elem()
	for tag, candidate := range messageTypes {
		if candidate == messageType {
			return model.Append(append(buffer, byte(tag)), message)
		}
	}
	panic(fmt.Sprintf("type %T is not in messageTypes", message))
}

// DecodeMessage is the inverse of AppendMessage. The result may refer to data.
func DecodeMessage(data []byte) (Message, error) {
	if len(data) == 0 || int(data[0]) >= len(messageTypes) {
		return nil, errors.New("message has no valid type tag")
	}
	messageType := messageTypes[data[0]]
	if len(data) > maxUnlimitedSize {
		if err := checkExpansion(data[1:], messageType); err != nil {
			return nil, fmt.Errorf("decode %s: %w", messageType, err)
		}
	}
	message := reflect.New(messageType).Interface().(Message)
	if err := model.Decode(data[1:], message); err != nil {
		return nil, err
	}
	return message, nil
}

// DecodeClientMessage is DecodeMessage for the data of a client. It refuses a message whose decoding could exhaust the memory, or stall a node.
func DecodeClientMessage(data []byte) (Message, error) {
	if len(data) > maxUnlimitedSize && int(data[0]) < len(messageTypes) {
		if messageType := messageTypes[data[0]]; messageType != reflect.TypeFor[RequestBatch]() && messageType != reflect.TypeFor[FeedRequest]() {
			return nil, fmt.Errorf("%s from a client has %d bytes, limit is %d", messageType, len(data), maxUnlimitedSize)
		}
	}
	if len(data) > maxClientValueCount { // Each value has at least one byte.
		if err := checkValueCount(data[1:]); err != nil {
			return nil, err
		}
	}
	return DecodeMessage(data)
}
