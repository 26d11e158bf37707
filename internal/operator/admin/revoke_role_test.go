package admin

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestForbiddenRevocationNamesRequiredRole(t *testing.T) {
	sockettest.Run(t, testForbiddenRevocationNamesRequiredRole)
}

func testForbiddenRevocationNamesRequiredRole(t *testing.T) {
	address := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error":"requires the role operator"}`, http.StatusForbidden)
	})
	client := &Client{cluster: &config.Cluster{}, RequestTimeout: time.Minute}
	_, err := client.askProcess(t.Context(), &http.Transport{DialContext: sockettest.DialContext}, address, PathRevoke, api.Request{}, time.Minute)
	require.ErrorContains(t, err, "requires the role operator")
}
