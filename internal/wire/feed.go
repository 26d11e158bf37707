package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple FeedPosition FeedSubscription FeedRequest FeedElement FeedChange FeedNotice FeedShortage FeedResult FeedResponse
//msgp:replace model.ValueType with:uint8

// The messages of this file use a client connection of their own.

// FeedPosition is what a consumer has received of one partition. The zero FeedPosition precedes the first entry.
type FeedPosition struct {
	model.Position
	Losses model.LossState
	// IsLatest stands for the partition's committed position at the time of the first result. The other fields are then zero.
	IsLatest bool
}

// FeedSubscription asks for what follows From. It replaces the connection's subscription to Partition.
type FeedSubscription struct {
	Partition model.PartitionID
	From      FeedPosition
	// AcceptsGap lets the server skip the entries that it lacks, instead of answering with a FeedShortage.
	AcceptsGap bool
	// Shortage is nil for the partition's server. It asks any other copy for the entries that the server lacks.
	Shortage *FeedShortage
}

// MaxSubscriptionCount is the limit in the tag of FeedRequest.Subscriptions. A node decodes a poll on its event loop.
const MaxSubscriptionCount = 8192

// FeedRequest polls all subscriptions of its connection. The next one follows its FeedResponse.
type FeedRequest struct {
	Subscriptions []FeedSubscription `msg:",limit=8192"`
}

// FeedElement is the new state of one field, member or item.
type FeedElement struct {
	// Name is a field or member. Value belongs to a field or an item, Score to a sorted set, and Position to a list.
	Name      []byte `msg:",zerocopy"`
	Value     []byte `msg:",zerocopy"`
	Score     float64
	Position  int64
	IsDeleted bool
}

// FeedChange is the effect of one entry on one user's key. With model.TypeNone it is a delete.
type FeedChange struct {
	Ballot model.Ballot
	Decree model.Decree
	// Time is model.Entry.Time, less its Disputed.
	Time      int64
	Key       []byte `msg:",zerocopy"`
	Type      model.ValueType
	Value     []byte `msg:",zerocopy"`
	ExpiresAt model.ClusterTime
	// IsUpdate is set if Elements change a collection that exists. Otherwise they are all its elements.
	IsUpdate     bool
	Head, Length int64
	Elements     []FeedElement
}

// FeedNoticeKind tells why a consumer's copy may differ from the partition.
type FeedNoticeKind uint8

// Notice kinds.
const (
	// NoticeGap has decrees whose entries no copy retains.
	NoticeGap FeedNoticeKind = iota
	// NoticeLostDecrees has the decrees of an approved loss.
	NoticeLostDecrees
	// NoticeLostBlocks has the key ranges of approved lost blocks.
	NoticeLostBlocks
	// NoticeDiverged has decrees that the consumer has received, and that the history may lack although no stored approval covers them.
	NoticeDiverged
	// NoticeLostEntries has approved decrees that later entries may build on: model.Record.ListInteriorLosses.
	NoticeLostEntries
)

// FeedNotice is a gap or a loss.
type FeedNotice struct {
	Kind    FeedNoticeKind
	Decrees model.DecreeRange
	// DeliveredThrough is the last of Decrees that the consumer's position had passed, or 0.
	DeliveredThrough model.Decree
	KeyRanges        []model.KeyRange
}

// FeedShortage describes the entries that a partition's server lacks: those through the decree Through. It is zero in the
// result of another copy.
type FeedShortage struct {
	Through model.Decree
	// Ballot is the server's. A copy whose record has a lower one may lack a seal, and supplies nothing.
	Ballot model.Ballot
	// Holders lists the other copies. It is empty in a subscription.
	Holders []model.NodeID
}

// FeedResult advances a subscription from From to To. Notices precede Changes.
type FeedResult struct {
	Partition model.PartitionID
	From, To  FeedPosition
	Notices   []FeedNotice
	Changes   []FeedChange
	// Shortage, unless it is nil, ends the subscription, because the node has nothing that follows To.
	Shortage *FeedShortage
}

// FeedResponse answers a FeedRequest. It omits the subscriptions that have nothing new.
type FeedResponse struct {
	Results []FeedResult
	// Error is a refusal that no retry ends.
	Error string
}
