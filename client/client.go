// Package client is the Go client of Salvor. It sends each request directly to the node that serves the
// key's partition, batches concurrent requests, and hides a failover by retrying. The partition applies a
// write once, however often it is retried.
//
// When a context ends or the client is closed, a write that has been sent is not attempted again. It returns
// with its outcome, or once it can no longer get a decree: by the context's deadline, and normally within a second. With
// megabytes in flight, or after a write has reached its node late, that can take up to 8 s.
package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

// Size limits, in bytes.
const (
	MaxKeySize   = model.MaxKeySize
	MaxValueSize = model.MaxValueSize
)

// Every error of a request matches one of these with errors.Is, and its text begins with the RESP prefix.
// A write was not applied, unless its error is ErrUnknown.
var (
	// ErrUnavailable means that the partition has no proven replica.
	ErrUnavailable = router.ErrUnavailable
	// ErrReadOnly means that the partition has one usable replica and refuses writes, or has full disks and refuses new values.
	ErrReadOnly = router.ErrReadOnly
	// ErrTryAgain means that the request met overload, or ended before a node could serve it.
	ErrTryAgain = router.ErrTryAgain
	// ErrDamaged means that no copy can supply a block that the request needs.
	ErrDamaged = router.ErrDamaged
	// ErrUnknown means that the write may have been applied. It may become visible later, but it never
	// overwrites a write that starts after this error.
	ErrUnknown = router.ErrUnknown
	// ErrInvalid means that the request is malformed or exceeds a size limit.
	ErrInvalid = router.ErrInvalid
	// ErrForbidden means that the credential is read-only, or is limited to other key prefixes.
	ErrForbidden = router.ErrForbidden
	// ErrWrongType means that the key holds another type than the operation needs.
	ErrWrongType = router.ErrWrongType
	// ErrCrossPartition means that the keys of a transaction are in several partitions.
	ErrCrossPartition = router.ErrCrossPartition
)

// ErrClosed accompanies ErrTryAgain or ErrUnknown when Close ended or preceded the request.
var ErrClosed = router.ErrClosed

// Client is safe for concurrent use. One Client per process is enough.
type Client struct {
	router    *router.Router
	clusterID string
	logger    *slog.Logger
}

// Open reads clusterFile, and waits for routes from the metadata service, for at most the request timeout.
// ctx applies to Open only.
func Open(ctx context.Context, clusterFile string, options ...Option) (*Client, error) {
	settings, err := applyOptions(options)
	if err != nil {
		return nil, err
	}
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	credential, err := credentials.Load(cluster, settings.credentialFile, credentials.RoleClient)
	if err != nil {
		return nil, err
	}
	endpoint := &transport.Endpoint{ClusterID: cluster.ID, Credential: credential, Logger: settings.logger}
	client := &Client{router: router.New(cluster, endpoint, settings.limits), clusterID: cluster.ID, logger: cmp.Or(settings.logger, slog.Default())}
	if err := client.router.WaitForRoutes(ctx); err != nil {
		client.router.Close()
		return nil, fmt.Errorf("%w (cluster file %s)", err, clusterFile)
	}
	return client, nil
}

// Close ends all pending requests, and closes all connections. It waits for the writes that have been sent, as the package
// comment describes, and for the callback of every request, unless one blocks for 5 s. It always returns nil.
func (c *Client) Close() error {
	c.router.Close()
	return nil
}

// PartitionCount returns the number of partitions of the cluster.
func (c *Client) PartitionCount() int {
	keyMap, _ := c.router.GetKeyMap()
	return keyMap.PartitionCount
}

// KeyHash returns the name of the function by which the cluster maps keys to partitions: "slot" or "crc32".
func (c *Client) KeyHash() string {
	keyMap, _ := c.router.GetKeyMap()
	return keyMap.Hash.String()
}

// PartitionForKey returns the partition that holds key.
func (c *Client) PartitionForKey(key []byte) int {
	return int(c.router.FindPartition(key))
}

// Get returns the value of key, and whether key exists.
func (c *Client) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	result := c.Execute(ctx, Request{Operation: OperationGet, Key: key})
	return result.Value, result.Found, result.Err
}

// Exists reports whether key exists.
func (c *Client) Exists(ctx context.Context, key []byte) (bool, error) {
	result := c.Execute(ctx, Request{Operation: OperationExists, Key: key})
	return result.Found, result.Err
}

// Put sets key to value, and returns once at least two replicas hold the write durably.
func (c *Client) Put(ctx context.Context, key, value []byte) (Receipt, error) {
	result := c.Execute(ctx, Request{Operation: OperationSet, Key: key, Value: value})
	return result.Receipt, result.Err
}

// Delete removes key, and reports whether it existed.
func (c *Client) Delete(ctx context.Context, key []byte) (existed bool, receipt Receipt, err error) {
	result := c.Execute(ctx, Request{Operation: OperationDelete, Key: key})
	return result.Found, result.Receipt, result.Err
}
