package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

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
	// maxParallelReplayCount bounds the partitions that are replayed at once.
	maxParallelReplayCount = 8
)

func newReplayCommand() *cobra.Command {
	var options replay.Options
	var isCSV bool
	command := newQuarantineSubcommand("replay", "Apply lost writes to the keys that have not changed since",
		func(o operation, list *api.QuarantineList) error { return replayQuarantine(o, list, options, isCSV) })
	command.Use, command.Long = "replay --partition N | --all [--dry-run] [--csv]", command.Short+`.
It applies the newest lost write of each key, unless the key has been written or deleted since, and is safe to repeat.
It applies each lost transaction once and whole, adding its appends and increments to keys that have changed, or lists it with a reason.
With --all it also lists what the stored approvals have lost and no quarantine holds.
The exit code is 1 if a write needs a review, or a node is unreachable.`
	isAll := command.Flags().Bool("all", false, "select every partition that has something to replay")
	command.Flags().BoolVar(&isCSV, "csv", false, "print one row for each lost write with its outcome, and the summary on standard error")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *isAll == command.Flags().Changed("partition") {
			return newUsageError("expected either --partition N or --all")
		} else if isCSV && isJSON(command) {
			return newUsageError("--csv and --json exclude each other")
		}
		return nil
	}
	addClientCredentialFlag(command)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "report what a replay would do, and write nothing")
	command.Flags().BoolVar(&options.CommittedOnly, "committed-only", false,
		"skip each key whose newest lost write was in flight, although that write may have been acknowledged")
	command.Flags().BoolVar(&options.AppliesPartialTransactions, "partial-transactions", false,
		"apply the readable keys of each transaction that may have had another key in a lost block of a quarantined checkpoint")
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

// replayQuarantine replays each partition of list. The failure of one does not stop the others.
func replayQuarantine(o operation, list *api.QuarantineList, options replay.Options, isCSV bool) error {
	store, err := openReplayStore(o)
	if err != nil {
		return err
	}
	defer store.Close()
	itemsByPartition := map[model.PartitionID][]api.QuarantineItem{}
	for _, item := range list.Items {
		itemsByPartition[item.Partition] = append(itemsByPartition[item.Partition], item)
	}
	output := newReplayOutput(o.Command, replaySummary{DryRun: options.DryRun, Unreachable: list.Unreachable}, isCSV)
	partitions := slices.Sorted(maps.Keys(itemsByPartition))
	failures := make([]error, len(partitions))
	var group errgroup.Group
	group.SetLimit(maxParallelReplayCount)
	for index, partition := range partitions {
		group.Go(func() error {
			options := options
			options.Store, options.Report = store, func(result replay.Result) error { return output.printWrite(replayedWrite{partition, result}) }
			failures[index] = runReplay(o, itemsByPartition[partition], &options)
			return nil
		})
	}
	err = errors.Join(group.Wait(), output.summary.addFailures(partitions, failures))
	if !o.Flags().Changed("partition") {
		err = errors.Join(err, output.printMissingWrites(o, itemsByPartition))
	}
	if count := len(output.summary.reviews); count > 0 {
		err = errors.Join(err, fmt.Errorf("%s cannot be applied safely; see them with 'salvor quarantine export'", formatCount(count, "write")))
	}
	err = errors.Join(err, checkQuarantineList(list))
	return errors.Join(err, output.printEnd(o.Command, err))
}

// addFailures notes each of partitions whose element of failures is not nil, and returns an error with the first causes.
func (s *replaySummary) addFailures(partitions []model.PartitionID, failures []error) (err error) {
	isRepeatable := false
	for index, failure := range failures {
		if failure == nil {
			continue
		}
		if s.Incomplete = append(s.Incomplete, partitions[index]); len(s.Incomplete) <= maxListedRows {
			err = errors.Join(err, fmt.Errorf("partition %d: %w", partitions[index], failure))
		}
		isRepeatable = isRepeatable || !errors.Is(failure, replay.ErrMissingReport)
	}
	if isRepeatable || len(s.Incomplete) > maxListedRows {
		return fmt.Errorf("%w\nThe replay of %s is incomplete (%s), and is safe to repeat",
			err, formatCount(len(s.Incomplete), "partition"), formatList(s.Incomplete, maxListedNames))
	}
	return err
}
