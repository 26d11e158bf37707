package admin

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// Bootstrap stores the definition in the client's cluster file, and returns once the partitions exist.
func (c *Client) Bootstrap(ctx context.Context) (*api.Bootstrap, error) {
	return c.BootstrapWithOptions(ctx, api.BootstrapOptions{})
}

// BootstrapWithOptions is Bootstrap with other options than the default ones.
func (c *Client) BootstrapWithOptions(ctx context.Context, options api.BootstrapOptions) (*api.Bootstrap, error) {
	return callLeader[api.Bootstrap](ctx, c, api.PathBootstrap, api.Request{Cluster: c.cluster, Bootstrap: options})
}

// GetSettings returns the stored settings.
func (c *Client) GetSettings(ctx context.Context) (*api.Settings, error) {
	return callLeader[api.Settings](ctx, c, api.PathSettings, api.Request{})
}

// SetSettings stores assignments of the form NAME=VALUE, all or none.
func (c *Client) SetSettings(ctx context.Context, assignments []string) (*api.Settings, error) {
	return callLeader[api.Settings](ctx, c, api.PathSetSettings, api.Request{Assignments: assignments})
}

// FinalizeUpgrade raises the cluster version to the highest that every process supports.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*api.Upgrade, error) {
	return callLeader[api.Upgrade](ctx, c, api.PathFinalizeUpgrade, api.Request{})
}

// ConfirmClockJump accepts a jump of the wall clocks, if they are close to present.
func (c *Client) ConfirmClockJump(ctx context.Context, present time.Time) (*api.ClockJump, error) {
	return callLeader[api.ClockJump](ctx, c, api.PathConfirmClock, api.Request{Time: present})
}
