package component

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxArchiveDonationSize bounds how long one donation occupies the event loop.
const maxArchiveDonationSize = 256 << 10

// FetchTables fetches manifest's tables, and calls finished on success or failure unless it is cancelled.
func (s *Shared) FetchTables(
	partition model.PartitionID, manifest *model.Manifest, source model.NodeID, urgency transfer.Urgency, finished func(succeeded bool),
) (cancel func()) {
	isCancelled := false
	cancelTransfer := s.Tables.Fetch(partition, manifest, source, urgency, func(err error) {
		if isCancelled {
			return
		}
		if err != nil {
			s.ReportError(partition, fmt.Errorf("fetch the tables of decree %d: %w", manifest.Position.Decree, err))
		}
		finished(err == nil)
	})
	return func() {
		isCancelled = true
		cancelTransfer()
	}
}

// VerifyTables reads the fetched tables that replace a replica's data from the device, so that it knows their lost
// blocks while it can still fill them.
func (s *Shared) VerifyTables(partition model.PartitionID, getFiles func() *model.Manifest, done func(succeeded bool)) {
	var pass *scrub.Pass
	pass = s.Tables.Scrub(func(model.PartitionID) *model.Manifest { return getFiles() }, []model.PartitionID{partition}, false, func() {
		if pass.GetError() != nil {
			s.ReportError(partition, fmt.Errorf("read back fetched tables: %w", pass.GetError()))
		}
		done(pass.GetError() == nil)
	})
}

// ReadArchive calls done with donor's answer to request. After an error, which it reports, the reply is empty.
func (s *Shared) ReadArchive(partition model.PartitionID, donor *archive.Donor, request archive.DonationRequest, done func(*wire.EntryReply, error)) {
	reply := &wire.EntryReply{Committed: ^model.Decree(0)} // The archive has only committed entries.
	var err error
	request.MaxSize = int(min(maxArchiveDonationSize, s.RestoreFlushSize))
	s.Go(func() { reply.Checkpoint, reply.Entries, err = donor.ReadDonation(request) }, func() {
		if err != nil {
			// The cause is not wrapped, because an EIO or ENOSPC of the store says nothing about this node's disk.
			s.ReportError(partition, fmt.Errorf("read the archive: %s", err.Error()))
		}
		done(reply, err)
	})
}
