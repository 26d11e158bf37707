package wire

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple PeerProbe PeerDelay HealthReport HealthCheck AbsenceStamp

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

// LargePacketSize is the padding of a probe that fills a jumbo frame.
const LargePacketSize = 10 << 10

// ReadReferenceSize is the padding of a probe whose receiver also reads from one of its tables.
const ReadReferenceSize = 2

// PeerProbe measures the live connections between two nodes. It queues behind their replication messages.
type PeerProbe struct {
	// Run and SentAt identify the prober's run and a reading of its clock. The receiver returns them with IsEcho set.
	Run    model.RunID
	SentAt time.Duration
	IsEcho bool
	// Padding makes the round trip depend on the bandwidth and the MTU. It is returned too. Unless it is empty or has
	// LargePacketSize bytes, an idle receiver times its disk.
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
	// DiskDelay is how long a log record has waited to become durable, or 0 if the log was idle. A stalled read of a table raises it.
	DiskDelay  time.Duration
	RoundTrips []PeerDelay
	// Silences has the time since the last echo of each peer that owes one.
	Silences []PeerDelay
	// Heard lists the peers that have sent a probe or an echo.
	Heard []model.NodeID
	// LoggedBytes counts the payloads that the node has appended to its log.
	LoggedBytes int64
	// Absences and AbsencesAt are those of the newest HealthCheck. A new leader adopts the newest that any node reports.
	Absences   []PeerDelay
	AbsencesAt AbsenceStamp
	// Unforwarded lists the peers for which a forwarded request of a client is overdue.
	Unforwarded []model.NodeID
}

// HealthCheck is the leader's verdict on a node, and its request for further observations.
type HealthCheck struct {
	// Impairment makes the node test its disk and its bandwidth, which no role exercises.
	Impairment Impairment
	// Peers lists nodes to probe besides those that share a partition with the node.
	Peers []model.NodeID
	// Absences has how long each node has been down, impaired or without disk space.
	Absences []PeerDelay
	// AbsencesAt is zero unless Absences is complete, which it may be while empty.
	AbsencesAt AbsenceStamp
}

// AbsenceStamp orders the lists of absences of all leaders.
type AbsenceStamp struct {
	// Term is that of a model.Revision, and Time the monotonic clock of its leader.
	Term uint64
	Time time.Duration
}

// IsAfter reports whether s is newer than other.
func (s AbsenceStamp) IsAfter(other AbsenceStamp) bool {
	return s.Term > other.Term || s.Term == other.Term && s.Time > other.Time
}
