package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// Limits of an HTTP listener.
const (
	// maxHTTPRequestCount bounds the running requests, and with them the memory of their replies.
	maxHTTPRequestCount = 64
	maxHTTPHeaderSize   = 16 << 10
	// httpReadTimeout bounds the TLS handshake, and the reading of a request.
	httpReadTimeout = 10 * time.Second
	httpIdleTimeout = 2 * time.Minute
	// httpEvictionDelay replaces both timeouts while the quota is full.
	httpEvictionDelay = 100 * time.Millisecond
)

// connKey is the context key of a request's *transport.QuotaConn.
type connKey struct{}

// serveHTTP serves handler on a port of its own, until stop is called.
func (p *Process) serveHTTP(listener net.Listener, handler http.Handler, exitOnError func(error)) (stop func() error) {
	return p.serveAdmittedHTTP(transport.NewQuota(p.getBudget().HTTPCount).LimitListener(listener), handler, exitOnError)
}

// serveAdmittedHTTP serves handler behind checkAccess, with TLS if the process has a credential. The connections of
// listener have the type *transport.QuotaConn, and are evictable between requests.
func (p *Process) serveAdmittedHTTP(listener net.Listener, handler http.Handler, exitOnError func(error)) (stop func() error) {
	if p.Credential != nil {
		listener = tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return p.Credential.NewServerConfig(tls.VerifyClientCertIfGiven), nil
		}})
	}
	// Running requests leave a part of the quota to new connections, which can then be told of the limit.
	requestLimit := min(maxHTTPRequestCount, p.getBudget().HTTPCount*3/4)
	running := semaphore.NewWeighted(int64(requestLimit))
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			conn := request.Context().Value(connKey{}).(*transport.QuotaConn)
			if status, err := p.checkAccess(request); errors.Is(err, credentials.ErrExpired) {
				_ = conn.Close() // A caller that has renewed its certificate retries after a lost connection, but not after a refusal.
				return
			} else if err != nil {
				writer.Header().Set("Connection", "close") // The caller may have a newer certificate for its next handshake.
				admin.WriteJSON(writer, status, api.Error{Message: err.Error()})
				return
			}
			if !running.TryAcquire(1) {
				message := fmt.Sprintf("%s is at its limit of %d concurrent HTTP requests", p.Name, requestLimit)
				admin.WriteJSON(writer, http.StatusTooManyRequests, api.Error{Message: message})
				return
			}
			defer running.Release(1)
			conn.ForbidEviction()
			defer conn.AllowEviction(httpEvictionDelay)
			if request.TLS != nil {
				defer p.Credential.WatchRequest(request.TLS.VerifiedChains, func() { go conn.Close() })()
			}
			handler.ServeHTTP(writer, request)
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if secured, isTLS := conn.(*tls.Conn); isTLS {
				conn = secured.NetConn()
			}
			conn.(*transport.QuotaConn).AllowEviction(httpEvictionDelay)
			return context.WithValue(ctx, connKey{}, conn)
		},
		MaxHeaderBytes: maxHTTPHeaderSize, ReadTimeout: httpReadTimeout, IdleTimeout: httpIdleTimeout,
		// A command abandons its handshakes with the other members once the leader has answered.
		ErrorLog: slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
	}
	go func() { exitOnError(server.Serve(listener)) }()
	return server.Close
}
