// Package cli defines the commands of the salvor binary, and their output.
//
// A command writes its result to standard output through printResult, and progress to standard error. The
// error that it returns selects the exit code: see exit.go.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/spf13/cobra"
)

// Main runs the command line of this process, and returns its exit code. The first SIGINT or SIGTERM
// cancels the command's context, and the second ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs one command line, and returns its exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	output := &trackingWriter{writer: stdout}
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // Cobra reads os.Args when given nil.
	root.SetOut(output)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	classifyErrors(root)
	command, err := root.ExecuteContextC(ctx)
	return reportError(command, err, hasJSONArgument(arguments) && !output.hasWritten)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "salvor",
		Short: "A replicated key-value store that recovers dead partitions with proof",
		Long: `Salvor is a replicated key-value store that recovers dead partitions with proof.

Exit codes: 0 done; 1 failed or refused; 2 wrong usage; 3 the command ran, and not all is well.`,
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool(jsonFlag, false, "print one JSON document on standard output")
	addGroup(root, "Operate a cluster:",
		newStatusCommand(),
		newPartitionsCommand(),
		newTopCommand(),
		newDiagnoseCommand(),
		newRecoverCommand(),
		newHistoryCommand(),
		newReportCommand(),
		newWebCommand(),
		newCheckpointCommand(),
		newScrubCommand(),
		newArchiveCommand(),
		newExportCommand(),
		newImportCommand(),
		newInspectCommand(),
		newQuarantineCommand(),
		newFeedCommand(),
		newOKToStopCommand(),
		newDrainCommand(),
		newDecommissionCommand(),
		newRecommissionCommand(),
		newRebuildCommand(),
		newSettingsCommand(),
		newClockCommand(),
		newUpgradeCommand(),
	)
	addGroup(root, "Run a cluster:",
		newLocalCommand(),
		newInitCommand(),
		newBootstrapCommand(),
		newRestoreCommand(),
		newIssueCommand(),
		newRevokeCommand(),
		newAuthorityCommand(),
		newMetaCommand(),
		newNodeCommand(),
	)
	addGroup(root, "Test a cluster:",
		newDemoCommand(),
		newDrillCommand(),
		newLoadCommand(),
		newCheckCommand(),
	)
	return root
}

func getVersion() string { return model.GetSoftware().Build + " " + runtime.Version() }

// addGroup adds commands under one heading of the help text.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
