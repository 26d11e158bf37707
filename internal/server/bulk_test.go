package server

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/bulk"
)

// openBulkCluster leaves the limits of the credential to the nodes.
func (c *testCluster) openBulkCluster(name string) *bulk.Cluster {
	credential, err := credentials.Load(c.Cluster, credentials.GetFile(c.Cluster, name), credentials.RoleClient)
	require.NoError(c.t, err)
	endpoint := &transport.Endpoint{ClusterID: c.ID, Credential: credential, Logger: slog.New(slog.DiscardHandler)}
	store := router.New(c.Cluster, endpoint, router.Config{Timeout: testTimeout, MaxPendingRequests: 100, MaxPendingBytes: 1 << 20})
	c.t.Cleanup(store.Close)
	return &bulk.Cluster{Store: store, KeyMap: c.GetKeyMap(), WorkerCount: 2, Wait: testTimeout, ReportRetry: func(error) {}}
}

func TestLimitedCertificateExportsAndImportsOnlyItsKeys(t *testing.T) {
	sockettest.Run(t, testLimitedCertificateExportsAndImportsOnlyItsKeys)
}

func testLimitedCertificateExportsAndImportsOnlyItsKeys(t *testing.T) {
	c := startSharedCluster(t)
	importKey := func(name, key string) error {
		path := filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"key":%q,"type":"set","value":["member"]}`, key), 0o600))
		_, err := bulk.Import(t.Context(), c.openBulkCluster(name), bulk.ImportOptions{Paths: []string{path}, ReportProgress: func(bulk.ImportResult) {}})
		return err
	}
	require.ErrorIs(t, importKey("viewer", "b:set"), router.ErrForbidden)
	require.ErrorIs(t, importKey("writer", "c:set"), router.ErrForbidden)
	require.NoError(t, importKey("writer", "b:set"))
	result, err := bulk.Export(t.Context(), c.openBulkCluster("viewer"), t.TempDir(), bulk.FormatBinary, func(bulk.ExportResult) {})
	require.NoError(t, err)
	require.EqualValues(t, len(listKeys("b"))+1, result.KeyCount)
}
