package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// Exit codes.
const (
	exitDone       = 0
	exitFailed     = 1
	exitUsage      = 2
	exitNotAllWell = 3
)

// exitError is an error with an exit code. Any other error that a command's RunE returns is exitFailed.
type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

// errNotAllWell ends a command that has printed its result with exitNotAllWell, and with no further message.
var errNotAllWell error = &exitError{errors.New("not all well"), exitNotAllWell}

// newUsageError returns an error that ends the command with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{fmt.Errorf(format, arguments...), exitUsage}
}

// classifyErrors gives an exit code to every error from a RunE in the command tree. The errors that remain
// without one come from cobra's checks of the command line, to which it adds that of repeated flags.
func classifyErrors(command *cobra.Command) {
	for _, child := range command.Commands() {
		classifyErrors(child)
	}
	if !command.Runnable() {
		command.Args, command.RunE = cobra.ArbitraryArgs, requireSubcommand
	}
	recordFlagValues(command)
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := checkRepeatedFlags(command)
		if err == nil {
			err = run(command, arguments)
		}
		if err == nil || errors.As(err, new(*exitError)) {
			return err
		}
		return &exitError{err, exitFailed}
	}
}

func requireSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return newUsageError("expected a command\n\n%s", strings.TrimSpace(command.UsageString()))
	}
	command.SuggestionsMinimumDistance = 2
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; did you mean %s?", arguments[0], strings.Join(suggestions, " or "))
	}
	return newUsageError("unknown command %q", arguments[0])
}

// reportError prints err, as a JSON document too if needsDocument is set, and returns the exit code.
func reportError(command *cobra.Command, err error, needsDocument bool) int {
	if err == nil {
		return exitDone
	}
	code := exitUsage
	if classified, ok := errors.AsType[*exitError](err); ok {
		code = classified.code
	}
	if code == exitNotAllWell {
		return code
	}
	if needsDocument {
		_ = writeJSON(command.OutOrStdout(), api.Error{Message: err.Error()}) // The message also goes to standard error.
	}
	command.PrintErrf("%s: %v\n", command.CommandPath(), err)
	if code == exitUsage {
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	return code
}
