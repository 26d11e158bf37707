package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

const (
	clientCredentialFlag = "client-credential"
	replayRequestTimeout = 30 * time.Second
)

func newReplayCommand() *cobra.Command {
	var options replay.Options
	command := newQuarantineSubcommand("replay", "Apply a partition's lost writes to the keys that have not changed since",
		func(o operation, list *api.QuarantineList) error { return replayQuarantine(o, list, options) })
	command.Use, command.Long = "replay --partition N [--dry-run]", command.Short+`.
It applies the newest lost write of each key, unless the key has been written or deleted since, and is safe to repeat.
The exit code is 1 if a write needs a review, or a node is unreachable.`
	requireFlags(command, "partition")
	addClientCredentialFlag(command)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "report what a replay would do, and write nothing")
	command.Flags().BoolVar(&options.CommittedOnly, "committed-only", false,
		"skip each key whose newest lost write was in flight, although that write may have been acknowledged")
	return command
}

func addClientCredentialFlag(command *cobra.Command) {
	command.Flags().String(clientCredentialFlag, "", "client credential `FILE` for the keys (default client.pem in the credentials directory)")
}

// openReplayStore returns a router with the client credential.
func openReplayStore(o operation) (*router.Router, error) {
	credential, err := credentials.Load(o.cluster, o.Flag(clientCredentialFlag).Value.String(), credentials.RoleClient)
	if err != nil {
		return nil, fmt.Errorf("%w\n--%s FILE selects another client credential", err, clientCredentialFlag)
	}
	endpoint := &transport.Endpoint{ClusterID: o.cluster.ID, Credential: credential, Logger: slog.New(slog.DiscardHandler)}
	return router.New(o.cluster, endpoint, router.Config{
		Timeout:            replayRequestTimeout,
		MaxPendingRequests: 16 * replay.MaxPendingCount, MaxPendingBytes: 16 * replay.MaxPendingCount * model.MaxValueSize,
	}), nil
}

// runReplay completes options for items, which belong to one partition, and runs the replay.
func runReplay(o operation, items []api.QuarantineItem, options *replay.Options) error {
	if len(items) == 0 {
		return nil
	}
	history, err := o.client.GetHistory(o.Context(), items[0].Partition)
	if err != nil {
		return err
	}
	options.Quarantine, options.Partition, options.Approvals, options.Items = o.client, history.Partition, history.Approvals, items
	options.MissingReports = history.MissingReports
	return replay.Run(o.Context(), options)
}

// replaySummary counts the results of a replay by outcome.
type replaySummary struct {
	DryRun      bool                   `json:"dry_run"`
	Committed   map[replay.Outcome]int `json:"committed"`
	InFlight    map[replay.Outcome]int `json:"in_flight"`
	Unreachable []string               `json:"unreachable"`
	Error       string                 `json:"error,omitempty"`
	// reviews lists the results that need a review.
	reviews []replay.Result
}

func (s *replaySummary) addResult(result replay.Result) {
	if result.Committed {
		s.Committed[result.Outcome]++
	} else {
		s.InFlight[result.Outcome]++
	}
	if result.Outcome.NeedsReview() {
		s.reviews = append(s.reviews, result)
	}
}

func replayQuarantine(o operation, list *api.QuarantineList, options replay.Options) error {
	store, err := openReplayStore(o)
	if err != nil {
		return err
	}
	defer store.Close()
	summary := &replaySummary{
		DryRun: options.DryRun, Committed: map[replay.Outcome]int{}, InFlight: map[replay.Outcome]int{}, Unreachable: list.Unreachable,
	}
	for _, outcome := range replay.Outcomes {
		summary.Committed[outcome], summary.InFlight[outcome] = 0, 0
	}
	stream := newListStream(o.Command, "writes")
	options.Store, options.Report = store, func(result replay.Result) error {
		if summary.addResult(result); !isJSON(o.Command) {
			return nil
		}
		return stream.printElement(result)
	}
	if err = runReplay(o, list.Items, &options); err != nil && !errors.Is(err, replay.ErrMissingReport) {
		err = fmt.Errorf("%w\nThe replay is incomplete, and is safe to repeat", err)
	} else if count := len(summary.reviews); count > 0 {
		err = errors.Join(err, fmt.Errorf("%s cannot be applied safely; see them with 'salvor quarantine export'", formatCount(count, "write")))
	}
	if err = errors.Join(err, checkQuarantineList(list)); err != nil {
		summary.Error = err.Error()
	}
	if !isJSON(o.Command) {
		printReplaySummary(stream.output, summary)
	}
	return errors.Join(err, stream.printEnd(summary))
}

func printReplaySummary(output io.Writer, summary *replaySummary) {
	if summary.DryRun {
		fmt.Fprintln(output, "Dry run: nothing was written.")
	}
	fmt.Fprintln(output, "Lost writes in quarantine. One that was in flight may or may not have been acknowledged:")
	printTable(output, "OUTCOME\tCOMMITTED\tIN FLIGHT", replay.Outcomes, func(outcome replay.Outcome) string {
		return fmt.Sprintf("%s\t%d\t%d", outcome, summary.Committed[outcome], summary.InFlight[outcome])
	})
	printRows(output, summary.reviews, maxListedKeys, func(result replay.Result) string {
		return fmt.Sprintf("To review: %s at decree %d (%s)", formatKey(result.Key), result.Decree, result.Outcome)
	})
}
