package backlog

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// The log already has every entry, so an item costs no write until a reclamation, which copies it to the side file. A replay
// releases the entries again at each checkpoint, and a removal record ends the item.

// maxPayloadSize is the size after which an item continues in another record.
const maxPayloadSize = 256 << 10

// TakeRemovalRecords returns a log header for each item that has left since the last call. Losing one only repeats an upload.
func (b *Backlog) TakeRemovalRecords() (headers []*model.LogHeader) {
	for _, key := range b.removed {
		headers = append(headers, &model.LogHeader{Backlog: &model.BacklogHeader{Partition: key.partition, Last: key.last}})
	}
	b.removed = nil
	return headers
}

// NewStartRecord returns the log header that removes every earlier item: those of the time without an archive have no removal record.
func NewStartRecord() *model.LogHeader { return &model.LogHeader{Backlog: &model.BacklogHeader{}} }

// EncodeRecords returns the records that keep items, a result of ListItems, in a side file.
func EncodeRecords(items []replica.ReleasedEntries, isFeed bool) (records []wal.Record) {
	for _, kept := range items {
		header := model.Append(nil, &model.LogHeader{Backlog: &model.BacklogHeader{Partition: kept.Partition, Last: getKey(&kept).last, After: &kept.After, IsFeed: isFeed}})
		var payload []byte
		for index := range kept.Entries {
			if payload = model.Append(payload, &kept.Entries[index]); len(payload) >= maxPayloadSize || index == len(kept.Entries)-1 {
				records, payload = append(records, wal.Record{Header: header, Payload: payload}), nil
			}
		}
	}
	return records
}

// Replay rebuilds a Backlog from the log.
type Replay struct {
	items map[itemKey]*replica.ReleasedEntries
}

// findItem returns nil for an item that has a removal record.
func (p *Replay) findItem(key itemKey) *replica.ReleasedEntries {
	found, isKnown := p.items[key]
	if !isKnown {
		if p.items == nil {
			p.items = map[itemKey]*replica.ReleasedEntries{}
		}
		found = &replica.ReleasedEntries{Partition: key.partition}
		p.items[key] = found
	}
	return found
}

// ReplayCheckpoint precedes the replay of a state of r that has the checkpoint next.
func (p *Replay) ReplayCheckpoint(r *replica.Replica, next *model.Manifest) {
	entries := r.GetCommittedEntries()
	count := countEntriesThrough(entries, next.Position.Decree)
	if count == 0 {
		return
	}
	if found := p.findItem(itemKey{r.GetPartition(), next.Position}); found != nil {
		found.After, found.Entries = r.GetManifest().Position, entries[:count:count]
	}
}

// ReplayRecord applies a record whose header is stored. It keeps payload.
func (p *Replay) ReplayRecord(stored *model.BacklogHeader, payload []byte) {
	if stored.IsStart() {
		clear(p.items)
		return
	}
	key := itemKey{stored.Partition, stored.Last}
	found := p.findItem(key)
	if stored.After == nil || found == nil {
		p.items[key] = nil
		return
	}
	var err error
	for found.After = *stored.After; err == nil && len(payload) > 0; {
		var entry model.Entry
		payload, err = entry.UnmarshalMsg(payload)
		found.Entries = append(found.Entries, entry)
	}
}

// BuildBacklog returns the items whose digests prove them intact.
func (p *Replay) BuildBacklog() (b Backlog) {
	for key, found := range p.items {
		if found != nil && len(found.Entries) > 0 && getKey(found) == key && isChained(found) {
			for index := range found.Entries {
				found.Size += int64(found.Entries[index].GetSize())
			}
			b.AddEntries(*found, 0)
		}
	}
	slices.SortFunc(b.items, func(a, b item) int {
		return cmp.Or(comparePositions(getKey(&a.ReleasedEntries).last, getKey(&b.ReleasedEntries).last), cmp.Compare(a.Partition, b.Partition))
	})
	return b
}

func isChained(released *replica.ReleasedEntries) bool {
	previous := released.After
	for index := range released.Entries {
		entry := &released.Entries[index]
		if entry.PreviousDecree() != previous.Decree || entry.Digest != entry.ComputeDigest(released.Partition, previous.Digest) {
			return false
		}
		previous = entry.Position()
	}
	return true
}
