package cli

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// exportedWrite is a write with its origin.
type exportedWrite struct {
	Partition proto.PartitionID `json:"partition"`
	Node      string            `json:"node"`
	Item      string            `json:"item"`
	admin.QuarantinedWrite
	// Source and Committed are known only to an offline export.
	Source    string `json:"source,omitempty"`
	Committed *bool  `json:"committed,omitempty"`
}

// writeStream prints writes as JSON Lines, or with --json as one document.
type writeStream struct {
	output     *bufio.Writer
	isDocument bool
	count      int
}

func newWriteStream(command *cobra.Command) *writeStream {
	stream := &writeStream{output: bufio.NewWriter(command.OutOrStdout()), isDocument: isJSON(command)}
	if stream.isDocument {
		fmt.Fprint(stream.output, `{"writes":[`)
	}
	return stream
}

func (s *writeStream) print(write exportedWrite) error {
	if s.isDocument && s.count > 0 {
		fmt.Fprint(s.output, ",")
	}
	s.count++
	return writeJSON(s.output, write)
}

// close ends the output, and returns failure with any write error.
func (s *writeStream) close(unreachable []string, failure error) error {
	if s.isDocument {
		fmt.Fprint(s.output, `],"unreachable":`)
		_ = writeJSON(s.output, unreachable) // Flush reports a write error.
		if failure != nil {
			fmt.Fprint(s.output, `,"error":`)
			_ = writeJSON(s.output, failure.Error())
		}
		fmt.Fprintln(s.output, "}")
	}
	return errors.Join(failure, s.output.Flush())
}

// exportDirectories prints the writes on the disks of stopped nodes. What it cannot read does not stop the rest.
func exportDirectories(command *cobra.Command, paths, markDirectories []string, partition *proto.PartitionID) error {
	stream := newWriteStream(command)
	exporter := &node.Exporter{Partition: partition, Visit: func(page *node.ExportPage) error {
		for index := range page.Entries {
			write, err := admin.DescribeWrite(&page.Entries[index], page.Damaged)
			if err == nil {
				isCommitted := write.Decree <= page.Committed
				err = stream.print(exportedWrite{page.Partition, page.Node, page.Item, write, page.Source, &isCommitted})
			}
			if err != nil {
				return err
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
	command.PrintErrf("%s exported.\n", formatCount(stream.count, "write"))
	return stream.close(nil, failure)
}
