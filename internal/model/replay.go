package model

//msgp:vartuple Replay ReplayGuard ReplayPart ReplayEvidence LaterWrites
//msgp:ignore ReplayResult

// ReplayMode tells what a replay may do with a lost transaction.
type ReplayMode uint8

// Replay modes.
const (
	// ReplayMerge applies appends, increments and assignments to keys that have changed since. Other commands need unchanged keys.
	ReplayMerge ReplayMode = iota
	// ReplayExact needs unchanged keys for every command.
	ReplayExact
	// ReplayLookup only finds an earlier replay or a resend.
	ReplayLookup
)

// Replay makes a Transaction the repetition of a lost one. A key counts as unchanged if only replays of earlier decrees have written it after Since.
type Replay struct {
	// Decree and Branch identify the lost transaction. Branch is the last ballot of a contradiction, whose decrees are used again, or 0.
	Decree Decree
	Branch Ballot
	Since  Decree
	Mode   ReplayMode
	// HasGap is set if an earlier lost write of one of the keys has not been replayed.
	HasGap bool
	// IsCopy is set if the commands copy records of a checkpoint. CounterIndexes lists those whose values may be sums of lost increments.
	IsCopy         bool
	CounterIndexes []int
	Guards         []ReplayGuard
	// Outcome is the lost record of the idempotency ID. From ResendExpiry on, unless that is 0, the record of a resend may have expired.
	Outcome      []byte `msg:",zerocopy"`
	ResendExpiry ClusterTime
	// Following lists further copies, which are applied in the same entry or refused with this one. Their own Following is ignored.
	Following []ReplayPart
	// ResultHash is 1 plus the sum of command.HashCumulativeReply over the lost replies. With 0, the replay checks no input for an expiry.
	ResultHash uint64
	// NeedsEvidence makes the reply to a query a ReplayEvidence.
	NeedsEvidence bool
	// ContinuedThrough is the last decree before the approval of a contradiction, or 0. The writes through it may lack their Inheritance.
	ContinuedThrough Decree
	// LossEnd is the last decree of the transaction's approval, which identifies and orders that. It is 0 in a partition with one approval.
	LossEnd Decree
	// HasKeptState is set if the commands state a value or an expiry that the transaction has only kept or extended from before its loss.
	HasKeptState bool
	// PrecedesOtherLoss is set if a later approval has lost a write of one of the keys. That may have extended an expiry which has passed since.
	PrecedesOtherLoss bool
	// KeptBelow is nonzero for a masked key whose state may lack a lost assignment from that decree on. It needs MaskVersion.
	KeptBelow Decree
}

// ReplayEvidence has the decrees on which the primary bases its decision of a Replay and of those that follow it.
type ReplayEvidence struct {
	// ResendDecree is that of the application's resend, or 0.
	ResendDecree Decree
	LaterWrites  []LaterWrites
}

// LaterWrites is a range of decrees whose writes the primary takes to be newer than the lost write at LostDecree.
type LaterWrites struct{ First, Last, LostDecree Decree }

// ReplayPart is the key and the value of a request whose Transaction has a Replay.
type ReplayPart struct {
	Key, Transaction []byte `msg:",zerocopy"`
}

// ReplayGuard describes a collection that a lost transaction has written.
type ReplayGuard struct {
	Key []byte `msg:",zerocopy"`
	// Incarnation is 0 if a lost write has created the collection.
	Incarnation Decree
	// AbsentNames lists elements that must not exist with a decree at or below Since.
	AbsentNames [][]byte `msg:",zerocopy"`
	// LostIncarnation is the decree of the lost write that has created the collection, or 0.
	LostIncarnation Decree
}

// ReplayResult is the reply to a Replay, which has one such byte for itself and one for each of Following.
type ReplayResult uint8

// Replay results. From ReplayWithheld on, the transaction has not been applied, and may be missing.
const (
	ReplayApplied ReplayResult = iota
	ReplayMerged
	ReplayRepeated
	ReplayResent
	ReplayOverwritten
	ReplayWithheld
	ReplayChangedInput
	ReplayMissingInput
	ReplayReplacedKey
	ReplayUnknownDelete
	ReplayChangedCounter
	ReplayCopiedCounter
	ReplayRemovedElement
	ReplayExpiredID
	ReplayReusedID
	ReplayFailedCommand
	ReplayFollowsEntry
	ReplayNotSuperseded
	ReplayPartlyRepeated
	ReplayInheritedValue
	ReplayInheritedExpiry
	ReplayUnrecordedWrite
	ReplayOtherLoss
	ReplayEmptiedKey
	ReplayCreatedCollection
)

var replayReasons = [...]string{
	ReplayMerged:            "later writes have overwritten some of its assignments, which were omitted",
	ReplayRepeated:          "an earlier replay has applied it",
	ReplayResent:            "the application has sent it again under its idempotency ID",
	ReplayOverwritten:       "later writes have overwritten all of its assignments",
	ReplayWithheld:          "it can be applied only to unchanged keys",
	ReplayChangedInput:      "its effect depends on a key that has changed since",
	ReplayMissingInput:      "its effect depends on an earlier lost write that was not replayed",
	ReplayReplacedKey:       "one of its keys has been deleted, replaced or has expired",
	ReplayUnknownDelete:     "the tables no longer show whether one of its keys or elements was deleted since",
	ReplayChangedCounter:    "a checkpoint has only the value of a counter that has changed since, and not the lost increments",
	ReplayCopiedCounter:     "an earlier replay has copied a counter from a checkpoint, which may include the increment",
	ReplayRemovedElement:    "lost writes have removed or replaced elements, and the checkpoint does not show which commands",
	ReplayExpiredID:         "its keys have changed, and the idempotency ID of a resend may have expired",
	ReplayReusedID:          "other commands have used its idempotency ID since",
	ReplayFailedCommand:     "one of its commands fails on the present value of its key",
	ReplayFollowsEntry:      "an earlier replay has applied log entries, and the checkpoint does not show whether later lost writes undid them",
	ReplayNotSuperseded:     "a lost write replaces or removes a key that has changed since, and that may still hold older content",
	ReplayPartlyRepeated:    "an earlier replay from a checkpoint has applied only some of its keys",
	ReplayInheritedValue:    "a later write, such as an increment, an append or one that its condition has skipped, may have built on the value from before the loss, which the lost write replaces",
	ReplayInheritedExpiry:   "later writes have kept the expiry from before the loss, which the lost write replaces",
	ReplayUnrecordedWrite:   "it may undo a later write that changed nothing, of which there is no record before the approval of a contradiction",
	ReplayOtherLoss:         "another approval has lost a write of one of its keys, and the later of the two lost writes may lack the effect of the earlier one",
	ReplayEmptiedKey:        "lost and later removals may together have emptied the collection, which would have removed its expiry",
	ReplayCreatedCollection: "it imports a key, and later writes that may only have added elements have created a collection there",
}

// String returns the reason for the result. That of ReplayApplied is empty.
func (r ReplayResult) String() string {
	if int(r) >= len(replayReasons) {
		return "the primary has a reason that this version does not know"
	}
	return replayReasons[r]
}
