// Package inspect combines the evidence of stopped nodes' data directories into provisional decisions. It
// performs no I/O.
package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node"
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
	NodeIndex     *model.NodeID    `json:"node_index"`
	Generation    model.Generation `json:"generation"`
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
	Partition model.PartitionID `json:"partition"`
	// Epoch is that of the copy's own record, or 0.
	Epoch          model.Epoch     `json:"epoch"`
	Promised       model.Ballot    `json:"promised"`
	Ballot         model.Ballot    `json:"ballot"`
	Checkpoint     model.Decree    `json:"checkpoint"`
	Committed      model.Decree    `json:"committed"`
	Prepared       model.Decree    `json:"prepared"`
	TailVerified   bool            `json:"tail_verified"`
	DamagedEntries int             `json:"damaged_entries"`
	BadTables      []node.BadTable `json:"bad_tables"`
}

// Partition is the decision on the newest record in the directories. Its fields are those of
// api.PartitionDiagnosis.
type Partition struct {
	ID model.PartitionID `json:"id"`
	// Provisional is always set: the metadata service may have a newer record, or a higher committed point.
	Provisional   bool           `json:"provisional"`
	Epoch         model.Epoch    `json:"epoch"`
	WriteSet      []string       `json:"write_set"`
	Verdict       string         `json:"verdict"`
	Rule          string         `json:"rule"`
	Sealed        bool           `json:"sealed"`
	RecoveryPoint *api.Point     `json:"recovery_point"`
	WaitingFor    []string       `json:"waiting_for"`
	Survivors     []api.Survivor `json:"survivors"`
	Loss          *api.Loss      `json:"loss"`
	// MayBeSuperseded is set if the verdict is "unproven" only because a node of WaitingFor may have continued without these disks.
	MayBeSuperseded bool `json:"may_be_superseded,omitempty"`
}

// BuildReport describes inputs, and decides each partition of which they hold a record. cluster may be nil.
func BuildReport(inputs []Input, cluster *config.Cluster) (*Report, error) {
	if err := validateIdentities(inputs, cluster); err != nil {
		return nil, err
	}
	indexes, names := resolveNodes(inputs, cluster)
	report := &Report{}
	records := make(map[model.PartitionID]*model.Record)
	evidence := make(map[model.PartitionID][]model.Evidence)
	for inputIndex, input := range inputs {
		nodeIndex := indexes[inputIndex]
		report.Directories = append(report.Directories, describeDirectory(input, nodeIndex))
		for _, replica := range input.Replicas {
			partition := replica.Evidence.Partition
			if replica.Record != nil && (records[partition] == nil || compareRecords(replica.Record, records[partition]) > 0) {
				records[partition] = replica.Record
			}
			if nodeIndex != nil {
				replica.Evidence.Member.Node, replica.Evidence.Tables = *nodeIndex, replica.Tables
				evidence[partition] = append(evidence[partition], replica.Evidence)
			}
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(records)) {
		report.Partitions = append(report.Partitions, decidePartition(records[partition], evidence[partition], names))
	}
	return report, nil
}

// compareRecords orders records by age. A decree limit changes within an epoch.
func compareRecords(a, b *model.Record) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Revision.Index, b.Revision.Index))
}

func describeDirectory(input Input, nodeIndex *model.NodeID) Directory {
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
			TailVerified: evidence.Tail == model.TailVerified, DamagedEntries: evidence.CountDamagedEntries(), BadTables: replica.BadTables,
		}
		if replica.Record != nil {
			described.Epoch = replica.Record.Epoch
		}
		directory.Replicas = append(directory.Replicas, described)
	}
	return directory
}

func decidePartition(record *model.Record, evidence []model.Evidence, names map[model.NodeID]string) Partition {
	getNodeName := func(id model.NodeID) string { return cmp.Or(names[id], fmt.Sprintf("#%d", id)) }
	for index := range evidence {
		evidence[index].Epoch = record.Epoch
	}
	record = metastate.WidenUnknownLimit(record, evidence)
	decision := recovery.Decide(record, 0, evidence)
	diagnosis := report.DescribeDecision(record, &decision, getNodeName)
	partition := Partition{
		ID: record.Partition, Provisional: true, Epoch: record.Epoch,
		Verdict: diagnosis.Verdict, Rule: diagnosis.Rule, Sealed: diagnosis.Sealed,
		RecoveryPoint: diagnosis.RecoveryPoint, Survivors: diagnosis.Survivors, Loss: diagnosis.Loss,
	}
	for _, member := range record.WriteSet {
		partition.WriteSet = append(partition.WriteSet, getNodeName(member.Node))
	}
	if absent := recovery.ListAbsentMembers(record, decision.Survivors); decision.Loss == nil && len(absent) > 0 {
		partition.Verdict, partition.MayBeSuperseded, decision.WaitingFor = recovery.VerdictUnproven, true, absent
	}
	for _, id := range decision.WaitingFor {
		partition.WaitingFor = append(partition.WaitingFor, getNodeName(id))
	}
	return partition
}
