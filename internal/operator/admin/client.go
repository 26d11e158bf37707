// Package admin is the client of the operator API, and the JSON encoding of its responses.
package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/resolver"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// ErrNoLeader means that no metadata member answered as the leader in time. The request may have been applied.
var ErrNoLeader = errors.New("no metadata leader answered")

// RefusalError is the leader's final, negative answer to a request.
type RefusalError struct {
	// StatusCode is 409 for a refusal, 403 for an insufficient role, and 400 for a malformed request.
	StatusCode int
	Message    string
}

func (e *RefusalError) Error() string { return e.Message }

// waitError is an answer with Error.IsWaiting. It matches ErrNoLeader, since the request can be repeated.
type waitError string

func (e waitError) Error() string { return string(e) }

func (waitError) Unwrap() error { return ErrNoLeader }

// followerError is the answer of a member that knows the leader. An older program omits the leader's address.
type followerError struct {
	message string
	leader  config.Meta
}

func (e followerError) Error() string {
	return fmt.Sprintf("%s (it follows %s)", e.message, e.leader.Name)
}

// statusError is a failure without an api.Error.
type statusError struct {
	statusCode int
	path       string
}

func (e statusError) Error() string {
	return fmt.Sprintf("unexpected HTTP status %d for %s", e.statusCode, e.path)
}

// errWrongPeer marks an address at which no member of the cluster listens. A retry would not help.
var errWrongPeer = errors.New("not a member of this cluster")

// errAwaitsNodes marks an answer with Error.AwaitsNodes. It restarts the timeouts of a call.
var errAwaitsNodes = errors.New("the new leader does not know yet which nodes are alive")

const (
	retryInterval = 50 * time.Millisecond
	// searchDelay is how long the known members may take to answer before others are sought.
	searchDelay = 200 * time.Millisecond
	// nodeDialTimeout ends a dial or a handshake that outlasts its request.
	nodeDialTimeout  = 2 * time.Second
	maxErrorBodySize = 64 << 10
	maxResponseSize  = 4 << 30
)

// Client calls the metadata leader. It is safe for concurrent use.
type Client struct {
	// ElectionTimeout is how long a call retries members that are unreachable or are not the leader.
	ElectionTimeout time.Duration
	// RequestTimeout bounds a whole call, including the wait for a member that does not answer.
	RequestTimeout time.Duration
	// StallTimeout is how long a recovery is followed past its wait while no partition advances, in addition
	// to the isolation timeout, which an approved recovery may have to wait out.
	StallTimeout time.Duration
	// ReadOnlyTimeout is how long a recovery is followed once nothing is dead, for read-only partitions that are about to open.
	ReadOnlyTimeout time.Duration

	// CredentialName is the name under which approvals are recorded, or empty in a cluster without credentials.
	CredentialName string

	cluster    *config.Cluster
	credential *credentials.Credential
	directory  *discovery.Directory
	// revocationFetches paces the requests for the revocations, in a command that lasts.
	revocationFetches *rate.Sometimes
	// transport reaches the members, and nodeTransport the nodes.
	transport, nodeTransport *http.Transport
}

// OpenClient is NewClient with the operator or reader credential in credentialFile, if the cluster has
// credentials. An empty credentialFile selects the cluster's default operator. It asks the processes for their revocations.
func OpenClient(cluster *config.Cluster, credentialFile string) (*Client, error) {
	credential, err := credentials.Load(cluster, credentialFile, credentials.RoleOperator, credentials.RoleReader)
	if err != nil {
		return nil, err
	}
	client := NewClient(cluster)
	if credential != nil {
		client.CredentialName, client.credential = credential.Name, credential
		client.directory = discovery.NewDirectory(cluster, credential)
		client.transport.DialTLSContext = newTLSDial(credential, credentials.RoleMeta, client.ElectionTimeout)
		client.nodeTransport.DialTLSContext = newTLSDial(credential, credentials.RoleNode, nodeDialTimeout)
		client.revocationFetches = &rate.Sometimes{Interval: discovery.RevocationInterval}
		client.revocationFetches.Do(func() { client.directory.FetchRevocations(context.Background()) })
	}
	return client, nil
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// newDial returns a dial whose timeout excludes the lookup.
func newDial(timeout time.Duration) dialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return resolver.System.DialTCP(ctx, &net.Dialer{Timeout: timeout}, address)
	}
}

