package replica

import "github.com/pinecrest-freight/salvor/internal/proto"

// GetEntries returns the entries after the checkpoint, and the sorted decrees of those whose values are lost. The caller
// does not modify them.
func (r *Replica) GetEntries() (entries []proto.Entry, damaged []proto.Decree) {
	return r.log.entries, r.log.damaged
}
