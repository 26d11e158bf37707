package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestMetaRebuildTellsWhetherTheServiceWasHalted(t *testing.T) {
	sockettest.Run(t, testMetaRebuildTellsWhetherTheServiceWasHalted)
}

func testMetaRebuildTellsWhetherTheServiceWasHalted(t *testing.T) {
	for isHalted, status := range map[bool]api.Status{false: {}, true: {Conditions: []api.Condition{{Kind: api.ConditionMetadataLost}}}} {
		requests := make(chan api.Request, 1)
		client := newTestClient(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
			if httpRequest.URL.Path != api.PathRebuildMeta {
				WriteJSON(writer, http.StatusOK, status)
				return
			}
			var request api.Request
			_ = json.NewDecoder(httpRequest.Body).Decode(&request)
			requests <- request
			WriteJSON(writer, http.StatusOK, api.MetaRebuild{})
		})
		_, err := client.RebuildMeta(t.Context(), api.MetaRebuildRequest{})
		require.NoError(t, err)
		require.Equal(t, isHalted, (<-requests).WasHalted)
	}
}
