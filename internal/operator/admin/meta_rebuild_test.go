package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetaRebuildTellsWhetherTheServiceWasHalted(t *testing.T) {
	for isHalted, status := range map[bool]Status{false: {}, true: {Conditions: []Condition{{Kind: ConditionMetadataLost}}}} {
		requests := make(chan Request, 1)
		client := newTestClient(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
			if httpRequest.URL.Path != PathRebuildMeta {
				WriteJSON(writer, http.StatusOK, status)
				return
			}
			var request Request
			_ = json.NewDecoder(httpRequest.Body).Decode(&request)
			requests <- request
			WriteJSON(writer, http.StatusOK, MetaRebuild{})
		})
		_, err := client.RebuildMeta(t.Context(), nil, false)
		require.NoError(t, err)
		require.Equal(t, isHalted, (<-requests).WasHalted)
	}
}
