package wire

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple PeerProbe PeerDelay HealthReport HealthCheck

// Impairment is why a node that sends heartbeats should hold no role.
type Impairment uint8

// Impairments.
const (
	ImpairmentNone Impairment = iota
	ImpairmentUnreachable
	ImpairmentSlowDisk
	ImpairmentSlowLink
	ImpairmentPauses
)

// PeerProbe measures the live connections between two nodes. It queues behind their replication messages.
type PeerProbe struct {
	// Run and SentAt identify the prober's run and a reading of its clock. The receiver returns them with IsEcho set.
	Run    model.RunID
	SentAt time.Duration
	IsEcho bool
	// Padding makes the round trip depend on the bandwidth. It is returned too.
	Padding []byte
}

// PeerDelay is a time for which a node has waited for the peer Node.
type PeerDelay struct {
	Node  model.NodeID
	Delay time.Duration
}

// HealthReport holds what a node has observed since its previous report.
type HealthReport struct {
	// Impairment is that of the newest HealthCheck. A new leader adopts it.
	Impairment Impairment
	// DiskDelay is how long a log record has waited to become durable, or 0 if the log was idle.
	DiskDelay  time.Duration
	RoundTrips []PeerDelay
	// Silences has the time since the last echo of each peer that owes one.
	Silences []PeerDelay
	// Heard lists the peers that have sent a probe or an echo.
	Heard []model.NodeID
	// LoggedBytes counts the payloads that the node has appended to its log.
	LoggedBytes int64
	// Absences is that of the newest HealthCheck. A new leader adopts it.
	Absences []PeerDelay
}

// HealthCheck is the leader's verdict on a node, and its request for further observations.
type HealthCheck struct {
	// Impairment makes the node test its disk and its bandwidth, which no role exercises.
	Impairment Impairment
	// Peers lists nodes to probe besides those that share a partition with the node.
	Peers []model.NodeID
	// Absences has how long each node has been down, impaired or without disk space. It needs model.AbsenceVersion.
	Absences []PeerDelay
}
