package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// owner is a Replica as its components see it. It keeps their callbacks out of the API of Replica.
type owner struct{ *Replica }

func (o owner) GetLogEntries() ([]model.Entry, int) {
	return o.log.entries, o.log.countThrough(o.committed)
}

func (o owner) GetReadManifest() *model.Manifest { return o.getReadManifest() }
