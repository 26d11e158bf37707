// Package replay puts the writes that approvals have lost back from quarantine.
//
// It sends only the newest lost write of each key, with the condition that the key has not changed since. The primary
// checks that condition and writes in one step, and the write is itself a change, so a repeated replay applies nothing twice.
//
// A key that a lost transaction uses is different: all its lost writes are sent in order, each as a model.Replay. The primary decides
// each one whole, and records it in the same entry.
//
// Each lost write that an item has intact gets exactly one outcome, and only evidence settles it. It is applied only if its key has
// no write above the decree at which an approval has continued the history. It is superseded only by a write that an item can read,
// and changed only by one that repeats no earlier lost write. Any other needs a review, which keeps a purge from deleting it.
package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ErrMissingReport ends a replay that has covered every stored approval, and cannot cover an earlier one.
var ErrMissingReport = errors.New("the quarantine may have lost writes of an approval whose report is no longer stored, " +
	"as after 'salvor meta rebuild'; they are not replayed, so review them with 'salvor quarantine export'")

// Outcome is what a replay did with one lost write.
type Outcome string

// Outcomes.
const (
	// OutcomeApplied is also the outcome of a write that a dry run would apply.
	OutcomeApplied Outcome = "applied"
	// OutcomeMerged: the transaction is applied, except for the assignments that later writes have overwritten.
	OutcomeMerged Outcome = "merged"
	// OutcomePresent: the key has changed since, and has the write's value and expiry, as after an earlier replay.
	OutcomePresent Outcome = "already_present"
	// OutcomeChanged: the key has been written or deleted since.
	OutcomeChanged Outcome = "changed_since"
	// OutcomeSuperseded: the quarantine has a later lost write of the key.
	OutcomeSuperseded Outcome = "superseded"
	// OutcomeExcluded: the write was in flight, and Options.CommittedOnly is set.
	OutcomeExcluded Outcome = "excluded"
	// OutcomeUnproven: the write is uncommitted under an earlier primary, so its client may have been told that it failed.
	OutcomeUnproven Outcome = "unproven"
	// OutcomeUndecidable: the partition no longer shows whether the key has been deleted since, or whether its last
	// change is only the replay of an older lost write. Or the quarantine no longer shows the key's newest lost write.
	OutcomeUndecidable Outcome = "undecidable"
	// OutcomeDamaged: no node has the write's value, or the key is in a lost block.
	OutcomeDamaged Outcome = "damaged"

	// OutcomeNotInQuarantine: an approved report lists the key, and no item has a write of it. Run never reports this or the next two.
	OutcomeNotInQuarantine Outcome = "not_in_quarantine"
	// OutcomeKeysUnknown: an approved report has decrees that no item has and whose keys are unknown, or is no longer stored.
	OutcomeKeysUnknown Outcome = "keys_unknown"
	// OutcomeLostBlock: an approved report has a lost block, whose range starts at the key.
	OutcomeLostBlock Outcome = "lost_block"
)

// Outcomes lists every Outcome of Run, in the order of a report.
var Outcomes = []Outcome{
	OutcomeApplied, OutcomeMerged, OutcomePresent, OutcomeChanged, OutcomeSuperseded,
	OutcomeExcluded, OutcomeUnproven, OutcomeUndecidable, OutcomeDamaged,
}

// NeedsReview reports whether the write may still be missing, although no replay can apply it.
func (o Outcome) NeedsReview() bool {
	return o == OutcomeUnproven || o == OutcomeUndecidable || o == OutcomeDamaged
}

// Result describes one lost write.
type Result struct {
	Key       api.Text `json:"key"`
	Operation string   `json:"operation"`
	// Decree is 0 where a checkpoint does not tell it.
	Decree model.Decree `json:"decree"`
	// Committed is false for a write in flight, which may or may not have been acknowledged.
	Committed bool    `json:"committed"`
	Outcome   Outcome `json:"outcome"`
	// MaskedFile is the table of the key's approved block, if an item is proven to have its newest value.
	MaskedFile string `json:"masked_file,omitempty"`
	// OtherKeys and Reason belong to a transaction.
	OtherKeys []api.Text `json:"other_keys,omitempty"`
	Reason    string     `json:"reason,omitempty"`
}

// ListKeys returns Key and OtherKeys.
func (r *Result) ListKeys() []api.Text { return append([]api.Text{r.Key}, r.OtherKeys...) }

// Quarantine reads quarantine items. *admin.Client is one.
type Quarantine interface {
	GetQuarantinePage(ctx context.Context, node, name string, cursor []byte) (*api.QuarantinePage, error)
}

// Store is the cluster's keys. *router.Router is one.
type Store interface {
	Execute(ctx context.Context, request router.Request) (*wire.Response, error)
	ScanPartition(ctx context.Context, cursor router.Cursor, limit int) (*wire.Response, error)
}

// Options describes the replay of one partition.
type Options struct {
	Quarantine Quarantine
	Store      Store
	Partition  model.PartitionID
	// Approvals, MissingReports and Items are those of Partition.
	Approvals             []api.Event
	MissingReports        *api.MissingReports
	Items                 []api.QuarantineItem
	DryRun, CommittedOnly bool
	// AppliesPartialTransactions applies what a checkpoint has of a transaction, even if a lost block may have another of its keys.
	AppliesPartialTransactions bool
	// Report receives each result. Its error ends the replay.
	Report func(Result) error
}

