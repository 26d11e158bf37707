package process

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// The command of a release before transactions takes each for the assignment of an empty string, and states no version.
func TestQuarantineRefusesACommandOfAnEarlierVersion(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	for _, path := range []string{api.PathQuarantineExport, api.PathQuarantinePurge} {
		for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
			body := strings.NewReader(`{"task_id": 1, "node": "n0", "name": "absent", "partition_count": 1}`)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+s.Config.Metas[0].AdminAddress+path, body)
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			answer, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
				require.Contains(t, string(answer), "which this command does not support", path)
				require.Equal(t, http.StatusConflict, response.StatusCode, path)
				break
			}
		}
	}
}
