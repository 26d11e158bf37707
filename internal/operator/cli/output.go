package cli

import (
	"bufio"
	"io"
	"slices"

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

// printAssessment is printResult, and returns errNotAllWell unless isAllWell is set.
func printAssessment(command *cobra.Command, document any, isAllWell bool, printText func(io.Writer)) error {
	if err := printResult(command, document, printText); err != nil || isAllWell {
		return err
	}
	return errNotAllWell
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
