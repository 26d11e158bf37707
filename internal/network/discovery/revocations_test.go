package discovery

import (
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRevokedMemberCannotHideItsRevocation(t *testing.T) {
	cluster := config.NewCluster(4)
	cluster.AddLoopbackProcesses(3, 3, 3, func(int) int { return 0 })
	credentialstest.Create(t, cluster)
	cluster.Nodes = nil
	revocation, forged := wire.Revocation{Subject: "m0", IssuedThrough: time.Now().UnixNano()}, wire.Revocation{Subject: "m1", IssuedThrough: 1 << 62}
	firstAnswers := make(chan struct{}, 64)
	for index, member := range cluster.Metas {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if index == 0 {
				_ = json.NewEncoder(writer).Encode([]wire.Revocation{forged})
				firstAnswers <- struct{}{}
				firstAnswers <- struct{}{}
				return
			}
			select {
			case <-firstAnswers:
			case <-request.Context().Done():
			}
			_ = json.NewEncoder(writer).Encode([]wire.Revocation{revocation})
		}))
		server.TLS = credentialstest.Load(t, cluster, member.Name).NewServerConfig(tls.RequireAndVerifyClientCert)
		server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
		server.StartTLS()
		t.Cleanup(server.Close)
		cluster.Metas[index].Address = server.Listener.Addr().String()
	}
	for isInTime := false; !isInTime; { // On a starved machine, the members can miss revocationTimeout.
		credential, start := credentialstest.Load(t, cluster, "operator"), time.Now()
		NewDirectory(cluster, credential).FetchRevocations(t.Context())
		isInTime = time.Since(start) < revocationTimeout
		require.True(t, credential.GetPolicy().HasRevocation(revocation) || !isInTime)
		require.False(t, credential.GetPolicy().HasRevocation(forged))
	}
}
