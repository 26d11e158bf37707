package marks

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// These bound what one key and one transaction add to the marks, which each holder stores twice.
const (
	maxMarkedKeySize   = 256
	maxMarkedEntrySize = 4 * model.MaxKeySize
)

// sentContent is the content of the marks to one holder.
type sentContent struct {
	// newest is that of the last mark. The outbox refers to it until the batch of events ends.
	newest     model.MarkContent
	unsentKeys []byte
	// keysLSN is the last mark that took unsentKeys.
	keysLSN wal.LSN
}

// AddKeys has the next marks carry the keys of an entry that the node has assigned. It adds all or none, because a report takes those of
// one decree to be complete. It omits an entry with a long key, and those beyond what a holder keeps, so that a mark fits a log record.
func (s *Sender) AddKeys(partition model.PartitionID, entry *model.Entry) {
	known, encoded := model.KnownKey{Ballot: entry.Ballot, Decree: entry.Decree, IsNoWrite: !entry.IsWrite()}, make([]byte, 0, 2*maxMarkedKeySize)
	if known.IsNoWrite {
		encoded = model.AppendMarkedKey(encoded, partition, known)
	}
	for known.Key = range entry.UserKeys() {
		if len(known.Key) > maxMarkedKeySize || len(encoded) > maxMarkedEntrySize {
			return
		}
		encoded = model.AppendMarkedKey(encoded, partition, known)
	}
	for _, holder := range s.holders {
		if content := &holder.content; len(content.newest.Keys)+len(content.unsentKeys) < 2*minKeptKeyBytes {
			content.unsentKeys = append(content.unsentKeys, encoded...)
		}
	}
}

// fillContent gives exchange the content of the mark holder.sent. It precedes the assignment of exchange.Mark.
//
// A record is released only after the holder has confirmed a mark that followed it, so the holder's highest decree of a partition is at
// least the last that the node has acknowledged, whichever marks were lost.
func (s *Sender) fillContent(holder *holderProgress, exchange *wire.MarkExchange) {
	content := &holder.content
	newest := &content.newest
	if newest.Scope = model.MarkScopeUnreleased; holder.confirmed == 0 {
		newest.Scope = model.MarkScopeAll
	}
	newest.Decrees = newest.Decrees[:0]
	for _, r := range s.env.ListReplicas(newest.Scope) {
		newest.Decrees = model.AppendMarkedDecree(newest.Decrees, r.GetPartition(), r.GetLastDecree())
	}
	if holder.sent > content.keysLSN { // A repeated mark has the same keys, since the holder stores only one of the two.
		if exchange.Mark.Grant != holder.Grant { // Otherwise this mark replaces one that has not left.
			newest.Keys = newest.Keys[:0]
		}
		newest.Keys, content.unsentKeys, content.keysLSN = append(newest.Keys, content.unsentKeys...), content.unsentKeys[:0], holder.sent
	}
	exchange.Content = *newest
}
