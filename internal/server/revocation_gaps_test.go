package server

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestProcessThatHasMetNoPeerTakesARevocation(t *testing.T) {
	m := &monitor{
		server: definitionServer{definition: &model.Definition{}}, loop: &eventLoop{flush: func() {}},
		credential: credentialstest.Load(t, credentialstest.NewCluster(t), "n0"),
	}
	m.replayed.Store(true)
	knownbug.ExpectSymptom(t, 2501, m.checkRevocation(wire.Revocation{Subject: "operator"}) == nil,
		"a process accepts a revocation before it can know whether its author is revoked")
}

func TestCommandAfterTheRevocationOfAServer(t *testing.T) {
	c := startTestCluster(t, true)
	revocation, err := credentials.NewRevocation(c.Cluster, "n2", false)
	require.NoError(t, err)
	require.Empty(t, c.openAdminClient("operator").Revoke(t.Context(), revocation)[0].Error)
	config := credentialstest.Load(t, c.Cluster, "n2").NewClientConfig(credentials.Identity{})
	chains, err := config.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs})
	require.NoError(t, err)
	knownbug.ExpectSymptom(t, 2502, credentialstest.Load(t, c.Cluster, "operator").GetPolicy().CheckPeer(chains) == nil,
		"a command trusts the revoked certificate")
}
