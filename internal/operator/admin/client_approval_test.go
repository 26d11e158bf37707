package admin

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestApprovalIsRepeatedOnlyWhileAnArchiveReadIsOverdue(t *testing.T) {
	sockettest.Run(t, testApprovalIsRepeatedOnlyWhileAnArchiveReadIsOverdue)
}

func testApprovalIsRepeatedOnlyWhileAnArchiveReadIsOverdue(t *testing.T) {
	approve := func(refusal string, timeout time.Duration) (retryCount int, err error) {
		var requestCount atomic.Int64
		client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			var response any = api.Recovery{}
			if requestCount.Add(1) <= 3 {
				writer.WriteHeader(http.StatusConflict)
				response = api.Error{Message: "partition 0: " + refusal}
			}
			_ = json.NewEncoder(writer).Encode(response)
		})
		_, err = client.ApproveAfterArchiveRead(t.Context(), 0, "token", "operator", timeout, func() { retryCount++ })
		return retryCount, err
	}
	retryCount, err := approve(api.ArchiveReadOverdueMessage, time.Hour)
	require.NoError(t, err)
	require.Equal(t, 3, retryCount)
	_, err = approve(api.ArchiveReadOverdueMessage, 0)
	require.ErrorContains(t, err, api.ArchiveReadOverdueMessage)
	_, err = approve("the token does not match", time.Hour)
	require.ErrorContains(t, err, "the token does not match")
}
