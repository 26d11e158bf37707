package install

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// tableFetch is a running or finished fetch of a manifest's tables.
type tableFetch struct {
	// id is the ID of the offer that the fetch serves.
	id       uint64
	manifest *model.Manifest
	source   model.NodeID
	urgency  transfer.Urgency
	// done is set once every table is durable.
	done bool
	// isVerified is set once the replica has read them back from its device.
	isVerified bool
	// isAdopting is set while it reads them, or fills their lost blocks from its own data.
	isAdopting bool
	cancel     func()
}

// startFetch fetches manifest's tables, and calls finished on success or failure unless it is cancelled.
func (i *Installer) startFetch(manifest *model.Manifest, source model.NodeID, urgency transfer.Urgency, finished func(*tableFetch)) *tableFetch {
	fetch := &tableFetch{manifest: manifest, source: source, urgency: urgency}
	fetch.cancel = i.env.FetchTables(i.partition, manifest, source, urgency, func(succeeded bool) {
		fetch.done = succeeded
		finished(fetch)
	})
	return fetch
}

// CancelFetches follows the end of the replica's role.
func (i *Installer) CancelFetches() {
	i.CancelCheckpointFetch()
	i.cancelInstallFetch()
	for _, offer := range i.offers {
		offer.cancel()
	}
	i.offers, i.declinedOffer, i.isNewCopy = nil, 0, false
}

// adoptManifest switches to the manifest of a finished fetch, unless the log's base is beyond maxBase by then. It
// calls finished unless the fetch is cancelled.
func (i *Installer) adoptManifest(fetch *tableFetch, maxBase model.Decree, finished func(succeeded bool)) {
	target, base := fetch.manifest, i.replica.GetManifest()
	getAddedFiles := func() *model.Manifest {
		if !fetch.isAdopting {
			return nil
		}
		return component.ListAddedFiles(base, target)
	}
	fetch.isAdopting, fetch.cancel = true, func() { fetch.isAdopting = false }
	switch {
	case !fetch.done || base.Position.Decree > maxBase:
		finished(fetch.done)
	case !fetch.isVerified && i.replica.HasDataThrough(target.Position.Decree):
		if fetch.isVerified = true; i.replica.MaybeSwitchBeforeReadBack(target) {
			finished(true)
		} else {
			i.env.VerifyTables(i.partition, getAddedFiles, func(succeeded bool) {
				if fetch.done = succeeded; fetch.isAdopting {
					i.adoptManifest(fetch, maxBase, finished)
				}
			})
		}
	case (i.replica.HasUnreadFiles() || i.replica.IsAssembling() && fetch == i.installing) && i.replica.NeedsSalvage(target):
		finished(false) // The replica does not know yet which blocks it has lost itself, or no primary can salvage them yet.
	default:
		i.replica.SwitchCheckpoint(target)
		finished(true)
	}
}
