package wire

import (
	"bytes"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// The message has a Run and Prepares, each of which takes one byte.
func TestMessageOfANodeDeclaresAnyNumberOfElements(t *testing.T) {
	const elementCount = 100_000
	data := msgp.AppendArrayHeader(AppendMessage(nil, &Replication{})[:1], 2)
	data = msgp.AppendArrayHeader(msgp.AppendUint64(data, 1), elementCount)
	_, err := DecodeMessage(append(data, bytes.Repeat(msgp.AppendArrayHeader(nil, 0), elementCount)...))
	knownbug.ExpectSymptom(t, 2416, err == nil, "each byte of a node's message allocates a whole structure")
}
