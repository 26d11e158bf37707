package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
)

func newRebuildModelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "model",
		Short: "Predict a rebuild's duration by running the scheduler and the controllers on modelled nodes",
		Args:  cobra.NoArgs,
	}
	var model rereplication.Model
	set := command.Flags()
	set.IntVar(&model.NodeCount, "nodes", 40, "number of nodes before the loss")
	set.IntVar(&model.RackCount, "racks", 8, "number of racks")
	set.IntVar(&model.LostCount, "lost", 0, "number of lost nodes, rack by rack")
	set.BoolVar(&model.IsScattered, "scattered", false, "select the lost nodes at random")
	set.IntVar(&model.PartitionCount, "partitions", 4800, "number of partitions")
	set.BoolVar(&model.SingleCopy, "single-copy", false, "leave every partition with one copy, on a surviving node")
	set.Int64Var(&model.WriteRate, "write-rate", 0, "live writes per second in the whole cluster")
	set.Int64Var(&model.WriteSize, "write-size", 400, "bytes of one write on the wire")
	set.DurationVar(&model.Deadline, "deadline", rereplication.DefaultDeadline, "deadline of the rebuild")
	set.Float64Var(&model.CoreCount, "cores", 4, "cores of each node that live traffic leaves")
	set.Float64Var(&model.CPUSecondsPerGB, "cpu-per-gb", 4, "CPU seconds to copy one GB, at both ends together")
	diskRate := addParsedFlag(command, "disk-rate", "`RATE` of each node's disk, reads and writes together (default 2GB/s)", parseRate)
	size := addParsedFlag(command, "partition-size", "`SIZE` of one copy (default 10GB)", parseByteSize)
	bandwidth := addParsedFlag(command, "bandwidth", "`RATE` of each node in each direction (default 1.25GB/s)", parseRate)
	rate := addParsedFlag(command, "rate", "a fixed `RATE` per node, or auto (default auto)", parseRateOrAuto)
	command.RunE = func(command *cobra.Command, _ []string) error {
		model.PartitionSize, model.Bandwidth, model.FixedRate = size.getOrDefault(10e9), bandwidth.getOrDefault(1.25e9), rate.getOrDefault(0)
		model.DiskRate = diskRate.getOrDefault(2e9)
		result, err := model.Run()
		if err != nil {
			return newUsageError("%w", err)
		}
		return printResult(command, result, func(output io.Writer) {
			table := newTable(output)
			fmt.Fprintf(table, "Modelled time\t%s\n", formatSeconds(result.Seconds))
			fmt.Fprintf(table, "Partitions with one copy\t%d, for up to %s\n", result.SingleCount, formatSeconds(result.TwoCopiesSeconds))
			fmt.Fprintf(table, "Partitions with no copy\t%d\nBytes moved\t%s\n", result.DeadCount, formatBytes(result.BytesMoved))
			fmt.Fprintf(table, "Busiest link\t%s, %.0f%% of its spare bandwidth\n",
				formatBytes(result.LimitingBytes), 100*result.Utilization)
			table.Flush()
		})
	}
	return command
}
