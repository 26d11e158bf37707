package client

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// Defaults of the options.
const (
	DefaultTimeout            = 5 * time.Second
	DefaultMaxPendingRequests = 1 << 18
	DefaultMaxPendingBytes    = 256 << 20
)

// Option changes a default of Open.
type Option func(*settings)

type settings struct {
	limits         router.Config
	logger         *slog.Logger
	credentialFile string
}

// WithTimeout bounds each request with its retries, unless the request has a Timeout of its own.
func WithTimeout(timeout time.Duration) Option {
	return func(s *settings) { s.limits.Timeout = timeout }
}

// WithPendingLimits bounds the requests that have not ended, and the bytes of their keys and values. At
// either limit a new request fails at once with ErrTryAgain. A request whose partition has no responding
// node fails at half of either limit.
func WithPendingLimits(requestCount, byteCount int) Option {
	return func(s *settings) { s.limits.MaxPendingRequests, s.limits.MaxPendingBytes = requestCount, byteCount }
}

// WithLogger sets the logger for warnings about misconfigured peers. The default is slog.Default().
func WithLogger(logger *slog.Logger) Option {
	return func(s *settings) { s.logger = logger }
}

// WithCredential selects the client credential for a cluster with credentials. The default is client.pem in
// the credentials directory that the cluster file names.
func WithCredential(file string) Option {
	return func(s *settings) { s.credentialFile = file }
}

func applyOptions(options []Option) (settings, error) {
	result := settings{limits: router.Config{
		Timeout: DefaultTimeout, MaxPendingRequests: DefaultMaxPendingRequests, MaxPendingBytes: DefaultMaxPendingBytes,
	}}
	for _, option := range options {
		option(&result)
	}
	if limits := result.limits; limits.Timeout <= 0 || limits.MaxPendingRequests <= 0 || limits.MaxPendingBytes <= 0 {
		return settings{}, fmt.Errorf("timeout (%v), pending requests (%d) and pending bytes (%d) must be positive",
			limits.Timeout, limits.MaxPendingRequests, limits.MaxPendingBytes)
	}
	return result, nil
}
