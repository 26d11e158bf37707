package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// isJSON reports whether the command was given --json.
func isJSON(command *cobra.Command) bool {
	return command.Flag(jsonFlag).Value.String() == "true"
}

// hasJSONArgument is isJSON for a command line that may have failed to parse.
func hasJSONArgument(arguments []string) bool {
	return slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")
}

// printResult writes document to standard output with --json, and otherwise calls printText. If the command
// then returns an error, that goes to standard error only, so the output stays one document.
func printResult(command *cobra.Command, document any, printText func(io.Writer)) error {
	if isJSON(command) {
		return writeJSON(command.OutOrStdout(), document)
	}
	output := bufio.NewWriter(command.OutOrStdout())
	printText(output)
	return output.Flush()
}

// writeJSON writes document as one line, in which an empty list is [] and never null.
func writeJSON(output io.Writer, document any) error {
	replaceNilSlices(reflect.ValueOf(&document).Elem())
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// replaceNilSlices replaces each nil slice that is reachable from value with an empty one.
func replaceNilSlices(value reflect.Value) {
	replaceInCopy := func(original reflect.Value) reflect.Value {
		settable := reflect.New(original.Type()).Elem()
		settable.Set(original)
		replaceNilSlices(settable)
		return settable
	}
	switch value.Kind() {
	case reflect.Pointer:
		replaceNilSlices(value.Elem())
	case reflect.Interface:
		if !value.IsNil() {
			value.Set(replaceInCopy(value.Elem()))
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			value.SetMapIndex(key, replaceInCopy(element))
		}
	case reflect.Struct:
		for index := range value.NumField() {
			field := value.Field(index)
			isOmitted := field.Kind() == reflect.Slice && field.IsNil() &&
				strings.Contains(value.Type().Field(index).Tag.Get("json"), ",omitzero")
			if field.CanSet() && !isOmitted {
				replaceNilSlices(field)
			}
		}
	case reflect.Slice:
		if value.IsNil() {
			value.Set(reflect.MakeSlice(value.Type(), 0, 0))
		} else if value.Type().Elem().Kind() != reflect.Uint8 {
			for index := range value.Len() {
				replaceNilSlices(value.Index(index))
			}
		}
	}
}

// trackingWriter records whether a command has written to standard output.
type trackingWriter struct {
	writer     io.Writer
	hasWritten bool
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.writer.Write(data)
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// formatList joins at most limit items, and counts the rest. An empty list is "-".
func formatList[Item any](items []Item, limit int) string {
	if len(items) == 0 {
		return "-"
	}
	var texts []string
	for _, item := range items[:min(len(items), limit)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > limit {
		texts = append(texts, fmt.Sprintf("and %d more", len(items)-limit))
	}
	return strings.Join(texts, " ")
}

// formatCount returns a count with its noun, as in "1 node" and "2 nodes".
func formatCount[Count int | int64](count Count, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// printRows prints one line for each of the first limit rows, and one that counts the rest.
func printRows[Row any](output io.Writer, rows []Row, limit int, formatRow func(Row) string) {
	for _, row := range rows[:min(len(rows), limit)] {
		fmt.Fprintln(output, formatRow(row))
	}
	if len(rows) > limit {
		fmt.Fprintf(output, "  and %d more (--json lists all)\n", len(rows)-limit)
	}
}
