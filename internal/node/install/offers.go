package install

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxUnpacedMergeSize bounds the output of a merge that is fetched without a wait for the budget, like that of a flush.
const maxUnpacedMergeSize = 8 << 20

// FetchOffers starts to fetch the new offers, and forgets those that the primary no longer lists.
func (i *Installer) FetchOffers(offers []wire.Offer, source model.NodeID) {
	hasAbandoned, hasFetched := false, false
	i.offers = slices.DeleteFunc(i.offers, func(fetch *tableFetch) bool {
		withdrawn := !slices.ContainsFunc(offers, func(offer wire.Offer) bool { return offer.ID == fetch.id })
		if withdrawn {
			hasAbandoned, hasFetched = hasAbandoned || !fetch.done, hasFetched || fetch.done
			fetch.cancel()
		}
		return withdrawn
	})
	if hasAbandoned {
		defer i.replica.DeleteAbandonedTables()
	}
	i.declinedOffer = 0
	for _, offer := range offers {
		if offer.Manifest == nil || slices.ContainsFunc(i.offers, func(fetch *tableFetch) bool { return fetch.id == offer.ID }) {
			continue
		}
		// The output of a merge has no position. Nothing waits for it, and the primary repeats its offer.
		urgency := transfer.Checkpoint
		if offer.Manifest.Position.Decree == 0 && !i.env.Tables.HasSpaceForMerge(i.env.Tables.CountMissingBytes(i.partition, offer.Manifest)) {
			i.declinedOffer = offer.ID
			continue
		} else if offer.Manifest.Position.Decree == 0 && offer.Manifest.GetSize() > maxUnpacedMergeSize {
			urgency = transfer.MergedTables
		}
		fetch := i.startFetch(offer.Manifest, source, urgency, func(fetch *tableFetch) {
			if fetch.done {
				i.replica.HandleOfferFetched()
			} else {
				i.offers = slices.DeleteFunc(i.offers, func(other *tableFetch) bool { return other == fetch })
			}
		})
		fetch.id = offer.ID
		i.offers = append(i.offers, fetch)
	}
	// A withdrawn output usually awaits its install entry. One that the primary has abandoned may hold the space of the next.
	if hasFetched && i.declinedOffer != 0 {
		i.replica.MaybeReleaseTables()
	}
}

// GetDeclinedOffer returns wire.Ack.Declined.
func (i *Installer) GetDeclinedOffer() uint64 { return i.declinedOffer }

// ReportOffers adds each fetched offer to ack, as fetched or as damaged.
func (i *Installer) ReportOffers(ack *wire.Ack) {
	for _, offer := range i.offers {
		if offer.done && i.addsLostBlocks(i.getJobOutput(offer)) {
			ack.Damaged = append(ack.Damaged, offer.id)
		} else if offer.done {
			ack.Fetched = append(ack.Fetched, offer.id)
		}
	}
}

// addsLostBlocks reports whether manifest has a lost block that the current checkpoint does not have.
func (i *Installer) addsLostBlocks(manifest *model.Manifest) bool {
	lost := i.env.Tables.GetLostBlocks(i.partition, manifest)
	return len(lost) > 0 && component.HasFurtherBlocks(lost, i.env.Tables.GetLostBlocks(i.partition, i.replica.GetManifest()))
}

// getJobOutput returns the tables of offer that its job wrote, which have the identifiers that the primary reserved. A
// repeated job replaces only these: the other tables are those of the primary's checkpoint.
func (i *Installer) getJobOutput(offer *tableFetch) *model.Manifest {
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(offer.manifest.Files), func(file model.TableFile) bool {
		return file.ID.Ballot != i.replica.GetBallot() || file.ID.Sequence < offer.id || file.ID.Sequence >= offer.id+transfer.ReservedSequenceCount
	})}
}

// ReleaseOffers precedes a switch to manifest.
func (i *Installer) ReleaseOffers(manifest *model.Manifest) {
	// The offer of a flush that is installed would keep the tables that a merge replaces.
	i.offers = slices.DeleteFunc(i.offers, func(offer *tableFetch) bool {
		decree := offer.manifest.Position.Decree
		return offer.done && decree != 0 && decree <= manifest.Position.Decree
	})
}
