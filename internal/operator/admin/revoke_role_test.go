package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func TestForbiddenRevocationNamesRequiredRole(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error":"requires the role operator"}`, http.StatusForbidden)
	}))
	defer server.Close()
	client := &Client{cluster: &config.Cluster{}, RequestTimeout: time.Minute}
	_, err := client.askProcess(t.Context(), &http.Transport{}, server.Listener.Addr().String(), PathRevoke, api.Request{}, time.Minute)
	require.ErrorContains(t, err, "requires the role operator")
}
