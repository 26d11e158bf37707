package objectstore

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadIsRepeatedAfterItsReplyBreaksOff(t *testing.T) {
	var requestCount atomic.Int32
	url := startMockHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Length", "7")
		writer.WriteHeader(http.StatusPartialContent)
		if fmt.Fprint(writer, "con"); requestCount.Add(1) > 2 {
			fmt.Fprint(writer, "tent")
		}
	})
	buffer := make([]byte, 7)
	require.NoError(t, Open(t.Context(), url).ReadAt("a/x", buffer, 0))
	require.Equal(t, "content", string(buffer))
}

func TestPageOfAProxyIsNoDeletion(t *testing.T) {
	url := startMockServer(t, func(*http.Request) (int, string) { return http.StatusOK, "<html><body>Sign in</body></html>" })
	require.ErrorContains(t, OpenWithLimit(t.Context(), url, 1).Delete([]string{"a/x"}), "DeleteResult")
}
