// Package install switches a replica to a newer checkpoint. It fetches the tables of install entries, of the primary's offers and
// of other copies' checkpoints.
package install

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// Replica is the owner of an Installer.
type Replica interface {
	component.View
	// IsAssembling reports whether the replica is an assembler or a lone reader.
	IsAssembling() bool
	// HasUnreadFiles reports whether the replica has yet to learn which blocks it has lost.
	HasUnreadFiles() bool
	// NeedsSalvage reports whether a switch to manifest could discard the last copy of a key.
	NeedsSalvage(manifest *model.Manifest) bool
	// SwitchCheckpoint makes manifest the checkpoint. If NeedsSalvage, the replaced data goes to quarantine.
	SwitchCheckpoint(manifest *model.Manifest)
	// MaybeSwitchBeforeReadBack reports whether the replica has switched to manifest, and keeps its data until it has read that back.
	MaybeSwitchBeforeReadBack(manifest *model.Manifest) bool
	// DeleteAbandonedTables deletes the unneeded tables that a cancelled fetch has created.
	DeleteAbandonedTables()
	// MaybeReleaseTables deletes the tables that the replica no longer needs.
	MaybeReleaseTables()
	// HandleOfferFetched follows the successful fetch of an offer.
	HandleOfferFetched()
}

// install is the manifest of an install entry.
type install struct {
	decree   model.Decree
	manifest *model.Manifest
}

// Installer tracks the manifests that a replica may switch to. A replica is complete with any valid
// manifest and the entries after it, so it switches only once it holds a committed manifest's tables.
type Installer struct {
	env       *component.Shared
	partition model.PartitionID
	replica   Replica

	// installs lists the install entries that have not been applied, in decree order.
	installs []install
	// installing fetches the tables of the newest committed install.
	installing *tableFetch
	// checkpoint fetches another copy's checkpoint, to replace entries that no copy has any more.
	checkpoint *tableFetch
	// isNewCopy is set once the replica has been empty in a fetch under its present role.
	isNewCopy bool
	// isUnfinishedCopy is as in model.ReplicaState. It outlasts a role and a run.
	isUnfinishedCopy bool
	// mergeDecree is that of the last install entry that covers no further entries, or 0.
	mergeDecree model.Decree
	// offers fetches the outputs of the primary's jobs.
	offers []*tableFetch
	// declinedOffer is the ID of the listed offer for which the disk has no space, or 0.
	declinedOffer uint64
}

// NewInstaller returns the installer of an empty replica.
func NewInstaller(env *component.Shared, replica Replica) Installer {
	return Installer{env: env, partition: replica.GetPartition(), replica: replica}
}

// TrackInstall remembers entry's manifest if it is an install entry.
func (i *Installer) TrackInstall(entry *model.Entry) {
	if entry.Kind != model.EntryInstall {
		return
	}
	manifest := &model.Manifest{}
	if err := model.Decode(entry.Key, manifest); err != nil {
		i.env.ReportError(i.partition, fmt.Errorf("install entry at decree %d: %w", entry.Decree, err))
		return
	}
	if !i.replica.GetRecord().HasLostWrite(manifest) {
		previous := i.replica.GetManifest()
		if count := len(i.installs); count > 0 {
			previous = i.installs[count-1].manifest
		}
		if manifest.Position == previous.Position {
			i.mergeDecree = entry.Decree
		}
		i.installs = append(i.installs, install{entry.Decree, manifest})
	}
}

// TrackInstalls takes every install entry of entries, and no other, as not applied.
func (i *Installer) TrackInstalls(entries []model.Entry) {
	i.installs = nil
	for index := range entries {
		i.TrackInstall(&entries[index])
	}
}

// HasPending reports whether an install entry has not been applied.
func (i *Installer) HasPending() bool { return len(i.installs) > 0 }

// ListPending returns the manifests of those entries, oldest first.
func (i *Installer) ListPending() (manifests []*model.Manifest) {
	for _, pending := range i.installs {
		manifests = append(manifests, pending.manifest)
	}
	return manifests
}

