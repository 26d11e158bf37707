package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

func newQuarantineCommand() *cobra.Command {
	command := &cobra.Command{Use: "quarantine", Short: "List or export what recoveries discarded"}
	command.AddCommand(
		newQuarantineSubcommand("list", "Print one JSON line for each set of discarded writes", printQuarantineList),
		newQuarantineSubcommand("export", "Print one JSON line for each discarded write and each node that holds it", exportQuarantine),
	)
	return command
}

// newQuarantineSubcommand returns a command that passes the selected items to printItems.
func newQuarantineSubcommand(name, description string, printItems func(operation, *admin.QuarantineList) error) *cobra.Command {
	command := &cobra.Command{Use: name + " [--partition N]", Short: description}
	partition := addParsedFlag(command, "partition", "select only partition `N`", parsePartition)
	return newOperatorCommand(command, func(o operation) error {
		if id := partition.getOrDefault(0); int64(id) >= int64(o.cluster.Partitions) {
			return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", id, o.cluster.Partitions-1)
		}
		list, err := o.client.ListQuarantine(o.Context())
		if err != nil {
			return err
		}
		list.Items = slices.DeleteFunc(list.Items, func(item admin.QuarantineItem) bool {
			return item.Partition != partition.getOrDefault(item.Partition)
		})
		o.PrintErrf("%s in quarantine.\n", formatCount(len(list.Items), "item"))
		printUnreachable(o.ErrOrStderr(), list.Unreachable)
		return printItems(o, list)
	})
}

func printQuarantineList(o operation, list *admin.QuarantineList) error {
	return printResult(o.Command, list, func(output io.Writer) {
		for _, item := range list.Items {
			_ = writeJSON(output, item) // printResult reports a write error.
		}
	})
}

// exportedWrite is a discarded write with its origin.
type exportedWrite struct {
	Partition proto.PartitionID `json:"partition"`
	Node      string            `json:"node"`
	Item      string            `json:"item"`
	admin.QuarantinedWrite
}

// exportQuarantine streams the writes, since an item can be a whole partition. An item that cannot be read does
// not stop the export of the others.
func exportQuarantine(o operation, list *admin.QuarantineList) error {
	output := bufio.NewWriter(o.OutOrStdout())
	separator := ""
	writeOne := func(write exportedWrite) error {
		if isJSON(o.Command) {
			fmt.Fprint(output, separator)
			separator = ","
		}
		return writeJSON(output, write)
	}
	if isJSON(o.Command) {
		fmt.Fprint(output, `{"writes":[`)
	}
	var failure error
	for _, item := range list.Items {
		err := exportItem(o, item, writeOne)
		if err == nil {
			continue
		}
		failure = errors.Join(failure, fmt.Errorf("export %s from %s: %w", item.Name, item.Node, err))
		if !errors.As(err, new(*admin.RefusalError)) {
			break
		}
	}
	if isJSON(o.Command) {
		// Flush reports a write error.
		fmt.Fprint(output, `],"unreachable":`)
		_ = writeJSON(output, list.Unreachable)
		if failure != nil {
			fmt.Fprint(output, `,"error":`)
			_ = writeJSON(output, failure.Error())
		}
		fmt.Fprintln(output, "}")
	}
	return errors.Join(failure, output.Flush())
}

func exportItem(o operation, item admin.QuarantineItem, writeOne func(exportedWrite) error) error {
	var cursor []byte
	for {
		page, err := o.client.GetQuarantinePage(o.Context(), item.Node, item.Name, cursor)
		if err != nil {
			return err
		}
		for _, write := range page.Writes {
			if err := writeOne(exportedWrite{item.Partition, item.Node, item.Name, write}); err != nil {
				return err
			}
		}
		if cursor = page.Cursor; len(cursor) == 0 {
			return nil
		}
	}
}
