package credentials_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// relayFixture has the processes of a cluster, and the operators ada and operator.
type relayFixture map[string]*credentials.Credential

func newRelayCluster(t *testing.T) *config.Cluster {
	cluster := credentialstest.NewCluster(t)
	require.NoError(t, credentials.Issue(cluster, time.Hour, ada))
	return cluster
}

func loadRelayFixture(t *testing.T, cluster *config.Cluster) relayFixture {
	f := relayFixture{}
	for _, name := range []string{"m0", "n0", "n1", "n2", "ada", "operator", "client"} {
		f[name] = credentialstest.Load(t, cluster, name)
	}
	return f
}

func (f relayFixture) signRevocation(author, subject string) wire.Revocation {
	revocation := f[author].SignRevocation(wire.Revocation{Subject: subject, IssuedThrough: time.Now().UnixNano()})
	revocation.Author = credentials.EncodeAuthor(f[author].NewClientConfig(credentials.Identity{}).Certificates[0].Leaf)
	return revocation
}

func (f relayFixture) revokeAt(author, subject string, processes ...string) wire.Revocation {
	revocation := f.signRevocation(author, subject)
	for _, name := range processes {
		f[name].ApplyOperatorRevocation(revocation)
	}
	return revocation
}

func (f relayFixture) relayRevocations(sender, receiver string) {
	f[receiver].ApplyRelayedRevocations(f[sender].Identity, f[sender].GetPolicy().ListRevocations())
}

func (f relayFixture) hasRevocation(name string, revocation wire.Revocation) bool {
	return f[name].GetPolicy().HasRevocation(revocation)
}

func TestKeyOfOneServerRevokesNothing(t *testing.T) {
	cluster := newRelayCluster(t)
	f, foreign := loadRelayFixture(t, cluster), loadRelayFixture(t, newRelayCluster(t))
	altered := f.signRevocation("ada", "reader")
	altered.Subject = "operator"
	for name, forged := range map[string]wire.Revocation{
		"unsigned": {Subject: "operator", IssuedThrough: 1}, "by a node": f.signRevocation("n2", "operator"), "altered": altered,
		"by another cluster": foreign.signRevocation("ada", "operator"),
	} {
		for receiver, sender := range map[string]string{"m0": "n2", "client": "m0"} {
			for range 2 {
				f[receiver].ApplyRelayedRevocations(f[sender].Identity, []wire.Revocation{forged, forged})
			}
			require.False(t, f.hasRevocation(receiver, forged), "%s at %s", name, receiver)
		}
	}
	signed := f.revokeAt("ada", "reader", "n2")
	f.relayRevocations("n2", "m0")
	require.True(t, f.hasRevocation("m0", signed))
}

func TestUnsignedRevocationSpreadsFromTwoNodesOrOneMember(t *testing.T) {
	f, unsigned := loadRelayFixture(t, newRelayCluster(t)), wire.Revocation{Subject: "ada", IssuedThrough: 7}
	f["n0"].AddRevocations(unsigned)
	f["n1"].AddRevocations(unsigned)
	f.relayRevocations("n0", "m0")
	require.True(t, f["m0"].HasUnprovenRevocations())
	f.relayRevocations("n1", "m0")
	require.False(t, f["m0"].HasUnprovenRevocations())
	f.relayRevocations("m0", "n2")
	require.Equal(t, []wire.Revocation{unsigned}, f["n2"].GetPolicy().ListRevocations())
}

// Whichever processes have missed the revocation of ada, her later one reaches none that knew of it.
func TestRevokedOperatorAffectsNoProcessThatKnewOfIt(t *testing.T) {
	cluster, processes := newRelayCluster(t), []string{"m0", "n0", "n1", "n2"}
	propertytest.Check(t, func(r *rapid.T) {
		f, order := loadRelayFixture(t, cluster), rapid.Permutation(processes).Draw(r, "order")
		informedCount := rapid.IntRange(1, 3).Draw(r, "informedCount")
		informed, uninformed := order[:informedCount], order[informedCount:]
		valid := f.revokeAt("operator", "ada", informed...)
		late := f.revokeAt("ada", rapid.SampledFrom([]string{"operator", "client"}).Draw(r, "subject"), uninformed...)
		for _, node := range rapid.SliceOfN(rapid.SampledFrom(processes[1:]), 0, 8).Draw(r, "connections") {
			f.relayRevocations(node, "m0")
			f.relayRevocations("m0", node)
		}
		for _, name := range informed {
			require.False(r, f.hasRevocation(name, late), name)
			require.True(r, f.hasRevocation(name, valid), name)
		}
	})
}

func TestNodeThatARevokedOperatorHasUsedStillLearnsRevocations(t *testing.T) {
	f := loadRelayFixture(t, newRelayCluster(t))
	first := f.revokeAt("operator", "ada", "m0")
	f.revokeAt("ada", "operator", "n2")
	second := f.revokeAt("operator", "reader", "m0")
	f.relayRevocations("m0", "n2")
	require.True(t, f.hasRevocation("n2", first))
	require.True(t, f.hasRevocation("n2", second))
}

func TestRevocationOutlastsThatOfItsAuthor(t *testing.T) {
	f := loadRelayFixture(t, newRelayCluster(t))
	earlier := f.revokeAt("ada", "reader", "n0", "n1")
	f.revokeAt("operator", "ada", "m0", "n0", "n1", "n2")
	f.relayRevocations("n0", "client")
	require.True(t, f.hasRevocation("client", earlier), "a receiver that knows neither")
	f.relayRevocations("n0", "m0")
	f.relayRevocations("n1", "m0")
	require.True(t, f.hasRevocation("m0", earlier), "a receiver that has missed only the earlier one")
}

func TestProcessWithoutItsRevocationsAcceptsOnlyProcesses(t *testing.T) {
	f := loadRelayFixture(t, newRelayCluster(t))
	f.revokeAt("operator", "ada", "m0")
	f["n0"].NoteLostRevocations()
	require.ErrorIs(t, f["n0"].GetPolicy().CheckPeer(buildChains(t, f["ada"])), credentials.ErrLostRevocations)
	require.NoError(t, f["n0"].GetPolicy().CheckPeer(buildChains(t, f["m0"])))
	f.relayRevocations("m0", "n0")
	require.ErrorContains(t, f["n0"].GetPolicy().CheckPeer(buildChains(t, f["ada"])), "is revoked")
	require.NoError(t, f["n0"].GetPolicy().CheckPeer(buildChains(t, f["operator"])))
}

func TestRevocationLogAppliesToCommandsAndClients(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	running, chains := credentialstest.Load(t, cluster, "client"), buildChains(t, credentialstest.Load(t, cluster, "n2"))
	revocation, err := credentials.NewRevocation(cluster, "n2", false)
	require.NoError(t, err)
	require.True(t, credentials.IsServerRevocation(cluster, revocation))
	require.False(t, credentials.IsServerRevocation(cluster, wire.Revocation{Subject: "reader"}))
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetCredentialsDirectory(), credentials.RevocationLogFile), []byte("cut"), 0o600))
	require.NoError(t, credentials.LogRevocation(cluster, revocation))
	running.ReloadIfDue()
	require.ErrorContains(t, running.GetPolicy().CheckPeer(chains), "is revoked")
	require.ErrorContains(t, credentialstest.Load(t, cluster, "operator").GetPolicy().CheckPeer(chains), "is revoked")
}
