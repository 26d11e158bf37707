package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// listStream prints a list of any length as JSON Lines, or with --json as the first field of one document.
type listStream struct {
	output     *bufio.Writer
	encoder    *json.Encoder
	isDocument bool
	count      int
}

func newListStream(command *cobra.Command, field string) *listStream {
	stream := &listStream{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10), isDocument: isJSON(command)}
	stream.encoder = json.NewEncoder(stream.output)
	stream.encoder.SetEscapeHTML(false)
	if stream.isDocument {
		fmt.Fprintf(stream.output, `{%q:[`, field)
	}
	return stream
}

func (s *listStream) printElement(element any) error {
	if s.isDocument && s.count > 0 {
		fmt.Fprint(s.output, ",")
	}
	s.count++
	return s.encoder.Encode(element)
}

// printEnd completes a document with the fields of the struct summary, and flushes the output.
func (s *listStream) printEnd(summary any) (err error) {
	if s.isDocument {
		var encoded bytes.Buffer
		err = writeJSON(&encoded, summary)
		fmt.Fprintf(s.output, "],%s", bytes.TrimPrefix(encoded.Bytes(), []byte("{")))
	}
	return errors.Join(err, s.output.Flush())
}
