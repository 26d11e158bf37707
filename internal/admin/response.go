package admin

import (
	"bufio"
	"net/http"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// WriteJSON answers an HTTP request with status and the encoding of body that encoding/json gives. It streams, so
// the caller decodes a large document while it is being encoded.
func WriteJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	buffered := bufio.NewWriterSize(writer, streamBufferSize)
	// A failure means that the caller has gone.
	_ = jsonv2.MarshalEncode(jsontext.NewEncoder(buffered, jsonv1.DefaultOptionsV1()), body)
	_ = buffered.Flush()
}
