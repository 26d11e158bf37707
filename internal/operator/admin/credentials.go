package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Endpoints on the first port of every process that has credentials. They need no metadata quorum.
const (
	PathCredentials = "/v1/credentials" // Returns CredentialReport.
	PathRevoke      = "/v1/revoke"      // Takes Revocation, and stores it. Returns CredentialReport.
)

// processTimeout is how long a process may take to answer these endpoints.
const processTimeout = 5 * time.Second

// memberReportTimeout bounds how long a member's CredentialReport delays a status.
const memberReportTimeout = 250 * time.Millisecond

// CredentialReport describes the credentials that one process uses now.
type CredentialReport struct {
	Name string `json:"name"`
	// Error tells why the process gave no report. The later fields are then zero.
	Error string `json:"error,omitempty"`
	// Issuer has signed the process's certificate, and Authorities are those that it trusts.
	Issuer      credentials.AuthorityID   `json:"issuer,omitempty"`
	Authorities []credentials.AuthorityID `json:"authorities,omitempty"`
	Expires     time.Time                 `json:"expires,omitzero"`
	Revocations []wire.Revocation         `json:"revocations,omitempty"`
	// Failure tells why the process cannot reload its files or store its revocations.
	Failure string `json:"failure,omitempty"`
}

// ListCredentialReports asks every member, and every node of the cluster file, once.
func (c *Client) ListCredentialReports(ctx context.Context) []CredentialReport {
	c.SearchMembers(ctx, memberReportTimeout)
	return c.collectCredentialReports(ctx, c.directory.ListMembers(), c.cluster.Nodes, PathCredentials, api.Request{})
}

// Revoke sends revocation to every member, and every node of the cluster file, once. Those without an Error have stored it.
func (c *Client) Revoke(ctx context.Context, revocation wire.Revocation) []CredentialReport {
	c.SearchMembers(ctx, memberReportTimeout)
	return c.sendRevocation(ctx, c.directory.ListMembers(), c.cluster.Nodes, revocation)
}

// RepeatRevocations is Revoke for each of revocations. It asks no process again that has failed, since the others relay them to it.
func (c *Client) RepeatRevocations(ctx context.Context, revocations []wire.Revocation) error {
	c.SearchMembers(ctx, memberReportTimeout)
	members, nodes := slices.Clone(c.directory.ListMembers()), slices.Clone(c.cluster.Nodes)
	for _, revocation := range revocations {
		reports, hasFailed := c.sendRevocation(ctx, members, nodes, revocation), map[string]bool{}
		for _, report := range reports {
			hasFailed[report.Name] = report.Error != ""
		}
		members = slices.DeleteFunc(members, func(member config.Meta) bool { return hasFailed[member.Name] })
		if nodes = slices.DeleteFunc(nodes, func(node config.Node) bool { return hasFailed[node.Name] }); len(members) == 0 {
			return fmt.Errorf("no member has confirmed the earlier revocation of %s, so repeat the command; %s: %s",
				credentials.DescribeRevocation(revocation), reports[0].Name, reports[0].Error)
		}
	}
	return nil
}

func (c *Client) sendRevocation(ctx context.Context, members []config.Meta, nodes []config.Node, revocation wire.Revocation) []CredentialReport {
	if c.credential != nil {
		revocation = c.credential.SignRevocation(revocation)
	}
	return c.collectCredentialReports(ctx, members, nodes, PathRevoke, api.Request{Revocation: revocation})
}

// ListOwnConditions returns the condition, if any, of the client's own certificate.
func (c *Client) ListOwnConditions() []api.Condition {
	if c.credential == nil {
		return nil
	}
	return api.ListCertificateConditions(c.CredentialName, c.credential.GetExpiryTime(), time.Now())
}

// ListMemberCredentialConditions asks the live members of status for their credential failures, which the leader does not learn.
func (c *Client) ListMemberCredentialConditions(ctx context.Context, status *api.Status) (conditions []api.Condition) {
	if c.credential == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberReportTimeout)
	defer cancel()
	live := slices.DeleteFunc(slices.Clone(c.directory.ListMembers()), func(member config.Meta) bool {
		return !slices.ContainsFunc(status.Metas, func(other api.MetaStatus) bool { return other.Name == member.Name && other.Alive })
	})
	for _, report := range c.collectCredentialReports(ctx, live, nil, PathCredentials, api.Request{}) {
		if report.Failure != "" {
			conditions = append(conditions, api.NewCondition(api.ConditionCredentialFiles, report.Name, report.Failure))
		}
	}
	return conditions
}

// IsRefusedBy reports whether revocation covers the client's own certificate.
func (c *Client) IsRefusedBy(revocation wire.Revocation) bool {
	return c.credential != nil && c.credential.IsRefusedBy(revocation)
}

func (c *Client) collectCredentialReports(
	ctx context.Context, members []config.Meta, nodes []config.Node, path string, request api.Request,
) []CredentialReport {
	reports := make([]CredentialReport, len(members)+len(nodes))
	var group sync.WaitGroup
	startRequest := func(report *CredentialReport, transport *http.Transport, name, address string) {
		group.Go(func() {
			body, err := c.askProcess(ctx, transport, address, path, request, processTimeout)
			if err == nil {
				err = json.Unmarshal(body, report)
			}
			if report.Name = name; err != nil {
				report.Error = err.Error()
			}
		})
	}
	for index, member := range members {
		startRequest(&reports[index], c.transport, member.Name, member.Address)
	}
	for index, node := range nodes {
		startRequest(&reports[len(members)+index], c.nodeTransport, node.Name, node.Address)
	}
	group.Wait()
	return reports
}
