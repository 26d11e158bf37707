package clients

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

const (
	// salvorVariable makes the test binary run as salvor.
	salvorVariable = "SALVOR_TEST_RUN_AS_SALVOR"
	testTimeout    = 60 * time.Second
	// keyCount is high enough that every node owns the slots of several keys.
	keyCount = 100
)

func TestMain(m *testing.M) {
	if os.Getenv(salvorVariable) != "" {
		os.Exit(cli.Main())
	}
	_ = os.Setenv(salvorVariable, "true")
	os.Exit(m.Run())
}

type cluster struct {
	*local.Cluster
	t *testing.T
}

// startCluster starts four nodes with credentials.
func startCluster(t *testing.T, memberCount int) *cluster {
	return startClusterWithTLS(t, memberCount, true)
}

func startClusterWithTLS(t *testing.T, memberCount int, hasTLS bool) *cluster {
	c := createCluster(t, memberCount, hasTLS)
	require.NoError(t, c.startAllProcesses())
	return c
}

func createCluster(t *testing.T, memberCount int, hasTLS bool) *cluster {
	t.Parallel()
	created := localtest.CreateCluster(t, local.Options{
		Nodes: 4, Racks: 4, Metas: memberCount, Partitions: *partitionCount, TLS: hasTLS, Foreground: true,
		Settings: config.Settings{LogSize: 32 << 20, MemoryTableSize: 4 << 20},
	})
	return &cluster{created, t}
}

func (c *cluster) startAllProcesses() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	operator, err := admin.OpenClient(c.Config, "")
	require.NoError(c.t, err)
	return cmp.Or(c.Up(ctx), operator.WaitUntilHealthy(ctx))
}

// runSalvor returns the output of a command that fails as an error.
func (c *cluster) runSalvor(commandLine string) error {
	var output bytes.Buffer
	if cli.Run(c.t.Context(), append(strings.Fields(commandLine), "--cluster", c.GetClusterFile()), &output, &output) != 0 {
		return errors.New(output.String())
	}
	return nil
}

// waitForSuccess repeats attempt until it returns nil.
func (c *cluster) waitForSuccess(attempt func() error) {
	c.t.Helper()
	c.waitForSuccessWithin(testTimeout, attempt)
}

func (c *cluster) waitForSuccessWithin(timeout time.Duration, attempt func() error) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for err := attempt(); err != nil; err = attempt() {
		require.True(c.t, time.Now().Before(deadline), "%v", err)
		time.Sleep(50 * time.Millisecond)
	}
}
