package wire

import (
	"fmt"
	"reflect"

	"github.com/tinylib/msgp/msgp"
)

// One byte of a message can declare an element of hundreds, and a node decodes on its event loop. So a message above
// maxUnlimitedSize is measured before it is decoded, whatever its type and whichever of its arrays is long.

//msgp:ignore layout allocationMeter

const (
	// maxUnlimitedSize bounds a message that is decoded without a measurement.
	maxUnlimitedSize = 64 << 10
	// maxExpansionFactor bounds the bytes that the slices and pointers of a message allocate for each of its bytes. An encoder
	// writes each field that it knows, so none reaches it.
	maxExpansionFactor = 32
	// maxClientValueCount bounds the MessagePack values in a client's message. It exceeds those of a full batch or poll.
	maxClientValueCount = 256 << 10
)

// checkValueCount refuses data as soon as its arrays have declared over maxClientValueCount values.
func checkValueCount(data []byte) (err error) {
	for readCount, declaredCount := uint64(0), uint64(1); readCount < declaredCount && err == nil; readCount++ {
		switch msgp.NextType(data) {
		case msgp.ArrayType:
			var length uint32
			length, data, err = msgp.ReadArrayHeaderBytes(data)
			if declaredCount += uint64(length); declaredCount > maxClientValueCount {
				return fmt.Errorf("message declares %d values, limit is %d", declaredCount, maxClientValueCount)
			}
		case msgp.MapType:
			return msgp.TypeError{Method: msgp.ArrayType, Encoded: msgp.MapType}
		default:
			data, err = msgp.Skip(data)
		}
	}
	return err
}

// checkExpansion refuses data if its decoding as messageType would exceed maxExpansionFactor.
func checkExpansion(data []byte, messageType reflect.Type) error {
	meter := allocationMeter{limit: maxExpansionFactor * uint64(len(data))}
	_, err := meter.measureValue(data, messageLayouts[messageType])
	return err
}

// layout describes a struct, a slice, an array or a pointer. A type whose decoding allocates no element has a nil layout.
type layout struct {
	kind reflect.Kind
	// fields has the encoded fields of a struct.
	fields []*layout
	// element and elementSize belong to the other kinds. elementSize is 0 for an array, whose owner includes its elements.
	element     *layout
	elementSize uint64
}

var messageLayouts = buildMessageLayouts()

func buildMessageLayouts() map[reflect.Type]*layout {
	layouts := make(map[reflect.Type]*layout)
	for _, messageType := range messageTypes {
		buildLayout(messageType, layouts)
	}
	return layouts
}

// buildLayout returns the layout of valueType, and adds it to known.
func buildLayout(valueType reflect.Type, known map[reflect.Type]*layout) *layout {
	if built, isKnown := known[valueType]; isKnown {
		return built
	}
	built := &layout{kind: valueType.Kind()}
	known[valueType] = built
	switch built.kind {
	case reflect.Struct:
		for field := range valueType.Fields() {
			if field.IsExported() && field.Tag.Get("msg") != "-" {
				built.fields = append(built.fields, buildLayout(field.Type, known))
			}
		}
	case reflect.Slice, reflect.Pointer:
		built.element, built.elementSize = buildLayout(valueType.Elem(), known), uint64(valueType.Elem().Size())
	case reflect.Array:
		built.element = buildLayout(valueType.Elem(), known)
	default:
		known[valueType] = nil
	}
	return known[valueType]
}

// allocationMeter sums the bytes of the elements that a decoder allocates. It omits strings and byte slices, which are as long as their encoding.
type allocationMeter struct{ size, limit uint64 }

func (m *allocationMeter) addElements(count uint32, elementSize uint64) error {
	if m.size += uint64(count) * elementSize; m.size > m.limit {
		return fmt.Errorf("elements need %d bytes of memory, limit is %d", m.size, m.limit)
	}
	return nil
}

// measureValue adds the first value of data, and returns the rest.
func (m *allocationMeter) measureValue(data []byte, expected *layout) (rest []byte, err error) {
	if expected != nil && expected.kind == reflect.Pointer && !msgp.IsNil(data) {
		err, expected = m.addElements(1, expected.elementSize), expected.element
	}
	if err != nil {
		return nil, err
	} else if expected == nil || msgp.NextType(data) != msgp.ArrayType {
		return msgp.Skip(data)
	}
	length, rest, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil {
		err = m.addElements(length, expected.elementSize)
	}
	for index := uint32(0); index < length && err == nil; index++ {
		next := expected.element
		if int(index) < len(expected.fields) {
			next = expected.fields[index]
		}
		rest, err = m.measureValue(rest, next)
	}
	return rest, err
}
