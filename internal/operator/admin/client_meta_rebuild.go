package admin

import (
	"context"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// RebuildMeta restores a lost or rolled-back metadata service from the records of every node except goneNodes. With
// isDryRun it only returns the result.
func (c *Client) RebuildMeta(ctx context.Context, goneNodes []string, isDryRun bool) (*api.MetaRebuild, error) {
	path, request := api.PathRebuildMeta, api.Request{Nodes: goneNodes}
	if isDryRun {
		path = api.PathPreviewMetaRebuild
	} else {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		request.WasHalted = slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Kind == api.ConditionMetadataLost })
	}
	for _, node := range c.cluster.Nodes {
		request.ListedNodes = append(request.ListedNodes, node.Name)
	}
	return callLeader[api.MetaRebuild](ctx, c, path, request)
}