// lossReplay replays the writes that the approvals of one partition have lost.
type lossReplay struct {
	*Options
	// entriesByKey holds the lost log entries of each key, newest first.
	entriesByKey map[string][]*candidate
	// pending holds the writes that have yet to be sent or reported. At most one of each key is applied.
	pending []candidate
	// orderedKeys holds the keys whose lost writes are all sent, as transactions.
	orderedKeys map[string]bool
	// resends is sorted by decree.
	resends []resend
	// hasLostWrite holds the keys for which replayWrites has reported a write, if it has preceded replayMaskedKeys.
	hasLostWrite map[string]bool
}

// Run replays the newest lost write of each key, among the entries and checkpoints of all items. That need not be a write
// of the newest approval: a later approval may lose earlier decrees.
func Run(ctx context.Context, options *Options) error {
	r := &lossReplay{Options: new(*options), entriesByKey: map[string][]*candidate{}, orderedKeys: map[string]bool{}, hasLostWrite: map[string]bool{}}
	missing := options.MissingReports
	if missing != nil && slices.ContainsFunc(options.Items, func(item api.QuarantineItem) bool {
		return missing.HasBlocks || missing.LastDecree != 0 && min(item.FirstDecree, item.LastDecree) <= missing.LastDecree
	}) {
		return cmp.Or(r.replayWrites(ctx), ErrMissingReport)
	}
	if r.findLoss(func(loss *api.Loss) bool { return len(loss.KeyRanges) > 0 }) == nil {
		return r.replayWrites(ctx)
	}
	// A masked key is the state on which the later lost writes build, and its replay counts as an earlier one for those.
	if r.findLoss(func(loss *api.Loss) bool { return loss.LastBallot != 0 || loss.IsOpen() }) == nil {
		if err := r.replayMaskedKeys(ctx); err != nil {
			return err
		}
		return r.replayWrites(ctx)
	}
	// The decrees of another branch do not order a lost write against a masked key.
	r.Report = func(result Result) error {
		for _, key := range result.ListKeys() {
			r.hasLostWrite[string(key)] = true
		}
		return options.Report(result)
	}
	if err := r.replayWrites(ctx); err != nil {
		return err
	}
	r.Report = options.Report
	return r.replayMaskedKeys(ctx)
}

func (r *lossReplay) replayWrites(ctx context.Context) error {
	entries, err := r.readEntries(ctx)
	if err != nil {
		return err
	}
	r.addTransactionKeys(entries)
	checkpoints, keysByDecree := r.listCheckpoints(), map[model.Decree]string{}
	for _, c := range checkpoints {
		if err := r.readOwnedRecords(ctx, c, keysByDecree); err != nil {
			return err
		}
	}
	if err := r.findResends(ctx, r.listLookups(entries, checkpoints)); err != nil {
		return err
	}
	isOrdered := func(entry *candidate) bool { return r.orderedKeys[string(entry.Key)] }
	plainEntries := slices.DeleteFunc(slices.Clone(entries), isOrdered)
	r.indexEntries(plainEntries)
	if err := r.replayCheckpoints(ctx, checkpoints); err != nil {
		return err
	}
	if err := r.replayEntries(ctx, plainEntries); err != nil {
		return err
	}
	copies, sources, err := r.listCopies(ctx, checkpoints)
	if err != nil {
		return err
	}
	transactions := r.listTransactions(slices.DeleteFunc(entries, func(entry *candidate) bool { return !isOrdered(entry) }), sources, copies)
	if err := r.prepareSources(ctx, sources, transactions); err != nil {
		return err
	}
	return r.replayTransactions(ctx, transactions)
}

// findLoss returns the oldest approved loss that matches, or nil. Later ones may cover its decrees again.
func (r *lossReplay) findLoss(matches func(*api.Loss) bool) *api.Loss {
	for _, approval := range r.Approvals {
		if approval.Loss != nil && matches(approval.Loss) {
			return approval.Loss
		}
	}
	return nil
}

// findApproval returns the approval of loss, which is a result of findLoss.
func (r *lossReplay) findApproval(loss *api.Loss) *api.Event {
	return &r.Approvals[slices.IndexFunc(r.Approvals, func(approval api.Event) bool { return approval.Loss == loss })]
}

func (r *lossReplay) findLossOfWrite(ballot model.Ballot, decree model.Decree) *api.Loss {
	return r.findLoss(func(loss *api.Loss) bool { return loss.HasReceipt(ballot, decree) })
}

// listApprovedBlocks returns each approved lost block whose keys an item may have, in some version.
func (r *lossReplay) listApprovedBlocks() (ranges []api.KeyRange) {
	for _, approval := range r.Approvals {
		if approval.Loss != nil && slices.ContainsFunc(r.Items, func(item api.QuarantineItem) bool {
			return item.FirstDecree <= approval.Loss.BestCopy.Decree
		}) {
			ranges = append(ranges, approval.Loss.KeyRanges...)
		}
	}
	return ranges
}

func (r *lossReplay) reportApprovedBlocks() error { return r.reportBlocks(r.listApprovedBlocks()) }

func (r *lossReplay) reportBlocks(ranges []api.KeyRange) error {
	for _, keys := range ranges {
		if err := r.Report(Result{Key: keys.Start, Operation: api.OperationDamaged, Committed: true, Outcome: OutcomeDamaged}); err != nil {
			return err
		}
	}
	return nil
}