// newTLSDial returns a dial that uses the current files of credential, and accepts a process with role.
func newTLSDial(credential *credentials.Credential, role credentials.Role, timeout time.Duration) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		plain, err := newDial(timeout)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		secured := tls.Client(plain, credential.NewClientConfig(credentials.Identity{Role: role}))
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = plain.Close()
			return nil, err
		}
		return credential.WatchPeer(secured), nil
	}
}

// NewClient returns a client of the cluster's metadata service, without TLS. It opens no connection.
func NewClient(cluster *config.Cluster) *Client {
	return &Client{
		ElectionTimeout: 10 * time.Second,
		RequestTimeout:  20 * time.Second,
		StallTimeout:    30 * time.Second,
		ReadOnlyTimeout: 10 * time.Second,
		cluster:         cluster,
		directory:       discovery.NewDirectory(cluster, nil),
		transport:       &http.Transport{IdleConnTimeout: 5 * time.Second, DialContext: newDial(0)},
		nodeTransport: &http.Transport{
			DisableKeepAlives: true, DialContext: newDial(nodeDialTimeout), TLSHandshakeTimeout: nodeDialTimeout,
		},
	}
}

// callLeader sends the request to all members at once, and decodes the leader's answer. Requests are
// repeatable and the other members do nothing but decline, so no member's failure can delay the call.
func callLeader[Response any](ctx context.Context, c *Client, path string, request api.Request) (*Response, error) {
	for {
		response, err := callMembers[Response](ctx, c, path, request)
		if !errors.Is(err, errAwaitsNodes) {
			return response, err
		}
		if err := sleep.ForDuration(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// callMembers is one attempt of callLeader, with its own timeouts.
func callMembers[Response any](ctx context.Context, c *Client, path string, request api.Request) (*Response, error) {
	request.PartitionCount = c.cluster.Partitions
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	callContext, cancel := context.WithTimeout(ctx, c.RequestTimeout)
	defer cancel()
	type result struct {
		member config.Meta
		body   []byte
		err    error
	}
	searchOnce := sync.OnceFunc(func() { c.directory.Search(callContext) })
	go func() {
		if sleep.ForDuration(callContext, searchDelay) == nil {
			searchOnce()
		}
		for sleep.ForDuration(callContext, discovery.SearchInterval) == nil {
			c.directory.Search(callContext)
		}
	}()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	namedLeaders := make(chan config.Meta)
	noteLeader := func(leader config.Meta) {
		select {
		case namedLeaders <- leader:
		case <-returned:
		}
	}
	// unlisted has the leaders that followers have named at an address which the directory lacks, as while the leader is moved.
	var asked, unlisted []config.Meta
	var failures []string
	// Addresses at which other processes listen fail at once, before the first search.
	findsOtherMember := func() bool {
		searchOnce()
		return slices.ContainsFunc(c.directory.ListEndpoints(), func(member config.Meta) bool { return !slices.Contains(asked, member) })
	}
	for len(asked) == 0 || len(failures) < len(asked) || findsOtherMember() {
		_, changed := c.directory.GetList()
		for _, member := range slices.Concat(c.directory.ListEndpoints(), unlisted) {
			if slices.Contains(asked, member) {
				continue
			}
			asked = append(asked, member)
			go func() {
				response, err := c.postWithRetries(callContext, member, path, body, noteLeader)
				select {
				case results <- result{member, response, err}:
				case <-returned:
				}
			}()
		}
		var result result
		select {
		case result = <-results:
		case leader := <-namedLeaders:
			if !slices.ContainsFunc(asked, func(member config.Meta) bool { return member.AdminAddress == leader.AdminAddress }) {
				unlisted = append(unlisted, leader)
			}
			continue
		case <-changed:
			continue
		}
		if result.err == nil {
			response := new(Response)
			if err := json.Unmarshal(result.body, response); err != nil {
				return nil, fmt.Errorf("decode the answer of %s to %s: %w", result.member.Name, path, err)
			}
			return response, nil
		}
		if isRefusal(result.err) || errors.Is(result.err, errAwaitsNodes) || errors.As(result.err, new(waitError)) && ctx.Err() == nil {
			return nil, result.err
		}
		failures = append(failures, fmt.Sprintf("%s at %s: %v", result.member.Name, result.member.AdminAddress, result.err))
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	slices.Sort(failures)
	return nil, fmt.Errorf("%w; %d of the %d members must be running and connected, on their current disks; `salvor status` says what is missing:\n  %s",
		ErrNoLeader, c.GetCluster().GetQuorumSize(), len(c.GetCluster().ListVoters()), strings.Join(failures, "\n  "))
}

func isRefusal(err error) bool {
	var refusal *RefusalError
	return errors.As(err, &refusal)
}

// postWithRetries repeats a request until the member answers as the leader, or ElectionTimeout has passed. It passes each
// leader that the member names to noteLeader.
func (c *Client) postWithRetries(ctx context.Context, member config.Meta, path string, body []byte, noteLeader func(config.Meta)) ([]byte, error) {
	deadline := time.Now().Add(c.ElectionTimeout)
	for {
		response, err := c.postRequest(ctx, member, path, body)
		if err == nil || isRefusal(err) || errors.Is(err, errWrongPeer) || errors.Is(err, errAwaitsNodes) {
			return response, err
		}
		if follower, isFollower := errors.AsType[followerError](err); isFollower && follower.leader.AdminAddress != "" {
			noteLeader(follower.leader)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no answer within %s", c.RequestTimeout)
		}
		if time.Now().After(deadline) || sleep.ForDuration(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}

func (c *Client) newRequest(ctx context.Context, address, path string, body []byte) (*http.Request, error) {
	scheme := "http://"
	if c.CredentialName != "" {
		scheme = "https://"
	}
	if c.credential != nil {
		c.credential.ReloadIfDue()
		c.revocationFetches.Do(func() { go c.directory.FetchRevocations(context.WithoutCancel(ctx)) })
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(api.ClusterHeader, c.cluster.ID)
	return request, nil
}

func (c *Client) postRequest(ctx context.Context, member config.Meta, path string, body []byte) ([]byte, error) {
	request, err := c.newRequest(ctx, member.AdminAddress, path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return nil, fmt.Errorf("%w: %w", errWrongPeer, err)
	} else if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return nil, networkError.Err // The caller names the address.
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	}
	if response.StatusCode == http.StatusNotFound && path != api.PathStatus {
		// A follower answers 404 too, and only the leader's answer is final.
		if _, err := c.postRequest(ctx, member, api.PathStatus, []byte("{}")); err != nil && !isRefusal(err) {
			return nil, err
		}
		return nil, &RefusalError{StatusCode: http.StatusConflict, Message: fmt.Sprintf(
			"the metadata leader %s runs an older program, which lacks this command (%s); upgrade the members first", member.Name, path)}
	}
	return nil, decodeFailure(response, path)
}

// decodeFailure returns the error in a response whose status is not 200.
func decodeFailure(response *http.Response, path string) error {
	var failure api.Error
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&failure) != nil || failure.Message == "" {
		return statusError{response.StatusCode, path}
	}
	if response.StatusCode == http.StatusMisdirectedRequest {
		return fmt.Errorf("%w: %s", errWrongPeer, failure.Message)
	}
	if response.StatusCode != http.StatusServiceUnavailable {
		return &RefusalError{StatusCode: response.StatusCode, Message: failure.Message}
	}
	if failure.AwaitsNodes {
		return errAwaitsNodes
	}
	if failure.IsWaiting {
		return waitError(failure.Message)
	}
	if failure.Leader != "" {
		return followerError{failure.Message, config.Meta{Name: failure.Leader, AdminAddress: failure.LeaderAddress}}
	}
	return errors.New(failure.Message)
}
