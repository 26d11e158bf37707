package report

import (
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// appendProvenSeals appends the seals of record that no approval has decided.
func appendProvenSeals(seals []api.ProvenSeal, record *model.Record) []api.ProvenSeal {
	for _, missed := range record.MissedSeals {
		seals = append(seals, api.ProvenSeal{Partition: record.Partition, Fence: missed.Fence, Decree: missed.Decree})
	}
	for _, seal := range record.Seals {
		if !seal.Approved {
			seals = append(seals, api.ProvenSeal{Partition: record.Partition, Fence: seal.Fence, Decree: seal.Position.Decree})
		}
	}
	return seals
}
