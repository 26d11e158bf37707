package server

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// reauthenticationInterval leaves several attempts within credentials.RetirementDelay.
	reauthenticationInterval = 2 * time.Second
	reauthenticationTimeout  = 4 * time.Second
	// maxReauthenticationCount bounds the concurrent requests of one process.
	maxReauthenticationCount = 8
)

// maintainConnections moves the connections that the process has dialed to the newest authority, on both of their ends.
func (k *credentialKeeper) maintainConnections(ctx context.Context) {
	for sleep.ForDuration(ctx, reauthenticationInterval) == nil {
		k.reauthenticateConnections(ctx)
	}
}

func (k *credentialKeeper) reauthenticateConnections(ctx context.Context) {
	credential := k.process.Credential
	var group errgroup.Group
	group.SetLimit(maxReauthenticationCount)
	for listener, bindings := range credential.ListOutdatedConnections() {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, reauthenticationTimeout)
			defer cancel()
			config, found := credential.NewClientConfig(listener.Identity), []credentials.Binding{}
			state, err := k.process.directory.CallProcess(ctx, listener.Address, config, api.PathReauthenticate, bindings, &found)
			if err == nil {
				credential.Reauthenticate(found, state.VerifiedChains, config.Certificates[0].Leaf)
			}
			return err
		})
	}
	_ = group.Wait() // The next round repeats what has failed.
}

func (m *monitor) serveReauthentication(writer http.ResponseWriter, request *http.Request) {
	var bindings []credentials.Binding
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxAdminRequestSize)).Decode(&bindings); err != nil {
		admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: "malformed request: expected an array of bindings"})
		return
	}
	admin.WriteJSON(writer, http.StatusOK, m.credential.Reauthenticate(bindings, request.TLS.VerifiedChains, nil))
}
