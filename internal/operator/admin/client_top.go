package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// MeasureTop has every node of the cluster file count its requests at once. It needs no metadata quorum, and fails only if no node answers.
func (c *Client) MeasureTop(ctx context.Context, request api.TopRequest) (*api.Top, error) {
	nodes := c.cluster.Nodes
	replies, failures := make([]api.Top, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { failures[index] = c.measureNode(ctx, node, request, &replies[index]) })
	}
	group.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	top := &api.Top{Missing: []api.MissingNode{}}
	for index, reply := range replies {
		if err := failures[index]; err != nil {
			top.Missing = append(top.Missing, api.MissingNode{Name: nodes[index].Name, Reason: err.Error()})
			continue
		}
		for _, rate := range reply.Partitions {
			rate.Node = nodes[index].Name
			top.Partitions = append(top.Partitions, rate)
		}
		top.Keys, top.HidesKeys = append(top.Keys, reply.Keys...), top.HidesKeys || reply.HidesKeys
	}
	if len(top.Missing) == len(nodes) {
		return nil, fmt.Errorf("none of the %d nodes has counted its requests; %s: %w", len(nodes), nodes[0].Name, failures[0])
	}
	top.Rank(request.Limit, request.Limit)
	return top, nil
}

func (c *Client) measureNode(ctx context.Context, node config.Node, request api.TopRequest, reply *api.Top) error {
	ctx, cancel := context.WithTimeout(ctx, request.Duration+processTimeout)
	defer cancel()
	body, err := c.askProcess(ctx, c.nodeTransport, node.Address, api.PathTop, api.Request{Top: request}, processTimeout)
	// An earlier program tells a reader that an unknown path requires an operator.
	refusal, isRefused := errors.AsType[*RefusalError](err)
	switch {
	case err == nil:
		return json.Unmarshal(body, reply)
	case errors.Is(err, statusError{http.StatusNotFound, api.PathTop}), isRefused && refusal.StatusCode == http.StatusForbidden:
		return errors.New("runs an older program, which lacks this command")
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return errors.New("no answer in time")
	default:
		return errors.New(strings.TrimPrefix(err.Error(), "dial tcp "+node.Address+": ")) // Equal causes then have equal texts.
	}
}
