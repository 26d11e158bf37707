package process

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// prometheusConfig is that of docs/operations.md, with shorter intervals.
const prometheusConfig = `
global: {evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - job_name: salvor
    scrape_interval: 1s
    scheme: https
    tls_config: {ca_file: %q, cert_file: %[3]q, key_file: %[3]q}
    static_configs: [{targets: [%s]}]
`

// startPrometheus runs program, which scrapes every process, until the test ends. It returns the URL of its API.
func (c *cluster) startPrometheus(program string) string {
	targets := []string{strconv.Quote(c.Config.Metas[0].Address)}
	for _, node := range c.Config.Nodes {
		targets = append(targets, strconv.Quote(node.Address))
	}
	rules, err := filepath.Abs("../../deploy/alerts.yml")
	require.NoError(c.t, err)
	directory, address, reader := c.t.TempDir(), porttest.ReserveAddress(c.t), credentials.GetFile(c.Config, "reader")
	configuration := fmt.Appendf(nil, prometheusConfig, rules, filepath.Join(filepath.Dir(reader), "ca.crt"), reader, strings.Join(targets, ", "))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), configuration, 0o600))
	server := exec.CommandContext(c.t.Context(), program, "--config.file=prometheus.yml", "--log.level=warn", "--web.listen-address="+address)
	server.Dir, server.Stderr = directory, c.t.Output()
	require.NoError(c.t, server.Start())
	c.t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.
	return "http://" + address + "/api/v1/"
}

type series struct {
	Metric map[string]string
	// Value is a time, and a number in a string.
	Value [2]any
}

// queryPrometheus fails unless expression has a result whose values are all finite.
func queryPrometheus(t require.TestingT, apiURL, expression string) []series {
	response, err := http.Get(apiURL + "query?query=" + url.QueryEscape(expression))
	require.NoError(t, err)
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []series }
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
	require.NotEmpty(t, reply.Data.Result, "%s: %s", expression, reply.Error)
	for _, result := range reply.Data.Result {
		value, err := strconv.ParseFloat(fmt.Sprint(result.Value[1]), 64)
		require.True(t, err == nil && !math.IsNaN(value) && !math.IsInf(value, 0), "%s: %v", expression, result)
	}
	return reply.Data.Result
}

func TestEveryDashboardQueryHasDataInPrometheus(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed")
	}
	require.NoError(t, err)
	t.Parallel()
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Type, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	encoded, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	require.NotEmpty(t, dashboard.Panels)

	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 16, Foreground: true, TLS: true})
	require.NoError(t, c.Up(c.newContext()))
	apiURL := c.startPrometheus(program)
	store, err := client.Open(t.Context(), c.GetClusterFile())
	require.NoError(t, err)
	defer store.Close()
	var loading sync.WaitGroup
	defer loading.Wait()
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	loading.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			key := []byte(strconv.Itoa(index % 100))
			_, _ = store.Put(ctx, key, key)
			_, _, _ = store.Get(ctx, key)
			time.Sleep(5 * time.Millisecond) // Limits the rate.
		}
	})

	variables := strings.NewReplacer("$job", "salvor", "$__rate_interval", "1m")
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		// Grafana evaluates label_values itself, from the series of the metric.
		job := regexp.MustCompile(`^label_values\((\w+), (\w+)\)$`).FindStringSubmatch(dashboard.Templating.List[1].Query)
		require.Equal(collected, "salvor", queryPrometheus(collected, apiURL, job[1])[0].Metric[job[2]])
		for _, panel := range dashboard.Panels {
			require.NotEmpty(collected, panel.Targets)
			for _, target := range panel.Targets {
				results := queryPrometheus(collected, apiURL, variables.Replace(target.Expr))
				for _, label := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(target.LegendFormat, -1) {
					require.Contains(collected, results[0].Metric, label[1], target.Expr)
				}
			}
		}
		require.Len(collected, queryPrometheus(collected, apiURL, "sum by (operation) (salvor_node_request_duration_seconds_sum) > 0"), 2)
	}, testTimeout, 200*time.Millisecond)
}