// ListManifests returns the manifests that the replica may switch to, and the offered tables.
func (i *Installer) ListManifests() []*model.Manifest {
	manifests := i.ListPending()
	for _, offer := range i.offers {
		manifests = append(manifests, offer.manifest)
	}
	if i.checkpoint != nil {
		manifests = append(manifests, i.checkpoint.manifest)
	}
	return manifests
}

// GetMergeDecree returns the decree of the last install entry that covers no further entries, or 0.
func (i *Installer) GetMergeDecree() model.Decree { return i.mergeDecree }

// FindCommittedInstall returns the manifest of the newest committed install that has not been applied, or nil.
func (i *Installer) FindCommittedInstall() *model.Manifest {
	for _, pending := range slices.Backward(i.installs) {
		if pending.decree <= i.replica.GetCommittedDecree() {
			return pending.manifest
		}
	}
	return nil
}

// DropInstallsAfter follows a truncation of the log.
func (i *Installer) DropInstallsAfter(keep model.Decree) {
	i.cancelInstallFetch()
	i.mergeDecree = min(i.mergeDecree, keep)
	i.installs = slices.DeleteFunc(i.installs, func(candidate install) bool { return candidate.decree > keep })
}

// DropInstallsWithLostWrites forgets each install whose tables have a write of an approved loss.
func (i *Installer) DropInstallsWithLostWrites() {
	i.installs = slices.DeleteFunc(i.installs, func(pending install) bool { return i.replica.GetRecord().HasLostWrite(pending.manifest) })
}

// ApplyInstalls switches to the manifest of the newest committed install entry, once its tables are here.
func (i *Installer) ApplyInstalls() {
	count := 0
	for count < len(i.installs) && i.installs[count].decree <= i.replica.GetCommittedDecree() {
		count++
	}
	if count == 0 {
		return
	}
	i.installs = i.installs[count-1:]
	manifest := i.installs[0].manifest
	if i.installing != nil && i.installing.manifest == manifest {
		return
	}
	if i.LacksSpaceForMerge() {
		return // The next probe tries again.
	}
	i.cancelInstallFetch()
	switch {
	case manifest.Position.Decree < i.replica.GetManifest().Position.Decree || isSameManifest(manifest, i.replica.GetManifest()):
		i.installs = i.installs[1:]
	case i.env.Tables.IsFetched(i.partition, manifest) && !i.replica.NeedsSalvage(manifest):
		i.installs = i.installs[1:]
		i.replica.SwitchCheckpoint(manifest)
	default:
		source := i.env.Node
		if server := i.replica.GetRecord().FindServer(); server != nil {
			source = server.Node
		}
		i.installing = i.startFetch(manifest, source, transfer.CatchUp, func(fetch *tableFetch) {
			i.adoptManifest(fetch, manifest.Position.Decree, func(succeeded bool) {
				if i.installing = nil; succeeded {
					i.ApplyInstalls()
				}
			})
		})
	}
}

func (i *Installer) cancelInstallFetch() {
	if i.installing != nil {
		i.installing.cancel()
		i.installing = nil
	}
}

// IsSwitching reports whether the replica needs only its own disk to apply its pending install.
func (i *Installer) IsSwitching() bool {
	fetch := i.installing
	return i.replica.HasUnreadFiles() || fetch != nil && i.env.Tables.IsFetched(i.partition, fetch.manifest)
}

// IsSupplied reports whether the replica is switching, or a holder has the tables of its committed install.
func (i *Installer) IsSupplied() bool {
	return i.IsSwitching() || i.installing != nil && i.env.Tables.HasSource(i.partition, i.installing.manifest)
}

// IsApplying reports whether the install entry at decree awaits a fetch that has a source.
func (i *Installer) IsApplying(decree model.Decree) bool {
	return i.installing != nil && len(i.installs) > 0 && i.installs[0].decree == decree && i.IsSupplied()
}

func isSameManifest(a, b *model.Manifest) bool {
	return a.Position == b.Position && a.GetDigest() == b.GetDigest()
}
