package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
)

// exportedWrite is a write with its origin.
type exportedWrite struct {
	Partition model.PartitionID `json:"partition"`
	Node      string            `json:"node"`
	Item      string            `json:"item"`
	api.QuarantinedWrite
	// Source and Committed are known only to an offline export.
	Source    string `json:"source,omitempty"`
	Committed *bool  `json:"committed,omitempty"`
}

// endExport ends the stream of an export, and returns failure with any write error.
func endExport(stream *listStream, unreachable []string, failure error) error {
	summary := struct {
		Unreachable []string `json:"unreachable"`
		Error       string   `json:"error,omitempty"`
	}{Unreachable: unreachable}
	if failure != nil {
		summary.Error = failure.Error()
	}
	return errors.Join(failure, stream.printEnd(summary))
}

// checkOneCluster refuses directories of different clusters, whose receipts would collide. The export reports a
// directory that cannot be read.
func checkOneCluster(paths, markDirectories []string) error {
	if len(paths) == 1 {
		return nil
	}
	var inputs []inspect.Input
	for index, path := range paths {
		if inspection, err := inspectDirectory(path, markDirectories[index], node.InspectOptions{}); err == nil {
			inputs = append(inputs, inspect.Input{Path: path, Inspection: &node.Inspection{Identity: inspection.Identity}})
		}
	}
	return inspect.ValidateCluster(inputs, nil)
}

// exportDirectories prints the writes on the disks of stopped nodes. What it cannot read does not stop the rest.
func exportDirectories(command *cobra.Command, paths, markDirectories []string, partition *model.PartitionID) error {
	if err := checkOneCluster(paths, markDirectories); err != nil {
		return err
	}
	stream, damagedCount := newListStream(command, "writes"), 0
	exporter := &node.Exporter{Partition: partition, Visit: func(page *node.ExportPage) error {
		for index := range page.Entries {
			write, err := api.DescribeWrite(&page.Entries[index], page.Damaged)
			if err == nil {
				isCommitted := write.Decree <= page.Committed
				err = stream.printElement(exportedWrite{page.Partition, page.Node, page.Item, write, page.Source, &isCommitted})
			}
			if err != nil {
				return err
			}
			if write.Operation == api.OperationDamaged {
				damagedCount++
			}
		}
		return command.Context().Err()
	}}
	var failure error
	for index, path := range paths {
		inspection, err := inspectDirectory(path, markDirectories[index], node.InspectOptions{Exporter: exporter})
		if inspection != nil && inspection.Log.Loss != nil {
			err = errors.Join(err, fmt.Errorf("the export is incomplete: %w", inspection.Log.Loss))
		} else if inspection != nil && inspection.Log.UnidentifiedLoss {
			err = errors.Join(err, errors.New("the export is incomplete: bad sectors have destroyed records of the log"))
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", path, err))
		}
	}
	command.PrintErrf("%s exported.\n", formatCount(stream.count-damagedCount, "write"))
	return endExport(stream, nil, failure)
}
