package recovery

import "github.com/pinecrest-freight/salvor/internal/model"

// UsesArchive reports whether the archive is among the survivors. It donates data and raises the floor, and never bounds the history.
func (d *Decision) UsesArchive() bool {
	return len(d.Survivors) > 0 && d.Survivors[len(d.Survivors)-1].Member.Node == model.ArchiveNode
}

// ListNodeSurvivors returns the survivors without the archive.
func (d *Decision) ListNodeSurvivors() []Survivor {
	if d.UsesArchive() {
		return d.Survivors[:len(d.Survivors)-1]
	}
	return d.Survivors
}

// NeedsArchive reports whether the archive extends the history that the nodes can read.
func (d *Decision) NeedsArchive() bool {
	return d.UsesArchive() && findReadableHistory(d.ListNodeSurvivors()).end.Decree < findReadableHistory(d.Survivors).end.Decree
}
