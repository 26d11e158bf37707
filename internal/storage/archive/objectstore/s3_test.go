package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

func startMockServer(t *testing.T, getReply func(*http.Request) (status int, body string)) model.ArchiveURL {
	return startMockHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		status, body := getReply(request)
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	})
}

func startMockHandler(t *testing.T, handler http.HandlerFunc) model.ArchiveURL {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
	return model.ArchiveURL("s3://bucket?region=local&endpoint=" + server.URL)
}

func TestFailedReadOfAListedObjectIsNoDamage(t *testing.T) {
	replies := map[string]struct {
		status int
		body   string
	}{
		"plain 404":     {http.StatusNotFound, "404 page not found"},
		"NoSuchKey":     {http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>"},
		"InvalidRange":  {http.StatusRequestedRangeNotSatisfiable, "<Error><Code>InvalidRange</Code></Error>"},
		"ignored range": {http.StatusOK, "content"},
		"short range":   {http.StatusPartialContent, "te"},
	}
	for name, reply := range replies {
		t.Run(name, func(t *testing.T) {
			url := startMockServer(t, func(request *http.Request) (int, string) {
				if request.URL.Query().Has("list-type") {
					return http.StatusOK, "<ListBucketResult><Contents><Key>a/x</Key><Size>7</Size></Contents></ListBucketResult>"
				}
				return reply.status, reply.body
			})
			err := OpenWithLimit(t.Context(), url, 1).ReadAt("a/x", make([]byte, 4), 3)
			require.Error(t, err)
			require.False(t, archive.IsDamage(err), err)
		})
	}
}

func TestPageOfAProxyIsNoListingAndNoUpload(t *testing.T) {
	url := startMockServer(t, func(*http.Request) (int, string) { return http.StatusOK, "<html><body>Sign in</body></html>" })
	store := OpenWithLimit(t.Context(), url, 1)
	require.ErrorContains(t, requireNoEvidence(t, store), "expected status 206")
	require.ErrorContains(t, putText(store, "a/x", "content"), "no ETag")
}

func TestCommandRetriesAfterSlowDown(t *testing.T) {
	var requestCount atomic.Int32
	url := startMockServer(t, func(*http.Request) (int, string) {
		if requestCount.Add(1) <= 4 {
			return http.StatusServiceUnavailable, "<Error><Code>SlowDown</Code></Error>"
		}
		return http.StatusPartialContent, "c"
	})
	require.NoError(t, Open(t.Context(), url).ReadAt("a/x", make([]byte, 1), 0))
}

func TestSlowCredentialLookupFailsOneRequestAndServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &credentialCache{lookUp: func() credentials.Value {
			time.Sleep(credentialTimeout * 3 / 2)
			return credentials.Value{AccessKeyID: "key", SignerType: credentials.SignatureV4}
		}}
		_, err := cache.waitForCredentials(t.Context())
		require.ErrorContains(t, err, "credential_process")
		value, err := cache.waitForCredentials(t.Context())
		require.NoError(t, err)
		require.Equal(t, "key", value.AccessKeyID)
	})
}

func TestFailedLookupKeepsCredentialsUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasAnswered atomic.Bool
		cache := &credentialCache{lookUp: func() credentials.Value {
			if hasAnswered.Swap(true) {
				return credentials.Value{SignerType: credentials.SignatureAnonymous}
			}
			return credentials.Value{AccessKeyID: "key", SignerType: credentials.SignatureV4, Expiration: time.Now().Add(time.Hour)}
		}}
		for range 60 {
			value, err := cache.waitForCredentials(t.Context())
			require.NoError(t, err)
			require.Equal(t, "key", value.AccessKeyID)
			time.Sleep(time.Minute)
		}
		_, err := cache.waitForCredentials(t.Context())
		require.ErrorIs(t, err, errNoCredentials)
	})
}
