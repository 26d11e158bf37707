package server

import (
	"net"
	"net/http"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/node/traffic"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// newTopHandler refuses requests until replayed is set, because they would wait for the loop and fill the limit of HTTP requests.
func (s *nodeServer) newTopHandler(replayed *atomic.Bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if replayed.Load() {
			s.serveTop(writer, request)
		} else {
			admin.WriteJSON(writer, http.StatusServiceUnavailable, api.Error{Message: "the node is replaying its log"})
		}
	}
}

// serveTop serves api.PathTop. It sends the header first, so a caller can tell a counting node from a silent one.
func (s *nodeServer) serveTop(writer http.ResponseWriter, httpRequest *http.Request) {
	request, err := decodeAdminRequest(writer, httpRequest)
	if err == nil {
		err = request.Top.Validate()
	}
	if err != nil {
		admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: "malformed request: " + err.Error()})
		return
	}
	mayReadKeys := httpRequest.TLS == nil || credentials.GetPeerIdentity(httpRequest.TLS).Role == credentials.RoleOperator
	var window *traffic.Window
	err = net.ErrClosed
	s.run(func() { window, err = s.traffic.OpenWindow(s.Now(), mayReadKeys) })
	if err != nil {
		admin.WriteJSON(writer, http.StatusServiceUnavailable, api.Error{Message: err.Error()})
		return
	}
	_ = http.NewResponseController(writer).Flush() // A failure means that the caller has gone.
	_ = sleep.ForDuration(httpRequest.Context(), request.Top.Duration)
	isClosed := false
	s.run(func() {
		s.traffic.CloseWindow(window)
		isClosed = true
	})
	if !isClosed {
		panic(http.ErrAbortHandler) // The node has stopped. The caller sees an incomplete body.
	}
	top := window.ComputeRates(s.Now())
	top.Rank(len(top.Partitions), request.Top.Limit) // The caller needs every partition for the totals.
	_ = admin.EncodeJSON(writer, top)
}
