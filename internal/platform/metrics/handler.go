package metrics

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Endpoints. Each takes a GET.
const (
	// PathHealth answers 200 with the State for as long as the process runs.
	PathHealth = "/healthz"
	// PathReadiness answers with the State too, and with 503 unless that is StateReady.
	PathReadiness = "/readyz"
	PathMetrics   = "/metrics"
)

// QueryVerbose adds the conditions of the process to the answer of PathReadiness.
const QueryVerbose = "verbose"

// State tells whether a process serves.
type State string

// States.
const (
	// StateReplaying is a process that is reading its log.
	StateReplaying State = "replaying"
	// StateWaiting is a node that the metadata leader has not renewed, or a member that knows no leader or has not caught up.
	StateWaiting  State = "waiting"
	StateReady    State = "ready"
	StateStopping State = "stopping"
)

// Snapshot holds the samples of one scrape.
type Snapshot struct{ samples []prometheus.Metric }

// Add adds a sample, with one value for each label of metric.
func (s *Snapshot) Add(metric *Metric, value float64, labelValues ...string) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(metric.Name, "_total") {
		valueType = prometheus.CounterValue
	}
	description := prometheus.NewDesc(metric.Name, metric.Help, metric.Labels, nil)
	s.samples = append(s.samples, prometheus.MustNewConstMetric(description, valueType, value, labelValues...))
}

// Histogram is a distribution of observations.
type Histogram interface {
	// ComputeCumulative returns their count, their sum, and the count up to each bound.
	ComputeCumulative() (count uint64, sum float64, buckets map[float64]uint64)
}

// AddHistogram is Add for a histogram.
func (s *Snapshot) AddHistogram(metric *Metric, histogram Histogram, labelValues ...string) {
	count, sum, buckets := histogram.ComputeCumulative()
	description := prometheus.NewDesc(metric.Name, metric.Help, metric.Labels, nil)
	s.samples = append(s.samples, prometheus.MustNewConstHistogram(description, count, sum, buckets, labelValues...))
}

// AddFlag adds a sample of 1 or 0.
func (s *Snapshot) AddFlag(metric *Metric, isSet bool, labelValues ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.Add(metric, value, labelValues...)
}

// Source is a process. Its methods answer while the log is replayed.
type Source interface {
	GetState() State
	CollectMetrics(snapshot *Snapshot)
	// DescribeConditions returns one line for each thing that the process knows to be wrong with itself.
	DescribeConditions() []string
}

// NewHandler serves the endpoints of source.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+PathHealth, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, source.GetState()) })
	mux.HandleFunc("GET "+PathReadiness, func(writer http.ResponseWriter, request *http.Request) {
		state := source.GetState()
		if state != StateReady {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(writer, state)
		if request.URL.Query().Has(QueryVerbose) {
			for _, line := range source.DescribeConditions() {
				fmt.Fprintln(writer, line)
			}
		}
	})
	mux.HandleFunc("GET "+PathMetrics, func(writer http.ResponseWriter, request *http.Request) {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector{source}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A compressor would take more memory than the few kilobytes that it saves.
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
	})
	return mux
}

// collector is an unchecked prometheus.Collector, because its metrics depend on the state of the process.
type collector struct{ source Source }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	var snapshot Snapshot
	current := c.source.GetState()
	for _, state := range []State{StateReplaying, StateWaiting, StateReady, StateStopping} {
		snapshot.AddFlag(ProcessState, state == current, string(state))
	}
	c.source.CollectMetrics(&snapshot)
	for _, sample := range snapshot.samples {
		samples <- sample
	}
}
