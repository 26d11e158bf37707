package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
)

func newQuarantineCommand() *cobra.Command {
	command := &cobra.Command{Use: "quarantine", Short: "List, export, replay or purge what recoveries discarded"}
	command.AddCommand(
		newQuarantineSubcommand("list", "Print one JSON line for each set of discarded writes", printQuarantineList),
		newQuarantineSubcommand("export", "Print one JSON line for each discarded write and each node that holds it", exportQuarantine),
		newReplayCommand(), newPurgeCommand(),
	)
	return command
}

// newQuarantineSubcommand returns a command that passes the selected items to printItems.
func newQuarantineSubcommand(name, description string, printItems func(operation, *api.QuarantineList) error) *cobra.Command {
	command := &cobra.Command{Use: name + " [--partition N]", Short: description}
	partition := addParsedFlag(command, "partition", "select only partition `N`", parsePartition)
	return newOperatorCommand(command, func(o operation) error {
		if id := partition.getOrDefault(0); int64(id) >= int64(o.cluster.Partitions) {
			return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", id, o.cluster.Partitions-1)
		}
		list, err := o.client.ListQuarantine(o.Context(), partition.value)
		if err != nil {
			return err
		}
		list.Items = slices.DeleteFunc(list.Items, func(item api.QuarantineItem) bool {
			return item.Partition != partition.getOrDefault(item.Partition)
		})
		o.PrintErrf("%s in quarantine.\n", formatCount(len(list.Items), "item"))
		if len(list.Decommissioned) > 0 {
			o.PrintErrf("Not included, because they are decommissioned and down: %s. "+
				"Start them, or run 'salvor inspect --export' on their disks.\n",
				formatList(list.Decommissioned, maxListedNames))
		}
		return printItems(o, list)
	})
}

// checkQuarantineList returns an error unless list covers every node that is not decommissioned.
func checkQuarantineList(list *api.QuarantineList) error {
	err := joinMessages(list.Errors)
	if len(list.Unreachable) > 0 {
		err = errors.Join(err, fmt.Errorf("the result is incomplete, because these nodes are unreachable: %s\n"+
			"Start them, or run 'salvor inspect --export' on their disks", formatList(list.Unreachable, maxListedNames)))
	}
	return err
}

func printQuarantineList(o operation, list *api.QuarantineList) error {
	return errors.Join(checkQuarantineList(list), printResult(o.Command, list, func(output io.Writer) {
		for _, item := range list.Items {
			_ = writeJSON(output, item) // printResult reports a write error.
		}
	}))
}

// exportQuarantine streams the writes, since an item can be a whole partition. An item that cannot be read does
// not stop the export of the others.
func exportQuarantine(o operation, list *api.QuarantineList) error {
	stream, failure := newListStream(o.Command, "writes"), checkQuarantineList(list)
	for _, item := range list.Items {
		omissions, err := exportItem(o, item, stream)
		for _, omission := range omissions {
			failure = errors.Join(failure, fmt.Errorf("the export is incomplete: %s on %s %s", item.Name, item.Node, omission))
		}
		if err == nil {
			continue
		}
		failure = errors.Join(failure, fmt.Errorf("export %s from %s: %w", item.Name, item.Node, err))
		if !errors.As(err, new(*admin.RefusalError)) {
			break
		}
	}
	return endExport(stream, list.Unreachable, failure)
}

// exportItem prints the writes of item, and describes those that the item lacks.
func exportItem(o operation, item api.QuarantineItem, stream *listStream) (omissions []string, err error) {
	var omittedKeys []api.KeyRange
	var damaged []model.Decree
	for cursor, isDone := []byte(nil), false; !isDone; isDone = len(cursor) == 0 {
		page, err := o.client.GetQuarantinePage(o.Context(), item.Node, item.Name, cursor)
		if err != nil {
			return nil, err
		}
		for _, write := range page.Writes {
			exported := exportedWrite{Partition: item.Partition, Node: item.Node, Item: item.Name, QuarantinedWrite: write}
			if err := stream.printElement(exported); err != nil {
				return nil, err
			}
			if write.Operation == api.OperationDamaged {
				damaged = append(damaged, write.Decree)
			}
		}
		cursor, omittedKeys = page.Cursor, api.MergeKeyRanges(omittedKeys, page.Omitted)
	}
	if len(damaged) > 0 {
		omissions = append(omissions, "lacks the values of decrees "+formatList(damaged, maxListedKeys))
	}
	for _, keys := range omittedKeys {
		omissions = append(omissions, fmt.Sprintf("lacks the keys from %s to %s, which are in a lost block", formatKey(keys.Start), formatKey(keys.End)))
	}
	erased, err := describeErasedDeletes(o, item)
	return append(omissions, erased...), err
}

// describeErasedDeletes returns an omission if a merge may have erased a lost delete from the checkpoint of item, and the
// approval may have brought its key back.
func describeErasedDeletes(o operation, item api.QuarantineItem) ([]string, error) {
	if !quarantine.HasTables(item.Name) {
		return nil, nil
	}
	history, err := o.client.GetHistory(o.Context(), item.Partition)
	if err != nil {
		return nil, err
	}
	if loss := item.FindCheckpointLoss(history.Approvals); loss == nil || loss.BestCopy.Decree == 0 || loss.CountDecrees(item.GetLastErasedDecree()) == 0 {
		return nil, nil
	}
	return []string{fmt.Sprintf("may lack lost deletes through decree %d, which merges have erased; "+
		"'salvor quarantine replay --partition %d --dry-run' lists the keys that they may have removed", item.GetLastErasedDecree(), item.Partition)}, nil
}
