package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newMetaRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild [--dry-run] [--gone NODE,...] [--force [--keep NODE] [--ignore-archive-errors]]",
		Short: "Restore a lost or rolled-back metadata service from the log that the nodes hold",
	}
	var request api.MetaRebuildRequest
	command.Flags().StringSliceVar(&request.Gone, "gone", nil, "`NODES` for which the rebuild does not wait, and which count as unheard")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "show what the rebuild would prove, and change nothing")
	command.Flags().BoolVar(&request.Force, "force", false, "rebuild even without a proof; every partition then needs an approval")
	command.Flags().StringVar(&request.Keep, "keep", "", "with --force, keep the branch of the metadata that `NODE` has followed; needed if the nodes know several")
	command.Flags().BoolVar(&request.IgnoresArchiveErrors, "ignore-archive-errors", false,
		"with --force, rebuild even if no node can read the archive; writes that only the archive has can then be lost")
	return newOperatorCommand(command, func(o operation) error {
		if request.Keep != "" && !request.Force {
			return errors.New("--keep needs --force")
		}
		if request.IgnoresArchiveErrors && !request.Force {
			return errors.New("--ignore-archive-errors needs --force")
		}
		result, err := o.client.RebuildMeta(o.Context(), request)
		if err != nil {
			return err
		}
		return printResult(o.Command, result, func(output io.Writer) {
			next := o.formatCommand("recover")
			if request.DryRun {
				next = "repeat the command without --dry-run"
			} else if result.Incomplete > 0 {
				next = o.formatCommand("diagnose")
			}
			printMetaRebuild(output, result, request.DryRun)
			fmt.Fprintf(output, "Next: %s\n", next)
		})
	})
}

func printMetaRebuild(output io.Writer, result *api.MetaRebuild, isDryRun bool) {
	heading := "Rebuilt the metadata"
	if isDryRun {
		heading = "Nothing was changed. After this rebuild"
	}
	fmt.Fprintf(output, "%s: %s can be proven, %d need an approval.\n", heading, formatCount(result.Complete, "partition"), result.Incomplete)
	if result.Proven {
		fmt.Fprintln(output, "The metadata log is proven complete.")
	} else {
		fmt.Fprintln(output, "The rebuild is FORCED: the metadata log may lack entries.")
	}
	for _, clause := range result.ExplainProblems() {
		fmt.Fprintf(output, "  - %s\n", clause)
	}
	if len(result.RestoredSettings) > 0 {
		fmt.Fprintf(output, "Settings from the proven log: %s\n", strings.Join(result.RestoredSettings, " "))
	}
	if result.Unconfirmed {
		fmt.Fprintln(output, "Too few nodes have stored the new metadata, so no write is accepted yet. Start more nodes.")
	}
	if !result.Proven && len(result.Unheard) > 0 {
		fmt.Fprintln(output, "If unheard nodes return, repeat this command before any approval: it may then prove the partitions.")
	}
}
