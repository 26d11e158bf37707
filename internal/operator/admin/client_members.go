package admin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/resolver"
)

// GetCluster returns the cluster file, with the newest members that the client has learned.
func (c *Client) GetCluster() *config.Cluster { return c.cluster.WithMetas(c.directory.ListMembers()) }

// ListRemovedVoters returns the names of the cluster file's voters that the newest member list lacks.
func (c *Client) ListRemovedVoters() (names []string) {
	for _, member := range c.cluster.ListVoters() {
		if _, isListed := c.GetCluster().FindMeta(member.Name); !isListed {
			names = append(names, member.Name)
		}
	}
	return names
}

// SearchMembers asks some processes for the members, for at most timeout. It needs no quorum.
func (c *Client) SearchMembers(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.directory.Search(ctx)
}

// AddMember starts or follows the admission of member.
func (c *Client) AddMember(ctx context.Context, member config.Meta) (*api.MemberChange, error) {
	return callLeader[api.MemberChange](ctx, c, api.PathAddMember, api.Request{Member: &member})
}

// RemoveMember returns once no member has the given name.
func (c *Client) RemoveMember(ctx context.Context, name string) (*api.MemberChange, error) {
	return callLeader[api.MemberChange](ctx, c, api.PathRemoveMember, api.Request{Name: name})
}

// GetMemberReport asks one member, once.
func (c *Client) GetMemberReport(ctx context.Context, member config.Meta, timeout time.Duration) (*api.MemberReport, error) {
	body, err := c.askProcess(ctx, c.transport, member.AdminAddress, api.PathMember, api.Request{}, timeout)
	if err != nil {
		return nil, err
	}
	report := &api.MemberReport{}
	return report, json.Unmarshal(body, report)
}

// GetMemberView returns the answer of one member to PathView. timeout ends when the answer begins.
func (c *Client) GetMemberView(ctx context.Context, member config.Meta, partition *model.PartitionID, timeout time.Duration) ([]byte, error) {
	return c.askProcess(ctx, c.transport, member.AdminAddress, api.PathView, api.Request{Partition: partition}, timeout)
}

// GetNodeView is GetMemberView for a node.
func (c *Client) GetNodeView(ctx context.Context, node config.Node, partition *model.PartitionID, timeout time.Duration) ([]byte, error) {
	return c.askProcess(ctx, c.nodeTransport, node.Address, api.PathView, api.Request{Partition: partition, MaxVersion: model.MaxClusterVersion}, timeout)
}

func (c *Client) askProcess(
	ctx context.Context, transport *http.Transport, address, path string, parameters api.Request, headerTimeout time.Duration,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.RequestTimeout)
	defer cancel()
	body, _ := json.Marshal(parameters) // It has no value that can fail.
	request, err := c.newRequest(ctx, address, path, body)
	if err != nil {
		return nil, err
	}
	if _, err := resolver.System.ResolveAddress(ctx, address); err != nil { // A slow name server is not a silent process.
		return nil, err
	}
	timer := time.AfterFunc(headerTimeout, cancel)
	response, err := transport.RoundTrip(request)
	timer.Stop()
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, decodeFailure(response, path)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
}
