package discovery

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/resolver"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// SearchInterval separates the searches of a process without a leader. An election ends sooner, so a restart of all causes none.
	SearchInterval = 2 * time.Second
	// processNodeCount and commandNodeCount are the numbers of nodes that one search asks. Every process may search at once.
	processNodeCount = 2
	commandNodeCount = 8
	maxAnswerSize    = 16 << 20
)

// ServeHTTP answers api.PathMemberList.
func (d *Directory) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	list, _ := d.GetList()
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(list) // A failure means that the caller has gone.
}

// SearchWhileLeaderless asks nodes for their lists whenever hasLeader was false for SearchInterval, until ctx ends. A reachable
// member sends its list over the caller's own connection.
func (d *Directory) SearchWhileLeaderless(ctx context.Context, hasLeader func() bool) {
	for hadLeader := false; sleep.ForDuration(ctx, SearchInterval) == nil; {
		wasLeaderless := !hadLeader
		if hadLeader = hasLeader(); wasLeaderless && !hadLeader {
			d.askProcesses(ctx, d.pickNodes(processNodeCount))
		}
	}
}

// Search asks the members and some nodes for their lists. It returns when they have answered, after SearchInterval, or when ctx ends.
func (d *Directory) Search(ctx context.Context) {
	d.askProcesses(ctx, d.pickProcesses(commandNodeCount))
}

// FindReplacingList searches, and returns the newest list if that supersedes own, and is known to most of its voters. Otherwise it
// returns nil. Their group then runs, so a leader at own belongs to another, even if the list still has its name.
func (d *Directory) FindReplacingList(ctx context.Context, own *model.MemberList) *model.MemberList {
	d.Search(ctx)
	list, _ := d.GetList()
	if !list.IsNewerThan(own) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, SearchInterval)
	defer cancel()
	voters := slices.DeleteFunc(slices.Clone(list.Members), func(listed config.Meta) bool { return listed.Standby })
	var group sync.WaitGroup
	var runningCount atomic.Int32
	for _, voter := range voters {
		group.Go(func() {
			if !list.IsNewerThan(d.fetchList(ctx, voter.Address, credentials.RoleMeta)) && 2*int(runningCount.Add(1)) > len(voters) {
				cancel()
			}
		})
	}
	if group.Wait(); 2*int(runningCount.Load()) <= len(voters) {
		return nil
	}
	return list
}

// pickProcesses adds the members to the result of pickNodes.
func (d *Directory) pickProcesses(nodeCount int) map[string]credentials.Role {
	roles := d.pickNodes(nodeCount)
	for _, member := range d.ListEndpoints() {
		roles[member.Address] = credentials.RoleMeta
	}
	return roles
}

// pickNodes returns the argument of askProcesses for at most count random nodes of the cluster file.
func (d *Directory) pickNodes(count int) map[string]credentials.Role {
	roles := map[string]credentials.Role{}
	for _, index := range rand.Perm(len(d.cluster.Nodes))[:min(count, len(d.cluster.Nodes))] {
		roles[d.cluster.Nodes[index].Address] = credentials.RoleNode
	}
	return roles
}

// askProcesses takes the list of each process in roles, which is indexed by address.
func (d *Directory) askProcesses(ctx context.Context, roles map[string]credentials.Role) {
	ctx, cancel := context.WithTimeout(ctx, SearchInterval)
	defer cancel()
	var group sync.WaitGroup
	for address, role := range roles {
		group.Go(func() { d.UpdateList(d.fetchList(ctx, address, role)) })
	}
	group.Wait()
}

// fetchList returns nil unless the process at address answers with a list.
func (d *Directory) fetchList(ctx context.Context, address string, role credentials.Role) (list *model.MemberList) {
	if _, err := d.CallProcess(ctx, address, d.newTLSConfig(role), api.PathMemberList, nil, &list); err != nil {
		return nil
	}
	return list
}

// newTLSConfig returns nil if the cluster has no credentials.
func (d *Directory) newTLSConfig(role credentials.Role) *tls.Config {
	if d.credential == nil {
		return nil
	}
	return d.credential.NewClientConfig(credentials.Identity{Role: role})
}

// CallProcess posts parameters to path on a new connection, with TLS unless tlsConfig is nil, and decodes the answer into result.
func (d *Directory) CallProcess(ctx context.Context, address string, tlsConfig *tls.Config, path string, parameters, result any) (*tls.ConnectionState, error) {
	scheme, transport := "http://", &http.Transport{
		DisableKeepAlives: true, TLSHandshakeTimeout: SearchInterval, TLSClientConfig: tlsConfig,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return resolver.System.DialTCP(ctx, &net.Dialer{}, address)
		},
	}
	if tlsConfig != nil {
		scheme = "https://"
	}
	var body []byte
	if parameters != nil {
		body, _ = json.Marshal(parameters) // No caller has a value that can fail.
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(api.ClusterHeader, d.cluster.ID)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s with HTTP status %d", address, path, response.StatusCode)
	}
	return response.TLS, json.NewDecoder(io.LimitReader(response.Body, maxAnswerSize)).Decode(result)
}
