package admin

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// GetLineage returns the ballots that the cluster has issued.
func (c *Client) GetLineage(ctx context.Context) (*api.Lineage, error) {
	return callLeader[api.Lineage](ctx, c, api.PathLineage, api.Request{})
}
