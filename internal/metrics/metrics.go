// Package metrics defines the Prometheus metrics of nodes and metadata members, and serves them with the
// health and readiness endpoints.
//
// A process keeps plain counters. Everything else is built for each scrape, so it costs no start-up time.
package metrics

// Metric is the definition of one metric family.
type Metric struct {
	// Name ends with _total for a counter. Every other metric is a gauge.
	Name   string
	Help   string
	Labels []string
}

// All lists every metric besides those of the Prometheus client's process collector.
var All []*Metric

func define(name, help string, labels ...string) *Metric {
	metric := &Metric{"salvor_" + name, help, labels}
	All = append(All, metric)
	return metric
}

// Metrics of every process.
var (
	ProcessState      = define("process_state", "1 for the current state of the process.", "state")
	CertificateExpiry = define("certificate_expiry_timestamp_seconds", "When the certificate of the process expires.")
)

// Metrics of a node.
var (
	Lease           = define("node_lease", "1 while the node holds a lease.")
	DiskUnusable    = define("node_disk_unusable", "1 while the disk is full or stalled.")
	Replicas        = define("node_replicas", "Replicas that the node holds.")
	Requests        = define("node_requests_total", "Requests answered, by status.", "status")
	LogSyncs        = define("node_log_syncs_total", "Group commits of the log.")
	LogSyncTime     = define("node_log_sync_seconds_total", "Time spent in group commits.")
	NodeBytesCopied = define("node_copied_bytes_total", "Bytes received to assemble, catch up or repair replicas.")
	TableBytes      = define("node_table_bytes", "Size of the node's tables.")
	NodeAlarms      = define("node_alarms", "Alarms that this run of the node has raised.")
)

// Metrics of a metadata member. All but the first two come from the leader only.
var (
	Leader               = define("meta_leader", "1 while the member leads.")
	AppliedIndex         = define("meta_applied_index", "Index of the last Raft entry that the member has applied.")
	Partitions           = define("partitions", "Partitions, by state.", "state")
	LostBlockPartitions  = define("partitions_with_lost_blocks", "Partitions that need a block that no reachable copy supplies.")
	RecoveringPartitions = define("partitions_recovering", "Partitions that lack a primary and can progress with the live nodes.")
	RecoveredPartitions  = define("partitions_recovered", "Partitions that this leader has reopened after a seal.")
	Nodes                = define("nodes", "Storage nodes, by state.", "state")
	BytesRemaining       = define("rebuild_remaining_bytes", "Table bytes that running transfers have yet to fetch.")
	BytesCopied          = define("rebuild_copied_bytes_total", "Bytes copied by all runs that this leader has heard from.")
	WriteLatency         = define("write_latency_p99_seconds", "Highest recent write p99 that a primary has measured.")
	Alarms               = define("alarms", "Alarms that 'salvor status' lists.")
)
