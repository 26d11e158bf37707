package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Like the previous release, the nodes of routertest ignore the type of a scan.
func TestNodeWithoutCollectionsListsNoStringAsOne(t *testing.T) {
	cluster := routertest.Start(t, 1)
	router := New(cluster.Config, &transport.Endpoint{ClusterID: cluster.Config.ID}, testConfig)
	defer router.Close()
	_, err := router.Execute(t.Context(), Request{Operation: wire.OperationSet, Key: []byte("key")})
	require.NoError(t, err)
	router.mutex.Lock()
	router.links[0].connection.hasOnlyStrings = true
	router.mutex.Unlock()
	for valueType, keyCount := range map[model.ValueType]int{model.TypeNone: 1, model.TypeString: 1, model.TypeHash: 0} {
		page, err := router.ScanPage(t.Context(), Cursor{}, ScanOptions{Count: 10, Type: valueType})
		require.NoError(t, err)
		require.Len(t, page.Keys, keyCount, "type %s", valueType)
	}
}
