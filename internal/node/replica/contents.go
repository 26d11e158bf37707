package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// GetEntries returns the entries after the checkpoint, and the sorted decrees of those whose values are lost. The caller
// does not modify them.
func (r *Replica) GetEntries() (entries []model.Entry, damaged []model.Decree) {
	return r.log.entries, r.log.damaged
}
