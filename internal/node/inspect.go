package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// InspectOptions configures Inspect.
type InspectOptions struct {
	// OpenHighWaterMark returns the mark of the node that identity names.
	OpenHighWaterMark func(identity model.Identity) (HighWaterMark, error)
	// VerifyTables reads every block of every replica's checkpoint.
	VerifyTables bool
	// Exporter, if not nil, receives the directory's writes, and Inspection.Replicas stays empty.
	Exporter *Exporter
}

// Inspection is the content of a data directory.
type Inspection struct {
	// Identity is the stored identity, or the zero Identity if neither its file nor the log has it.
	Identity model.Identity
	Log      wal.Replay
	// Replicas is sorted by partition.
	Replicas []InspectedReplica
}

// InspectedReplica is one copy of a partition.
type InspectedReplica struct {
	// Record is the newest record that the copy has stored, or nil.
	Record *model.Record
	// Evidence is what the node would answer after a start. Epoch and Member.Node are 0, because the metadata
	// service and the cluster file supply them.
	Evidence model.Evidence
	// BadTables is empty unless InspectOptions.VerifyTables is set.
	BadTables []BadTable
	// Tables is nil unless every table was read, and has no bad block.
	Tables *model.TableVerification
}

// BadTable is a table with damage. A missing file has its root block in BadBlocks.
type BadTable struct {
	// File is relative to the data directory.
	File      string  `json:"file"`
	BadBlocks []int64 `json:"bad_blocks"`
	// DegradedBlocks lists the mirrored blocks that have one valid copy.
	DegradedBlocks []int64 `json:"degraded_blocks"`
}

// offlineDriver is the Driver of a node that never runs. A replay only reads its clocks.
type offlineDriver struct{ Driver }

func (offlineDriver) Now() time.Duration { return 0 }
func (offlineDriver) GetWallTime() int64 { return 0 }

// Inspect loads a data directory as Start does, and writes nothing to it.
func Inspect(fileSystem vfs.FS, options InspectOptions) (*Inspection, error) {
	fileSystem = vfs.NewReadOnly(fileSystem)
	found, err := readIdentityFile(fileSystem)
	if err != nil {
		return nil, err
	}
	n := newNode(offlineDriver{}, Options{FS: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	if n.options.HighWaterMark, err = options.OpenHighWaterMark(found.stored); err != nil {
		return nil, fmt.Errorf("open the shared memory mark: %w", err)
	}
	if _, err := n.loadFiles(&found); err != nil {
		return nil, err
	}
	defer n.store.Close()
	identity := found.getIdentity()
	if found.identityErr != nil {
		n.options.HighWaterMark, err = options.OpenHighWaterMark(*identity)
	}
	n.options.ClusterID, n.options.Address.Name = identity.ClusterID, identity.Name
	if err := cmp.Or(err, checkOwner(&found.stored, &n.options), checkOwner(&found.logged, &n.options)); err != nil {
		return nil, err
	}
	n.finishReplay(&found)
	inspection, mark := &Inspection{Log: found.log}, n.options.HighWaterMark
	if identity.Version == 0 && len(n.replicas) == 0 && (options.Exporter == nil || n.store.GetCompleteBytes() == 0) {
		return nil, errors.New("the directory has neither a node's identity nor its log")
	}
	inspection.Identity = n.identity.stored
	if log, end := &inspection.Log, expectLog(&inspection.Identity, mark).MinLastLSN; log.Loss == nil && log.LastLSN < end {
		log.Loss = &wal.LossError{Causes: []string{fmt.Sprintf("the log ends at LSN %d, expected at least %d", log.LastLSN, end)}}
	}
	if options.Exporter != nil {
		return inspection, options.Exporter.exportNode(n, inspection.Log.Loss != nil || inspection.Log.UnidentifiedLoss)
	}
	member := model.Member{Generation: n.identity.current.Generation} // No write set names generation 0.
	for _, r := range n.replicas {
		if inspection.Log.UnidentifiedLoss {
			r.DiscardUnchainedEntries()
		}
		inspected := InspectedReplica{Record: r.GetRecord(), Evidence: r.GetEvidence(0, member)}
		if options.VerifyTables {
			if inspected.BadTables, err = findBadTables(n.store, r.GetPartition(), r.GetManifest()); err != nil {
				return nil, err
			}
			if size := r.GetManifest().GetSize(); !slices.ContainsFunc(inspected.BadTables, func(bad BadTable) bool { return len(bad.BadBlocks) > 0 }) {
				inspected.Tables = &model.TableVerification{TotalBytes: size, VerifiedBytes: size}
			}
		}
		inspection.Replicas = append(inspection.Replicas, inspected)
	}
	return inspection, nil
}

func findBadTables(store *table.Store, partition model.PartitionID, manifest *model.Manifest) (badTables []BadTable, err error) {
	for _, file := range manifest.Files {
		key := table.GetKey(partition, &file)
		found := BadTable{File: key.GetPath(store.GetPresence(key) != wire.FilePartial)}
		if found.BadBlocks, found.DegradedBlocks, err = store.FindBadBlocks(partition, &file); err != nil {
			return nil, fmt.Errorf("verify %s: %w", found.File, err)
		}
		if len(found.BadBlocks)+len(found.DegradedBlocks) > 0 {
			badTables = append(badTables, found)
		}
	}
	return badTables, nil
}
