// Package metrics defines the Prometheus metrics of nodes and metadata members, and serves them with the
// health and readiness endpoints.
//
// A process keeps plain counters. Everything else is built for each scrape, so it costs no start-up time.
package metrics

// Metric is the definition of one metric family.
type Metric struct {
	// Name ends with _total for a counter. Every other metric is a gauge or a histogram.
	Name   string
	Help   string
	Labels []string
}

// All lists every metric besides those of the Prometheus client's process collector.
var All []*Metric

func defineMetric(name, help string, labels ...string) *Metric {
	metric := &Metric{"salvor_" + name, help, labels}
	All = append(All, metric)
	return metric
}

// Metrics of every process.
var (
	ProcessState      = defineMetric("process_state", "1 for the current state of the process.", "state")
	CertificateExpiry = defineMetric("certificate_expiry_timestamp_seconds", "When the certificate of the process expires.")
)

// Metrics of a node.
var (
	Lease           = defineMetric("node_lease", "1 while the node holds a lease.")
	DiskUnusable    = defineMetric("node_disk_unusable", "1 while the disk is full or stalled.")
	Replicas        = defineMetric("node_replicas", "Replicas that the node holds.")
	Requests        = defineMetric("node_requests_total", "Requests answered, by status.", "status")
	RequestDuration = defineMetric("node_request_duration_seconds", "Time from the decoding of a successful request to its response.", "operation")
	SlowRequests    = defineMetric("node_slow_requests_total", "Requests that have taken slow_request_threshold or longer.")
	LogSyncs        = defineMetric("node_log_syncs_total", "Group commits of the log.")
	LogSyncTime     = defineMetric("node_log_sync_seconds_total", "Time spent in group commits.")
	BatchPauseTime  = defineMetric("node_batch_pause_seconds_total", "Time for which the event loop has slept to collect batches.")
	NodeBytesCopied = defineMetric("node_copied_bytes_total", "Bytes received to assemble, catch up or repair replicas.")
	RepairedBlocks  = defineMetric("node_repaired_blocks_total", "Bad table blocks that the node has repaired.")
	TableBytes      = defineMetric("node_table_bytes", "Size of the node's tables.")
	ArchiveLag      = defineMetric("node_archive_lag_seconds", "Time since the archive last held every write that the node had committed.")
	ArchiveRequests = defineMetric("node_archive_requests_total", "Requests to the archive's store.")
	ArchiveBytes    = defineMetric("node_archive_uploaded_bytes_total", "Bytes uploaded to the archive.")
	NodeAlarms      = defineMetric("node_alarms", "Alarms that this run of the node has raised.")
)

// Metrics of a metadata member. All but the first two come from the leader only.
var (
	Leader               = defineMetric("meta_leader", "1 while the member leads.")
	AppliedIndex         = defineMetric("meta_applied_index", "Index of the last Raft entry that the member has applied.")
	Partitions           = defineMetric("partitions", "Partitions, by state.", "state")
	LostBlockPartitions  = defineMetric("partitions_with_lost_blocks", "Partitions that need a block that no reachable copy supplies.")
	RecoveringPartitions = defineMetric("partitions_recovering", "Partitions that lack a primary and can progress with the live nodes.")
	RecoveredPartitions  = defineMetric("partitions_recovered", "Partitions that this leader has reopened after a seal.")
	Nodes                = defineMetric("nodes", "Storage nodes, by state.", "state")
	NodeFailures         = defineMetric("node_failures_total", "Nodes that this leader has declared down or impaired.", "verdict")
	BytesRemaining       = defineMetric("rebuild_remaining_bytes", "Table bytes that running transfers have yet to fetch.")
	BytesCopied          = defineMetric("rebuild_copied_bytes_total", "Bytes copied by all runs that this leader has heard from.")
	WriteLatency         = defineMetric("write_latency_p99_seconds", "Highest recent write p99 that a primary has measured.")
	Alarms               = defineMetric("alarms", "Alarms that 'salvor status' lists.")
	AlarmsBySeverity     = defineMetric("alarms_by_severity", "Alarms that 'salvor status' lists, by severity.", "severity")
	Conditions           = defineMetric("conditions", "Conditions that 'salvor status' lists, by kind.", "kind")
)
