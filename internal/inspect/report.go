// Package inspect combines the evidence of stopped nodes' data directories into provisional decisions. It
// performs no I/O.
package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

// Input is one data directory that was read.
type Input struct {
	Path string
	*node.Inspection
}

// Report is the result of an inspection.
type Report struct {
	Directories []Directory `json:"directories"`
	Partitions  []Partition `json:"partitions"`
}

// Directory describes one data directory.
type Directory struct {
	Path string `json:"path"`
	// ClusterID and Node are empty if the identity is missing or corrupt.
	ClusterID string `json:"cluster_id"`
	Node      string `json:"node"`
	// NodeIndex is the node's ID. If it is unknown, no decision uses the directory.
	NodeIndex     *proto.NodeID    `json:"node_index"`
	Generation    proto.Generation `json:"generation"`
	CleanShutdown bool             `json:"clean_shutdown"`
	LogDamaged    bool             `json:"log_damaged"`
	// UnidentifiedLoss is set if the log has lost records that it cannot identify.
	UnidentifiedLoss bool `json:"unidentified_loss"`
	// LostFiles describes the log's files that are missing, truncated or replaced.
	LostFiles []string  `json:"lost_files"`
	Replicas  []Replica `json:"replicas"`
}

// Replica is one copy's evidence before any seal clips it.
type Replica struct {
	Partition proto.PartitionID `json:"partition"`
	// Epoch is that of the copy's own record, or 0.
	Epoch          proto.Epoch     `json:"epoch"`
	Promised       proto.Ballot    `json:"promised"`
	Ballot         proto.Ballot    `json:"ballot"`
	Checkpoint     proto.Decree    `json:"checkpoint"`
	Committed      proto.Decree    `json:"committed"`
	Prepared       proto.Decree    `json:"prepared"`
	TailVerified   bool            `json:"tail_verified"`
	DamagedEntries int             `json:"damaged_entries"`
	BadTables      []node.BadTable `json:"bad_tables"`
}

// Partition is the decision on the newest record in the directories. Its fields are those of
// admin.PartitionDiagnosis.
type Partition struct {
	ID proto.PartitionID `json:"id"`
	// Provisional is always set: the metadata service may have a newer record, or a higher committed point.
	Provisional   bool             `json:"provisional"`
	Epoch         proto.Epoch      `json:"epoch"`
	WriteSet      []string         `json:"write_set"`
	Verdict       string           `json:"verdict"`
	Rule          string           `json:"rule"`
	Sealed        bool             `json:"sealed"`
	RecoveryPoint *admin.Point     `json:"recovery_point"`
	WaitingFor    []string         `json:"waiting_for"`
	Survivors     []admin.Survivor `json:"survivors"`
	Loss          *admin.Loss      `json:"loss"`
}

// BuildReport describes inputs, and decides each partition of which they hold a record. cluster may be nil.
func BuildReport(inputs []Input, cluster *config.Cluster) (*Report, error) {
	if err := validateIdentities(inputs, cluster); err != nil {
		return nil, err
	}
	indexes, names := resolveNodes(inputs, cluster)
	report := &Report{}
	records := make(map[proto.PartitionID]*proto.Record)
	evidence := make(map[proto.PartitionID][]proto.Evidence)
	for inputIndex, input := range inputs {
		nodeIndex := indexes[inputIndex]
		report.Directories = append(report.Directories, describeDirectory(input, nodeIndex))
		for _, replica := range input.Replicas {
			partition := replica.Evidence.Partition
			if replica.Record != nil && (records[partition] == nil || compareRecords(replica.Record, records[partition]) > 0) {
				records[partition] = replica.Record
			}
			if nodeIndex != nil {
				replica.Evidence.Member.Node = *nodeIndex
				evidence[partition] = append(evidence[partition], replica.Evidence)
			}
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(records)) {
		report.Partitions = append(report.Partitions, decidePartition(records[partition], evidence[partition], names))
	}
	return report, nil
}

// compareRecords orders records by age. A decree limit rises within an epoch.
func compareRecords(a, b *proto.Record) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.DecreeLimit, b.DecreeLimit))
}

func describeDirectory(input Input, nodeIndex *proto.NodeID) Directory {
	identity := &input.Identity
	directory := Directory{
		Path: input.Path, ClusterID: identity.ClusterID, Node: identity.Name, NodeIndex: nodeIndex, Generation: identity.Generation,
		CleanShutdown: identity.Stopped, LogDamaged: input.Log.DamageFound, UnidentifiedLoss: input.Log.UnidentifiedLoss,
	}
	if input.Log.Loss != nil {
		directory.LostFiles = input.Log.Loss.Causes
	}
	for _, replica := range input.Replicas {
		evidence := recovery.Survivor{Evidence: replica.Evidence}
		prepared := evidence.GetPrepared()
		described := Replica{
			Partition: evidence.Partition, Promised: evidence.Promised, Ballot: prepared.Ballot,
			Checkpoint: evidence.Checkpoint.Decree, Committed: evidence.Committed.Decree, Prepared: prepared.Decree,
			TailVerified: evidence.Tail == proto.TailVerified, DamagedEntries: evidence.CountDamagedEntries(), BadTables: replica.BadTables,
		}
		if replica.Record != nil {
			described.Epoch = replica.Record.Epoch
		}
		directory.Replicas = append(directory.Replicas, described)
	}
	return directory
}

func decidePartition(record *proto.Record, evidence []proto.Evidence, names map[proto.NodeID]string) Partition {
	getNodeName := func(id proto.NodeID) string { return cmp.Or(names[id], fmt.Sprintf("#%d", id)) }
	for index := range evidence {
		evidence[index].Epoch = record.Epoch
	}
	decision := recovery.Decide(record, 0, evidence)
	diagnosis := meta.DescribeDecision(record, &decision, getNodeName)
	partition := Partition{
		ID: record.Partition, Provisional: true, Epoch: record.Epoch,
		Verdict: diagnosis.Verdict, Rule: diagnosis.Rule, Sealed: diagnosis.Sealed,
		RecoveryPoint: diagnosis.RecoveryPoint, Survivors: diagnosis.Survivors, Loss: diagnosis.Loss,
	}
	for _, member := range record.WriteSet {
		partition.WriteSet = append(partition.WriteSet, getNodeName(member.Node))
	}
	for _, id := range decision.WaitingFor {
		partition.WaitingFor = append(partition.WaitingFor, getNodeName(id))
	}
	return partition
}
