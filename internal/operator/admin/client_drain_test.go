package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestDrainAwaitsTheRequestThatOutlastsItsDeadline(t *testing.T) {
	sockettest.Run(t, testDrainAwaitsTheRequestThatOutlastsItsDeadline)
}

func testDrainAwaitsTheRequestThatOutlastsItsDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.DrainState{Done: true})
	})
	state, err := client.Drain(ctx, "n0", func(*api.DrainState) {})
	require.NoError(t, err)
	require.True(t, state.Done)
}
