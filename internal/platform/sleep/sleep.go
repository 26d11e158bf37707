// Package sleep provides a delay that a context can end.
package sleep

import (
	"context"
	"time"
)

// ForDuration returns nil after duration, or the cause of ctx if that ends first.
func ForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
