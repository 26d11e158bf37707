package wire

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListValidRecords returns the records that belong to a cluster of partitionCount partitions.
func (d *RecordDump) ListValidRecords(partitionCount int) []*model.Record {
	return slices.DeleteFunc(slices.Clone(d.Records), func(record *model.Record) bool {
		return record == nil || int(record.Partition) >= partitionCount || len(record.Seals) == 0
	})
}
