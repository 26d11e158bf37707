package server

import (
	"net/http"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// blockedFS blocks a replay, at its first directory listing, until released is closed.
type blockedFS struct {
	vfs.FS
	released chan struct{}
}

func (f blockedFS) List(directory string) ([]string, error) {
	<-f.released
	return f.FS.List(directory)
}

func (c *testCluster) waitForState(address string, expected metrics.State) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		status, text := c.sendHTTP("", http.MethodGet, address, metrics.PathReadiness, "")
		if text == string(expected)+"\n" {
			require.Equal(c.t, expected == metrics.StateReady, status == http.StatusOK)
			break
		}
		require.True(c.t, time.Now().Before(deadline), "the state is %s, expected %s", text, expected)
	}
	status, _ := c.sendHTTP("", http.MethodGet, address, metrics.PathHealth, "")
	require.Equal(c.t, http.StatusOK, status)
}

func TestEndpointsTellReplayingFromWaitingFromReady(t *testing.T) {
	sockettest.Run(t, testEndpointsTellReplayingFromWaitingFromReady)
}

func testEndpointsTellReplayingFromWaitingFromReady(t *testing.T) {
	c, released := newTestCluster(t, false), make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	c.startProcess("n0", func(inner vfs.FS) vfs.FS { return blockedFS{inner, released} })
	address := c.Nodes[0].Address
	c.waitForState(address, metrics.StateReplaying)
	_, text := c.sendHTTP("", http.MethodGet, address, metrics.PathMetrics, "")
	require.Contains(t, text, `salvor_process_state{state="replaying"} 1`)
	release()
	c.waitForState(address, metrics.StateWaiting)
	for _, name := range []string{"m0", "n1", "n2"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()
	c.waitForState(address, metrics.StateReady)
	c.waitForState(c.Metas[0].Address, metrics.StateReady)
}

func TestMetricsNeedAReaderAndMatchTheAlertsAndTheDocumentation(t *testing.T) {
	sockettest.Run(t, testMetricsNeedAReaderAndMatchTheAlertsAndTheDocumentation)
}

func testMetricsNeedAReaderAndMatchTheAlertsAndTheDocumentation(t *testing.T) {
	c := startTestCluster(t, true)
	c.waitForState(c.Nodes[0].Address, metrics.StateReady)
	for name, expected := range map[string]int{"": http.StatusUnauthorized, "client": http.StatusForbidden, "operator": http.StatusOK} {
		status, _ := c.sendHTTP(name, http.MethodGet, c.Nodes[0].Address, metrics.PathMetrics, "")
		require.Equal(t, expected, status)
	}
	store, err := client.Open(t.Context(), c.file)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Put(t.Context(), []byte("key"), []byte("value"))
	require.NoError(t, err)

	var scraped string
	for _, address := range []string{c.Metas[0].Address, c.Nodes[0].Address, c.Nodes[1].Address, c.Nodes[2].Address} {
		status, text := c.sendHTTP("reader", http.MethodGet, address, metrics.PathMetrics, "")
		require.Equal(t, http.StatusOK, status, text)
		scraped += text
	}
	for _, sample := range []string{
		`salvor_partitions{state="healthy"} 4`, `salvor_nodes{state="alive"} 3`,
		"salvor_meta_leader 1", `salvor_node_requests_total{status="ok"} 1`,
	} {
		require.Contains(t, scraped, "\n"+sample+"\n")
	}
	documentation, err := os.ReadFile("../../docs/reference/monitoring.md")
	require.NoError(t, err)
	for _, metric := range metrics.All {
		require.Contains(t, scraped, "# TYPE "+metric.Name+" ")
		require.Regexp(t, "`"+metric.Name+"[`{]", string(documentation))
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`(salvor_\w+)(?:\{(\w+)!?=("\w+")\})?`).FindAllStringSubmatch(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		if name, label, value := selector[1], selector[2], selector[3]; label == "" {
			require.Regexp(t, "\n"+name+"[ {]", scraped)
		} else {
			require.Contains(t, scraped, "\n"+name+"{"+label+"="+value+"} ")
		}
	}
}
