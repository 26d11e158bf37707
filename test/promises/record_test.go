package promises

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

type outcome string

const (
	succeeded outcome = "ok"
	refused   outcome = "refused" // The error prefix states that a write was not applied.
	unknown   outcome = "unknown" // UNKNOWN, a timeout or a broken connection.
)

type receipt struct{ Partition, Ballot, Decree uint64 }

// operation is one key of one command. All times in a record are monotonic offsets from record.Start.
type operation struct {
	Command      string
	Key          string
	Value        string // The unique value written or the value read; empty if the key is absent.
	Node         string
	Pipeline     int64 // Identifies the commands that were sent together on one connection.
	Index        int   // The index of the command in its pipeline.
	Call, Return time.Duration
	Outcome      outcome
	Error        string   `json:",omitempty"`
	Receipt      *receipt `json:",omitempty"`
	Previous     string   `json:",omitempty"` // The value that the write replaces if it takes effect, where that is known.
}

func (o operation) isRead() bool { return o.Command == "GET" || o.Command == "MGET" }

// hasUnknownReply distinguishes the reply UNKNOWN, which bounds the effect of a write, from a missing reply.
func (o operation) hasUnknownReply() bool { return getErrorPrefix(o.Error) == "UNKNOWN" }

type position struct{ Ballot, Decree uint64 }

// keyRange includes both ends. An empty End means no upper bound.
type keyRange struct{ Start, End string }

func (r keyRange) containsKey(key string) bool {
	return r.Start <= key && (r.End == "" || key <= r.End)
}

type decreeRange struct{ First, Last uint64 }

type lossReport struct {
	BestCopy         position      `json:"best_copy"`
	FirstDecree      uint64        `json:"first_decree"`
	LastDecree       uint64        `json:"last_decree"`
	LastDecreeSource string        `json:"last_decree_source"`
	CommittedThrough uint64        `json:"committed_through"`
	FromTime         time.Time     `json:"from_time"`
	ToTime           time.Time     `json:"to_time"`
	Keys             []string      `json:"keys"`
	KeyRanges        []keyRange    `json:"key_ranges"`
	Token            string        `json:"token"`
	DamagedDecrees   []decreeRange `json:"damaged_decrees"`
}

// approval is a loss report that the test approved between Call and Return.
type approval struct {
	Partition    uint64
	Call, Return time.Duration
	Loss         lossReport
	// IsolatedNodes is the old write set, if it runs and reaches no other process until Return.
	IsolatedNodes []string `json:",omitempty"`
}

// coversKey reports whether key is in the range of a lost block.
func (a approval) coversKey(key string) bool {
	return slices.ContainsFunc(a.Loss.KeyRanges, func(keys keyRange) bool { return keys.containsKey(key) })
}

func (a approval) coversWrite(write operation) bool {
	return write.Receipt != nil && write.Call < a.Return &&
		a.Loss.FirstDecree <= write.Receipt.Decree && write.Receipt.Decree <= a.Loss.LastDecree && !a.Loss.isKept(write.Receipt.Ballot, write.Receipt.Decree)
}

// isKept reports whether the write with that receipt is an intact entry of the best copy.
func (l lossReport) isKept(ballot, decree uint64) bool {
	// Only the report after a rebuild of the metadata spans about 2^40 decrees. A lost seal may have reused its uncommitted ones.
	isReused := l.LastDecree > l.BestCopy.Decree+1<<39 && decree > l.CommittedThrough && ballot > l.BestCopy.Ballot
	return !isReused && decree <= l.BestCopy.Decree &&
		!slices.ContainsFunc(l.DamagedDecrees, func(damaged decreeRange) bool { return damaged.First <= decree && decree <= damaged.Last })
}

// seal is one observation of a proven recovery point in the output of salvor history.
type seal struct {
	Partition  uint64
	Generation int // The count of metadata rebuilds and restores before the observation.
	Epoch      uint64
	Time       time.Duration
	Point      position
	Rule       string
}

// refusalWindow is an interval in which the faults forbid any success on Partition, or through Node if it is set.
type refusalWindow struct {
	Partition  uint64
	Node       string
	From, To   time.Duration
	AllowReads bool
	Reason     string
}

// nodeFault is an interval in which a fault of Node is in effect.
type nodeFault struct {
	Node     string
	From, To time.Duration
}

// loggedWrite is an entry that "salvor inspect --export" found in the log of a node.
type loggedWrite struct {
	receipt
	Node, Key, Value string
}

type record struct {
	// UsesCRC32 is set for a cluster that an earlier release has created.
	UsesCRC32      bool
	Start          time.Time
	PartitionCount uint64
	Operations     []operation
	Approvals      []approval
	Seals          []seal
	Windows        []refusalWindow
	// AbsentKeys has the time of the approval for each key of a lost block that is not written again.
	AbsentKeys map[string]time.Duration
	// SingleFaults last from a fault of one node until the cluster is healthy. Nothing else fails meanwhile.
	SingleFaults []nodeFault
	// Pauses are those that last longer than a lease.
	Pauses []nodeFault
	// LoggedWrites come from replicas that hold the whole history of their partitions.
	LoggedWrites []loggedWrite
	Locks        []lockAttempt
	ExpiringKeys []*expiringKey
	// ClockFault is the time from which most wall clocks may be wrong, or 0.
	ClockFault   time.Duration
	Restorations []restoration
	Lookups      []keyLookup
}

// getAllOperations also returns the operations on locks and expiring keys, which have their own rules.
func (r *record) getAllOperations() []operation {
	operations := slices.Clone(r.Operations)
	for _, attempt := range r.Locks {
		operations = append(operations, attempt.Acquisition, attempt.Release)
	}
	for _, history := range r.ExpiringKeys {
		operations = append(append(operations, history.Write), history.Observations...)
	}
	return operations
}

// getPartition implements the key hashes as docs/reference/clients.md defines them, for a key without a hash tag.
func (r *record) getPartition(key string) uint64 {
	if r.UsesCRC32 {
		return uint64(crc32.ChecksumIEEE([]byte(key))) % r.PartitionCount
	}
	var checksum uint16
	for _, character := range []byte(key) {
		checksum ^= uint16(character) << 8
		for range 8 {
			checksum = checksum<<1 ^ checksum>>15*0x1021
		}
	}
	return (uint64(checksum)%16384<<18 | xxh3.HashString(key)>>46) * r.PartitionCount >> 32
}

// getApprovals returns the approvals of one partition, oldest first.
func (r *record) getApprovals(partition uint64) (approvals []approval) {
	for _, approved := range r.Approvals {
		if approved.Partition == partition {
			approvals = append(approvals, approved)
		}
	}
	return approvals
}
