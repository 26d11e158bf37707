package cli

import (
	"fmt"
	"io"

	"github.com/pinecrest-freight/salvor/internal/tools/drill"
)

func printDrillRebuild(table io.Writer, rebuild *drill.Rebuild) {
	fmt.Fprintf(table, "Scale\tbandwidth by %.3g, partition size by %.3g, deadline by %.3g\n",
		rebuild.BandwidthFactor, rebuild.SizeFactor, rebuild.DeadlineFactor)
	fmt.Fprintf(table, "Rebuild (throttle: %s)\t%.1f s; every partition writable after %.1f s\n",
		rebuild.Throttle, rebuild.Seconds, rebuild.WritableSeconds)
	fmt.Fprintf(table, "  bytes\t%s missing, %.2f times that moved\n",
		formatBytes(rebuild.BytesMissing), float64(rebuild.BytesMoved)/float64(max(rebuild.BytesMissing, 1)))
	fmt.Fprintf(table, "  limiting node\t%s, %s, %.0f%% of its spare bandwidth\n",
		rebuild.LimitingNode, formatBytes(rebuild.LimitingBytes), 100*rebuild.Utilization)
	fmt.Fprintf(table, "  against the paused phase\twrite p99 %.2f times, goodput %.1f%%\n", rebuild.P99Ratio, 100*rebuild.GoodputRatio)
}
