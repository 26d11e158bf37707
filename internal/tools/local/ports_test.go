package local

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

func TestEditedClusterFileReleasesNoPort(t *testing.T) {
	cluster, err := Create(t.TempDir(), Options{Nodes: 4})
	require.NoError(t, err)
	removedNode := cluster.Config.Nodes[3]
	requireReserved := func() {
		t.Helper()
		registry, err := openPortRegistry()
		require.NoError(t, err)
		defer registry.Close()
		reserved, err := registry.collectReservedAddresses()
		require.NoError(t, err)
		require.True(t, reserved[removedNode.Address] && reserved[removedNode.ClientAddress])
	}
	cluster.Config.Nodes = cluster.Config.Nodes[:3]
	require.NoError(t, cluster.Config.Save(cluster.GetClusterFile()))
	requireReserved()
	require.NoError(t, os.WriteFile(cluster.GetClusterFile(), []byte("invalid"), 0o644))
	requireReserved()
}

// A forked child holds a copy of the probe's descriptor until its exec.
func TestOpenProbeLeavesItsPortToListener(t *testing.T) {
	address := porttest.ReserveAddress(t)
	port := int(netip.MustParseAddrPort(address).Port())
	probe, err := bindProbe(port)
	require.NoError(t, err)
	defer probe.Close()
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, unix.ECONNREFUSED)
	porttest.OpenListenerAt(t, address)
	_, err = bindProbe(port)
	require.ErrorIs(t, err, unix.EADDRINUSE)
}
