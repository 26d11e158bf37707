package admin

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// SetRebuild changes the rebuild's settings, and returns once they are stored.
func (c *Client) SetRebuild(ctx context.Context, change api.RebuildChange) (*api.RebuildStatus, error) {
	return callLeader[api.RebuildStatus](ctx, c, api.PathSetRebuild, api.Request{Rebuild: change})
}

// EstimateRebuild tells what a rebuild would copy if nodes, and those that are down now, were lost.
func (c *Client) EstimateRebuild(ctx context.Context, nodes []string) (*api.RebuildEstimate, error) {
	return callLeader[api.RebuildEstimate](ctx, c, api.PathEstimateRebuild, api.Request{Nodes: nodes})
}
