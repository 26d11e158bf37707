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
)

// Open returns the store at url. It performs no I/O, and an invalid url fails each request. ctx ends the running requests.
// Any number of concurrent reads may wait for their turn.
func Open(ctx context.Context, url model.ArchiveURL) archive.Store {
	return newQueuedStore(ctx, OpenWithLimit(ctx, url, MaxRequestCount))
}

// OpenWithLimit is Open for a store that uses at most descriptorCount files or connections.
func OpenWithLimit(ctx context.Context, url model.ArchiveURL, descriptorCount int) archive.Store {
	location, err := url.Parse()
	if err == nil && location.Bucket == "" {
		return newLimitedStore(ctx, directoryStore(location.Path), descriptorCount)
	}
	return newLimitedStore(ctx, newS3Store(ctx, location, descriptorCount, err), descriptorCount)
}
