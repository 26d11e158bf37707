package archive

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// maxVerifiedDecreeCount is the length of a log up to which ReadEvidence reads every entry.
	maxVerifiedDecreeCount = 1 << 14
	// donorReadSize is the size of the objects that a Donor reads at once.
	donorReadSize = 8 << 20
)

// readCheckedHead is ReadHead, except that of a long log it reads only the last entry, unless mustVerify is set. It also returns
// the newest checkpoint. The head is zero if there is none.
func (x *Index) readCheckedHead(mustVerify bool) (Point, *model.Manifest, error) {
	head, found := x.GetHead()
	checkpoint, err := x.ReadCheckpoint(head.Position.Decree)
	if !found || checkpoint == nil {
		return Point{}, nil, err
	}
	if end := head.Position.Decree; !mustVerify && end-checkpoint.Position.Decree > maxVerifiedDecreeCount {
		if last, _ := x.ReadEntries(end-1, end, 1); len(last) > 0 {
			return Point{head.Position, last[0].Time}, checkpoint, nil
		}
	}
	head, _, err = x.ReadHead()
	return head, checkpoint, err
}

// ReadEvidence describes the newest restorable position as a survivor, or returns nil if there is none. It also returns the
// size of that position's tables.
func (x *Index) ReadEvidence(mustVerify bool) (*model.Evidence, int64, error) {
	// The operator has accepted the gap of a restore's source.
	if isRestoreSource := x.current.Load().archive.usesVoidCheckpoints; x.IsForked() && !isRestoreSource {
		return nil, 0, ErrForked
	}
	head, checkpoint, err := x.readCheckedHead(mustVerify)
	ranges := x.ListRanges()
	if err != nil || head.Position.Decree == 0 || len(ranges) == 0 {
		return nil, 0, err
	}
	// Every earlier position of the range can be restored too, so a recovery may end before the head.
	first := ranges[len(ranges)-1].First
	evidence := &model.Evidence{
		Partition: x.current.Load().partition, Member: model.Member{Node: model.ArchiveNode},
		Checkpoint: first.Position, CheckpointTime: first.Time, Committed: head.Position,
	}
	if head.Position.Decree > first.Position.Decree {
		evidence.Spans = []model.Span{{First: first.Position.Decree + 1, Last: head.Position, Time: head.Time}}
	} else {
		evidence.Checkpoint, evidence.CheckpointTime = head.Position, head.Time
	}
	return evidence, checkpoint.GetSize(), nil
}

// Donor supplies one replica with checkpoints and entries, as another replica would. It is not safe for concurrent use.
type Donor struct {
	archive *Archive
	record  *model.Record
	// index is kept for as long as it supplies entries. buffered holds those that are read and not yet donated.
	index    *Index
	buffered []model.Entry
}

// NewDonor returns a donor of the history that record describes. It performs no I/O.
func (a *Archive) NewDonor(record *model.Record) *Donor { return &Donor{archive: a, record: record} }

// ProbeStore makes one request, and returns its error. It may run at the same time as ReadDonation.
func (d *Donor) ProbeStore() error {
	_, err := d.archive.FindServer(d.record.Partition)
	return err
}

// DonationRequest asks for the entries after After, up to Through.
type DonationRequest struct {
	After, Through model.Decree
	MaxSize        int
	// Lost lists blocks that a checkpoint should not have. An older checkpoint has their keys.
	Lost []model.LostBlock
}

// ReadDonation returns the first entries of request, or a checkpoint that replaces them, or neither.
func (d *Donor) ReadDonation(request DonationRequest) (checkpoint *model.Manifest, entries []model.Entry, err error) {
	d.buffered = d.buffered[countEntriesThrough(d.buffered, request.After):]
	if len(d.buffered) == 0 || d.buffered[0].PreviousDecree() != request.After {
		if checkpoint, err = d.fillBuffer(request); len(d.buffered) == 0 {
			d.index = nil
			return checkpoint, nil, err
		}
	}
	count := 0
	for size := 0; count < len(d.buffered) && size < request.MaxSize; count++ {
		size += d.buffered[count].Msgsize()
	}
	return nil, d.buffered[:count], nil
}

// fillBuffer leaves the buffer empty if it returns a checkpoint.
func (d *Donor) fillBuffer(request DonationRequest) (checkpoint *model.Manifest, err error) {
	if d.buffered = nil; d.index == nil {
		if d.index, err = d.archive.ReadIndex(d.record.Partition, d.record); err != nil {
			return nil, err
		}
	}
	if checkpoint, err = d.readNext(request); checkpoint != nil || len(d.buffered) > 0 || err != nil {
		return checkpoint, err
	}
	// The way around a damaged object may lead further, and the evidence has taken it.
	if _, _, err := d.index.readCheckedHead(false); err != nil {
		return nil, err
	}
	return d.readNext(request)
}

// readNext prefers entries for a replica that has data.
func (d *Donor) readNext(request DonationRequest) (checkpoint *model.Manifest, err error) {
	if request.After == 0 {
		if checkpoint, err = d.selectCheckpoint(request); checkpoint != nil || err != nil {
			return checkpoint, err
		}
	}
	if d.buffered, err = d.index.ReadEntries(request.After, request.Through, donorReadSize); len(d.buffered) > 0 || err != nil {
		return nil, err
	}
	return d.selectCheckpoint(request)
}

// selectCheckpoint returns the newest checkpoint beyond request.After from which entries lead to request.Through, or else the
// oldest one beyond that, or nil.
func (d *Donor) selectCheckpoint(request DonationRequest) (*model.Manifest, error) {
	ranges := d.index.ListRanges()
	found := slices.IndexFunc(ranges, func(r Range) bool { return r.Last.Position.Decree >= request.Through })
	if found < 0 {
		return nil, nil
	}
	for through := max(request.Through, ranges[found].First.Position.Decree); ; {
		checkpoint, err := d.index.ReadCheckpoint(through)
		if checkpoint == nil || checkpoint.Position.Decree <= request.After {
			return nil, err
		}
		if !slices.ContainsFunc(request.Lost, func(lost model.LostBlock) bool { return needsBlock(checkpoint, lost) }) {
			return checkpoint, nil
		}
		through = checkpoint.Position.Decree - 1
	}
}

func needsBlock(manifest *model.Manifest, block model.LostBlock) bool {
	return slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool { return file.ID == block.File }) ||
		slices.ContainsFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Lost.File == block.File && !gap.Accepted })
}
