package server

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
)

func TestRequestOnAnOpenConnectionNeedsAnUnexpiredCertificate(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	process := &Process{Cluster: cluster, Name: "m0", Credential: credentialstest.Load(t, cluster, "m0")}
	// A process may have renewed its certificate since the handshake.
	for name, expectedStatus := range map[string]int{"operator": http.StatusUnauthorized, "reader": http.StatusUnauthorized, "n0": http.StatusOK} {
		config := credentialstest.Load(t, cluster, name).NewClientConfig(credentials.Identity{})
		leaf := config.Certificates[0].Leaf
		chains, err := leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		require.NoError(t, err)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.PathMemberList, nil)
		request.TLS = &tls.ConnectionState{VerifiedChains: chains, PeerCertificates: chains[0]}
		status, err := process.checkAccess(request)
		require.Equal(t, http.StatusOK, status, "%s: %v", name, err)

		leaf.NotAfter = time.Unix(1, 0)
		status, err = process.checkAccess(request)
		require.Equal(t, expectedStatus, status, "%s: %v", name, err)
	}
}
