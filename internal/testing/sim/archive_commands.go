package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
)

// SyncArchive is `salvor archive sync`.
func (c *Cluster) SyncArchive() error {
	id := c.random.Uint64()
	for deadline := c.now + operatorTimeout; ; c.Run(50 * time.Millisecond) {
		state, err := RunCommand(c, func(leader *meta.Leader, done func(api.TaskState, error)) { leader.PollArchiveSync(id, done) })
		if err != nil || state.Done && len(state.Errors) == 0 {
			return err
		} else if state.Done || c.now >= deadline {
			return fmt.Errorf("the sync of the archive did not finish: %v", state.Errors)
		}
	}
}

// OpenArchive returns the cluster's archive as the operator's commands read it.
func (c *Cluster) OpenArchive() (*archives.Source, error) {
	return archives.Open(c.Store, ArchiveURL, archives.Selection{Name: c.GetArchiveName()}, 1)
}

// RestoreArchive is the request of `salvor restore`. The cluster first gets a copy of every object in the store of source.
func (c *Cluster) RestoreArchive(source *Cluster, request *api.RestoreRequest) error {
	for _, name := range source.Store.ListNames() {
		c.Store.SetContent(name, source.Store.GetContent(name))
	}
	if own := c.clients.calls; len(own) == 0 || slices.Contains(source.clients.calls, own[len(own)-1]) {
		c.clients.calls = slices.Clip(source.clients.calls) // Entries and values refer to them.
	}
	_, err := RunCommand(c, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.RestoreArchive(request, func(err error) { done(struct{}{}, err) })
	})
	return err
}
