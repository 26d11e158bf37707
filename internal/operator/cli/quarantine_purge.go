package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

// maxPurgedCount bounds the items of one request.
const maxPurgedCount = 4096

type purgeOptions struct{ isDryRun, isForced bool }

// purgeResult is the document of `quarantine purge`.
type purgeResult struct {
	DryRun bool                 `json:"dry_run"`
	Purged []api.QuarantineItem `json:"purged"`
	// Kept lists the partitions that may still need their items.
	Kept        []model.PartitionID `json:"kept_partitions"`
	Unreachable []string            `json:"unreachable"`
}

func newPurgeCommand() *cobra.Command {
	var options purgeOptions
	command := newQuarantineSubcommand("purge", "Delete reviewed items, with their tables and alarms",
		func(o operation, list *api.QuarantineList) error { return purgeQuarantine(o, list, options) })
	command.Long = command.Short + `. This cannot be undone.
It keeps the items of a partition that is dead or damaged, has a loss report, or may lack one of their lost writes, and then exits with 1.`
	addClientCredentialFlag(command)
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "report what would be deleted, and delete nothing")
	command.Flags().BoolVar(&options.isForced, "force", false, "delete the items of --partition even if it may need them")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if options.isForced && !command.Flag("partition").Changed {
			return newUsageError("--force needs --partition, because it gives up writes")
		}
		return nil
	}
	return command
}

func purgeQuarantine(o operation, list *api.QuarantineList, options purgeOptions) (err error) {
	result := purgeResult{DryRun: options.isDryRun, Unreachable: list.Unreachable}
	if !options.isForced && len(list.Items) > 0 {
		if result.Kept, err = listPartitionsInNeed(o, list.Items); err != nil {
			return err
		}
	}
	selected := slices.DeleteFunc(list.Items, func(item api.QuarantineItem) bool { return slices.Contains(result.Kept, item.Partition) })
	itemsByNode := groupItems(selected, func(item api.QuarantineItem) string { return item.Node })
	for _, node := range slices.Sorted(maps.Keys(itemsByNode)) {
		for items := range slices.Chunk(itemsByNode[node], maxPurgedCount) {
			var purgeErr error
			if !options.isDryRun {
				purgeErr = o.client.PurgeQuarantine(o.Context(), items)
			}
			if err = errors.Join(err, purgeErr); purgeErr == nil {
				result.Purged = append(result.Purged, items...)
			}
		}
	}
	if len(result.Kept) > 0 {
		err = errors.Join(err, fmt.Errorf("kept the items of these partitions, which may need them: %s\n"+
			"Recover each and run 'salvor quarantine replay --partition N', or give up its writes with --partition N --force",
			formatList(result.Kept, maxListedNames)))
	}
	return errors.Join(err, checkQuarantineList(list), printResult(o.Command, result, func(output io.Writer) {
		action := "Purged"
		if options.isDryRun {
			action = "Would purge"
		}
		fmt.Fprintf(output, "%s %s.\n", action, formatCount(len(result.Purged), "item"))
	}))
}

func groupItems[Key comparable](items []api.QuarantineItem, getKey func(api.QuarantineItem) Key) map[Key][]api.QuarantineItem {
	groups := make(map[Key][]api.QuarantineItem)
	for _, item := range items {
		groups[getKey(item)] = append(groups[getKey(item)], item)
	}
	return groups
}

// listPartitionsInNeed returns the partitions of items that are dead or damaged, have a loss report, or may lack a lost write of theirs.
func listPartitionsInNeed(o operation, items []api.QuarantineItem) (partitions []model.PartitionID, err error) {
	store, err := openReplayStore(o)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	itemsByPartition := groupItems(items, func(item api.QuarantineItem) model.PartitionID { return item.Partition })
	if partitions, err = removeUnrecoveredPartitions(o, itemsByPartition); err != nil {
		return nil, err
	}
	errNeeded := errors.New("the partition may lack a write")
	options := replay.Options{Store: store, DryRun: true, Report: func(result replay.Result) error {
		if result.Outcome == replay.OutcomeApplied || result.Outcome == replay.OutcomeMerged || result.Outcome.NeedsReview() {
			return errNeeded
		}
		return nil
	}}
	for _, id := range slices.Sorted(maps.Keys(itemsByPartition)) {
		err := errNeeded // The diagnosis may lack the loss of an unreported item.
		if !slices.ContainsFunc(itemsByPartition[id], func(item api.QuarantineItem) bool { return item.IsUnreported }) {
			err = checkItemsRedundant(o, itemsByPartition[id], options)
		}
		if errors.Is(err, errNeeded) || errors.Is(err, replay.ErrMissingReport) {
			partitions = append(partitions, id)
		} else if errors.Is(err, replay.ErrMaskedKeys) {
			o.PrintErrf("Partition %d: %v.\n", id, err)
			partitions = append(partitions, id)
		} else if errors.Is(err, replay.ErrUnreportedLoss) {
			o.PrintErrf("Partition %d: %v; review it with 'salvor quarantine export'.\n", id, err)
			partitions = append(partitions, id)
		} else if err != nil {
			return nil, fmt.Errorf("check whether partition %d needs its items: %w", id, err)
		}
	}
	// A partition can die or lose a block during the comparisons, which read every item.
	unrecovered, err := removeUnrecoveredPartitions(o, itemsByPartition)
	partitions = append(partitions, unrecovered...)
	slices.Sort(partitions)
	return slices.Compact(partitions), err
}

// removeUnrecoveredPartitions removes the partitions that are dead, damaged or diagnosed from itemsByPartition, and returns them.
func removeUnrecoveredPartitions(o operation, itemsByPartition map[model.PartitionID][]api.QuarantineItem) (partitions []model.PartitionID, err error) {
	diagnosis, err := o.client.Diagnose(o.Context(), nil)
	if err != nil {
		return nil, err
	}
	if !diagnosis.IsComplete() {
		return nil, fmt.Errorf("nothing was purged, because a loss report may be missing; these nodes gave no complete evidence: %s",
			formatList(slices.Concat(diagnosis.Unresponsive, diagnosis.LocalErrors), maxListedNames))
	}
	// A copy other than the server can have a lost block without a loss report.
	states, err := o.client.GetPartitions(o.Context())
	if err != nil {
		return nil, err
	}
	for id := range itemsByPartition {
		if slices.ContainsFunc(states.Partitions, func(listed api.Partition) bool {
			return listed.ID == id && (listed.Damaged || listed.State == "dead")
		}) || slices.ContainsFunc(diagnosis.Partitions, func(listed api.PartitionDiagnosis) bool { return listed.ID == id }) {
			partitions = append(partitions, id)
			delete(itemsByPartition, id)
		}
	}
	return partitions, nil
}

// checkItemsRedundant runs the dry replay of options on items, which belong to one partition, and checks the writes that it skips.
func checkItemsRedundant(o operation, items []api.QuarantineItem, options replay.Options) error {
	if err := runReplay(o, items, &options); err != nil {
		return err
	}
	return replay.CheckRedundancy(o.Context(), &options)
}
