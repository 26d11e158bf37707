package api

import (
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Endpoints of the archive.
const (
	PathArchive     = "/v1/archive"      // Returns Archive.
	PathSyncArchive = "/v1/archive/sync" // Takes TaskID. Returns TaskState.
	PathRestore     = "/v1/restore"      // Takes Restore. Returns an empty object.
)

// maxArchiveLag is the lag above which a node has a condition.
const maxArchiveLag = 5 * time.Second

// Archive is what the metadata leader knows of the cluster's archive.
type Archive struct {
	URL model.ArchiveURL `json:"url"`
	// Cluster names the cluster's directory in the store.
	Cluster   string          `json:"cluster"`
	Retention model.Retention `json:"retention"`
	// ArchiveFigures has the highest lag of Nodes, and the sums of their counters.
	ArchiveFigures
	// Nodes lists the live nodes.
	Nodes []NodeArchive `json:"nodes"`
}

// ArchiveFigures are those of wire.ArchiveStats.
type ArchiveFigures struct {
	LagSeconds    float64 `json:"lag_seconds"`
	Requests      int64   `json:"requests"`
	UploadedBytes int64   `json:"uploaded_bytes"`
	WrittenBytes  int64   `json:"written_bytes"`
}

// NodeArchive describes the uploads of one node's current run.
type NodeArchive struct {
	Name string `json:"name"`
	ArchiveFigures
	Error string `json:"error,omitempty"`
}

// BootstrapOptions tell how a new cluster relates to the archives. The zero value creates an empty cluster, unless the store of
// its cluster file has an archive of the same cluster ID.
type BootstrapOptions struct {
	// IgnoresArchive omits that check.
	IgnoresArchive bool `json:"ignores_archive,omitempty"`
	// AwaitsRestore omits it too, and opens no partition before a RestoreRequest is stored.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
}

// ErrRestorePending describes a cluster with model.Definition.AwaitsRestore.
var ErrRestorePending = errors.New("`salvor restore` has created the cluster and has not stored its restore point, so no partition serves; " +
	"if that command has ended, repeat it")

// RestoreRequest fills an empty cluster from the archive of another.
type RestoreRequest struct {
	// Source has no Fence.
	Source      model.RestoreSource `json:"source"`
	ClusterTime model.ClusterTime   `json:"cluster_time"`
	// KeyHash is the archive's, which the cluster adopts.
	KeyHash model.KeyHash `json:"key_hash,omitempty"`
	// ClusterVersion is what the archive needs, or 0.
	ClusterVersion model.ClusterVersion `json:"cluster_version,omitempty"`
	// Partitions is indexed by partition.
	Partitions []RestoredPartition `json:"partitions"`
	// CompleteUntil is the time up to which Partitions have every acknowledged write, or nil. It is not sent.
	CompleteUntil *time.Time `json:"-"`
}

// CheckVersion returns an error unless a cluster of the given version may store the formats of the archive.
func (r *RestoreRequest) CheckVersion(version model.ClusterVersion) error {
	if version < r.ClusterVersion {
		return fmt.Errorf("nothing was restored: the archive is of cluster version %d, and the cluster has version %d; "+
			"run this program on every process, and then `salvor upgrade finalize`", r.ClusterVersion, version)
	}
	return nil
}

// RestoredPartition is the position to restore, and the archived record that clips the history before it.
type RestoredPartition struct {
	Position model.Position `json:"position"`
	// Record is an encoded model.Record, or empty if the archive has none.
	Record []byte `json:"record"`
}

func listArchiveConditions(name string, stats *wire.ArchiveStats) (conditions []Condition) {
	if stats != nil && stats.ReadError != "" {
		conditions = append(conditions, NewCondition(ConditionArchiveUnreadable, name, "a restore cannot read the archive: "+stats.ReadError))
	}
	if stats == nil || stats.Error == "" && time.Duration(stats.Lag) <= maxArchiveLag {
		return conditions
	}
	cause := fmt.Sprintf("the archive lags by %v", time.Duration(stats.Lag).Round(time.Second))
	if stats.Error != "" {
		cause += ", and its requests fail: " + stats.Error
	}
	return append(conditions, NewCondition(ConditionArchiveBehind, name, cause))
}

// ArchiveReadOverdueMessage is part of the refusal of an approval that awaits a read of the archive.
const ArchiveReadOverdueMessage = "a read of the archive has had no answer yet"
