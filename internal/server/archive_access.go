package server

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/archiver"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore"
)

const minArchiveBufferSize = 32 << 20

// newArchiveAccess returns a node's access to real stores. ctx ends their requests.
func newArchiveAccess(ctx context.Context, descriptorCount int) node.ArchiveAccess {
	return node.ArchiveAccess{
		OpenStore: func(url model.ArchiveURL) archive.Store { return objectstore.OpenWithLimit(ctx, url, descriptorCount) },
		Options:   archiver.Options{Concurrency: objectstore.Concurrency, MinBufferSize: minArchiveBufferSize, Sleep: time.Sleep},
	}
}
