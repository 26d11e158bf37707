// Package s3test runs a real S3 server on loopback.
package s3test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

const bucket = "salvor"

// Server is a MinIO process with one bucket.
type Server struct {
	URL                  model.ArchiveURL
	Endpoint             string
	AccessKey, SecretKey string
	Process              *os.Process
}

// StartServer puts the server's credentials into the environment. Without the program minio it skips the test, except in CI.
func StartServer(t *testing.T) *Server {
	program, err := exec.LookPath("minio")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("minio is not installed")
	}
	require.NoError(t, err)
	address := porttest.ReserveAddress(t)
	s := &Server{Endpoint: "http://" + address, AccessKey: rand.Text(), SecretKey: rand.Text()}
	s.URL = model.ArchiveURL("s3://" + bucket + "/prefix?endpoint=" + s.Endpoint)
	t.Setenv("AWS_ACCESS_KEY_ID", s.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s.SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")

	command := exec.Command(program, "server", "--quiet", "--address", address, t.TempDir())
	command.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + s.AccessKey, "MINIO_ROOT_PASSWORD=" + s.SecretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off",
	}
	require.NoError(t, command.Start())
	s.Process = command.Process
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGKILL))
		_ = command.Wait()
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.NoError(attempt, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	}, time.Minute, 20*time.Millisecond)
	return s
}
