package admin

import (
	"context"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// RebuildMeta restores a lost or rolled-back metadata service from the nodes. It ignores parameters.Listed and parameters.WasHalted.
func (c *Client) RebuildMeta(ctx context.Context, parameters api.MetaRebuildRequest) (*api.MetaRebuild, error) {
	path, request := api.PathRebuildMeta, api.Request{Nodes: parameters.Gone, Force: parameters.Force, Node: parameters.Keep}
	request.IgnoresArchiveErrors = parameters.IgnoresArchiveErrors
	if parameters.DryRun {
		path = api.PathPreviewMetaRebuild
	} else {
		status, err := c.GetStatus(ctx)
		if err != nil && !isRefusal(err) { // An empty service refuses it until the first node has connected.
			return nil, err
		}
		request.WasHalted = err == nil && slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Kind == api.ConditionMetadataLost })
	}
	for _, node := range c.cluster.Nodes {
		request.ListedNodes = append(request.ListedNodes, node.Name)
	}
	client := *c
	client.RequestTimeout = max(c.RequestTimeout, api.MetaRebuildTimeout)
	return callLeader[api.MetaRebuild](ctx, &client, path, request)
}
