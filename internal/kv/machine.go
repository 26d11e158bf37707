// Package kv is the replicated state machine: values, collections, transactions, conditions and expiry.
//
// The state of a partition is the tables of its checkpoint and the entries after it. A Machine answers reads from that
// state, and turns a write into the entry of its result, so applying an entry needs neither a clock nor an earlier value.
// It knows nothing of ballots, leases or followers: its caller orders the entries and decides when an answer may be sent.
package kv

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
)

// Environment is what the machines of one node share.
type Environment struct {
	Clock  Clock
	Tables *engine.Engine
	// CommittedTime is the cluster time by which keys expire. It is durable on the metadata service and on this node.
	CommittedTime model.ClusterTime

	runner  runner
	indexes indexBudget
}

// Log is the history of one partition.
type Log interface {
	// GetLogEntries returns the entries after the checkpoint, of which the first committedCount are committed.
	GetLogEntries() (entries []model.Entry, committedCount int)
	// GetManifest returns the checkpoint.
	GetManifest() *model.Manifest
	// GetReadManifest returns the checkpoint without the blocks whose loss was approved.
	GetReadManifest() *model.Manifest
	// GetBallot and GetNextDecree return the position of the next entry.
	GetBallot() model.Ballot
	GetNextDecree() model.Decree
	// CheckKey refuses a key of another partition, and with ErrUndecided one whose records GetReadManifest does not show yet.
	CheckKey(key []byte) error
	// GetLossMark returns a value that changes with each approved loss. It is 0 before the first.
	GetLossMark() uint64
	// GetLossState summarizes the approved losses of the partition's record.
	GetLossState() model.LossState
}

// Machine evaluates the requests of one partition.
type Machine struct {
	env       *Environment
	partition model.PartitionID
	log       Log
	// committed covers the committed entries, and uncommitted at least the others. Each is extended only when a
	// request needs it, so backups and partitions with only blind writes never pay for it.
	committed, uncommitted keyIndex
	transactions           transactionIndex
	verdicts               verdictCache
	hints                  rangeHints
	// firstDecree is the result of getFirstDecreeAfterLoss within firstDecreeScope.
	firstDecree      model.Decree
	firstDecreeScope historyScope
}

// NewMachine returns the machine of partition.
func NewMachine(env *Environment, partition model.PartitionID, log Log) Machine {
	return Machine{env: env, partition: partition, log: log}
}

// ResetIndex must follow each change of the log other than an append or a commit.
func (m *Machine) ResetIndex() {
	m.committed, m.uncommitted = keyIndex{}, keyIndex{}
	m.transactions.reset()
}
