package admin

import (
	"bufio"
	"cmp"
	"io"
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
	_ = EncodeJSON(writer, body) // A failure means that the caller has gone.
}

// EncodeJSON streams the encoding of body that encoding/json gives.
func EncodeJSON(writer io.Writer, body any) error {
	buffered := bufio.NewWriterSize(writer, streamBufferSize)
	return cmp.Or(jsonv2.MarshalEncode(jsontext.NewEncoder(buffered, jsonv1.DefaultOptionsV1()), body), buffered.Flush())
}
