package admin

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// GetArchive fails if the cluster has no archive.
func (c *Client) GetArchive(ctx context.Context) (*api.Archive, error) {
	return callLeader[api.Archive](ctx, c, api.PathArchive, api.Request{})
}

// SyncArchive polls until the archive holds every earlier write and the current tables, or ctx ends. It is like Checkpoint.
func (c *Client) SyncArchive(ctx context.Context, progress func(*api.TaskState)) (*api.TaskState, error) {
	return runTask(ctx, func(ctx context.Context, taskID uint64) (*api.TaskState, error) {
		return callLeader[api.TaskState](ctx, c, api.PathSyncArchive, api.Request{TaskID: taskID})
	}, progress)
}

// Restore returns once every partition is sealed at its position.
func (c *Client) Restore(ctx context.Context, request *api.RestoreRequest) error {
	_, err := callLeader[struct{}](ctx, c, api.PathRestore, api.Request{Restore: request})
	return err
}
