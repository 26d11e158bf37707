package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// DescribeStop returns the alarm for record's newest contradiction.
func (r Reporter) DescribeStop(record *model.Record) string {
	newest := record.Contradictions[len(record.Contradictions)-1]
	if newest.IsFromMarks {
		return fmt.Sprintf("%s: partition %d is stopped, because it was recovered from logs that end below their remote marks, and may lack "+
			"acknowledged writes; run `salvor diagnose --partition %d`", r.source.GetNodeName(newest.Node), record.Partition, record.Partition)
	}
	if newest.IsImage() {
		return fmt.Sprintf("%s: partition %d is stopped, because the metadata was rebuilt without the current disk of this node, and may lack "+
			"acknowledged writes; run `salvor diagnose --partition %d`", r.source.GetNodeName(newest.Node), record.Partition, record.Partition)
	}
	return fmt.Sprintf("%s: partition %d is stopped, because this node returned with committed writes that it lacks; "+
		"they are in quarantine; run `salvor diagnose --partition %d`", r.source.GetNodeName(newest.Node), record.Partition, record.Partition)
}

// DescribeMissedMark returns the alarm for a node whose log ended below its remote mark.
func (r Reporter) DescribeMissedMark(node model.NodeID) string {
	return fmt.Sprintf("%s: the log ended below its remote mark, so the disk has lost synced writes or was restored from an image; "+
		"check its write cache, or replace it", r.source.GetNodeName(node))
}

// DescribeImpairment returns the cause of verdict.
func (r Reporter) DescribeImpairment(verdict detector.Verdict) string {
	var cause, measurement string
	switch verdict.Impairment {
	case wire.ImpairmentSlowDisk:
		cause, measurement = "its disk is slow", "a log sync or a table read waits"
	case wire.ImpairmentSlowLink:
		cause, measurement = "its network link is slow", "a round trip takes"
	case wire.ImpairmentPauses:
		cause, measurement = "it pauses repeatedly", "a heartbeat was late by"
	default:
		cause = "it is unreachable for other nodes"
	}
	switch {
	case verdict.Delay > 0:
		return fmt.Sprintf("%s (%s %v)", cause, measurement, verdict.Delay.Round(time.Millisecond))
	case len(verdict.Unreached) > 0:
		return fmt.Sprintf("%s (such as %s)", cause, strings.Join(r.GetNodeNames(verdict.Unreached), ", "))
	default:
		return cause
	}
}
