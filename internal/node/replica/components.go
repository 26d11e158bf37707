package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/approval"
	"github.com/pinecrest-freight/salvor/internal/node/checkpoint"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// owner is a Replica as its components see it. It keeps their callbacks out of the API of Replica.
type owner struct{ *Replica }

func (r *Replica) startPrimaryComponents() {
	p, shared := r.primary, &r.env.Shared
	p.checkpoints = checkpoint.NewScheduler(shared, owner{r}, &r.installer, &r.deletions, &r.env.mergeTurn)
	p.salvager = salvage.NewSalvager(shared, owner{r}, &p.checkpoints, &r.deletions, &p.applier)
	p.applier = approval.NewApplier(&r.approvals, &p.checkpoints, &p.salvager)
	p.search = approval.NewArchiveSearch(shared, owner{r}, &r.deletions)
}

// kv.Log and component.View

func (o owner) GetLogEntries() ([]model.Entry, int) {
	return o.log.entries, o.log.countThrough(o.committed)
}

func (o owner) GetReadManifest() *model.Manifest { return o.deletions.GetReadManifest() }
func (o owner) GetGrant() model.Copy             { return o.grant }
func (o owner) GetBallot() model.Ballot          { return o.grantBallot }
func (o owner) GetCommittedDecree() model.Decree { return o.committed }

func (o owner) GetEntriesThrough(decree model.Decree) []model.Entry {
	return o.log.entries[:o.log.countThrough(decree)]
}

func (o owner) HasDataThrough(decree model.Decree) bool { return o.log.hasDataThrough(decree) }

// install.Replica

func (o owner) IsAssembling() bool { return o.assembly != nil }

func (o owner) NeedsSalvage(manifest *model.Manifest) bool { return o.needsSalvage(&o.log, manifest) }

func (o owner) SwitchCheckpoint(manifest *model.Manifest) {
	o.maybeQuarantineReplacedData(&o.log, manifest, manifest.Position.Decree)
	o.switchManifest(manifest)
}

func (o owner) MaybeSwitchBeforeReadBack(manifest *model.Manifest) bool {
	if !o.mayDeferReadBack(manifest) {
		return false
	}
	o.switchBeforeReadBack(manifest)
	return true
}

func (o owner) DeleteAbandonedTables() { o.deleteAbandonedTables() }

func (o owner) HandleOfferFetched() {
	o.follower.next.LowSpace = o.env.Tables.IsSpaceLow(o.log.manifest)
	o.follower.next.SpaceLevel = uint8(o.env.Tables.GetSpace(o.log.manifest))
	o.forceAck()
}

// checkpoint.Primary

func (o owner) GetNextDecree() model.Decree { return o.getNextDecree() }

func (o owner) NewBuildRequest(base *model.Manifest, first model.FileID) engine.BuildRequest {
	return o.newBuildRequest(base, o.committed, first)
}

func (o owner) AnnounceOffers() {
	for _, follower := range o.primary.followers {
		follower.offersChanged = true
	}
	o.env.ScheduleFlush(o.Replica)
}

func (o owner) IsFetchedByAll(offerID uint64) bool {
	return !slices.ContainsFunc(o.primary.followers, func(follower *progress) bool {
		return follower.isAwaited() && !slices.Contains(follower.fetched, offerID)
	})
}

func (o owner) GetLowestFreeBytes() (lowest, secondLowest int64) {
	lowest, secondLowest = cmp.Or(o.env.FreeBytes, math.MaxInt64), math.MaxInt64
	for _, follower := range o.primary.followers {
		if follower.isAwaited() && follower.freeBytes > 0 {
			lowest, secondLowest = min(lowest, follower.freeBytes), min(secondLowest, max(lowest, follower.freeBytes))
		}
	}
	return lowest, secondLowest
}

func (o owner) ListDecliners(offerID uint64) (nodes []model.NodeID) {
	for _, follower := range o.primary.followers {
		if follower.isAwaited() && follower.declined == offerID {
			nodes = append(nodes, follower.grant.Node)
		}
	}
	return nodes
}

func (o owner) AppendInstall(manifest *model.Manifest) (model.Decree, error) {
	defer o.maybeRequestLimit()
	if !o.canAssignDecree() {
		return 0, nil
	}
	encoded := model.Append(nil, manifest)
	if len(encoded) > maxManifestSize {
		return 0, fmt.Errorf("a manifest of %d bytes exceeds the limit of %d", len(encoded), maxManifestSize)
	}
	return o.assignDecree(model.Entry{Kind: model.EntryInstall, Key: encoded}), nil
}

func (o owner) AdvanceRepair() bool {
	if o.primary.salvager.IsReadyToWrite() {
		o.primary.salvager.WriteTables()
		return true
	}
	return o.primary.applier.AdvanceApproval(o.record)
}

// salvage.Primary

func (o owner) ListDonors() []model.NodeID      { return o.listDonors() }
func (o owner) NewArchiveDonor() *archive.Donor { return o.newArchiveDonor() }

func (o owner) RequestSalvageEntries(donor model.NodeID, request wire.EntryRequest) {
	request.Partition, request.Epoch = o.partition, salvageEpoch
	o.sendEntryRequest(donor, request)
}

// approval.Replica

func (o owner) ScheduleChanges() { o.env.ScheduleChanges(o.Replica) }
func (o owner) IsDeleting() bool { return o.primary != nil && o.primary.applier.IsDeleting() }

func (o owner) QuarantineMaskedRecords(id uint64, item *model.Quarantined) {
	o.env.QuarantineMaskedRecords(id, item)
}

// GetDeletions returns the deletions that the checkpoint does not include.
func (r *Replica) GetDeletions() *deletion.Set { return &r.deletions }
