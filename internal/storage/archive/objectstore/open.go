// Package objectstore implements archive.Store for a directory and for S3.
package objectstore

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// Concurrency is the argument of archive.New for these stores.
	Concurrency = 16
	// MaxRequestCount is the number of concurrent requests that a restore can use.
	MaxRequestCount = 192
	// A node repeats a failed request itself, and reports the error meanwhile. A command ends with it, so its attempts
	// take most of requestTimeout.
	nodeAttemptCount, commandAttemptCount = 2, 15
)

// Open returns the store at url. It performs no I/O, and an invalid url fails each request. ctx ends the running requests.
// Any number of concurrent reads may wait for their turn.
func Open(ctx context.Context, url model.ArchiveURL) archive.Store {
	return newQueuedStore(ctx, openStore(ctx, url, MaxRequestCount, commandAttemptCount))
}

// OpenWithLimit is Open for a node, which uses at most descriptorCount files or connections.
func OpenWithLimit(ctx context.Context, url model.ArchiveURL, descriptorCount int) archive.Store {
	return openStore(ctx, url, descriptorCount, nodeAttemptCount)
}

func openStore(ctx context.Context, url model.ArchiveURL, descriptorCount, attemptCount int) archive.Store {
	location, err := url.Parse()
	if err == nil && location.Bucket == "" {
		return &timedStore{ctx: ctx, store: newLimitedStore(ctx, &directoryStore{root: location.Path}, descriptorCount)}
	}
	return newLimitedStore(ctx, newS3Store(ctx, location, descriptorCount, attemptCount, err), descriptorCount)
}
