package sim

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// committedEntry is an entry that some metadata service has committed. The entries of all services form a tree.
type committedEntry struct {
	revision model.Revision
	// lineage ends at revision.
	lineage model.Lineage
	// parent is nil for the first entry, and after a forced rebuild, which continues no log.
	parent *committedEntry
	// roster is nil before model.LineageVersion.
	roster *model.Roster
	// holders has the names of the nodes that have acknowledged the entry, or a snapshot that includes it.
	holders     map[string]bool
	isConfirmed bool
	// isAssigned is set once an assignment with its revision has reached a node.
	isAssigned bool
	isHalted   bool
}

// confirmationMonitor derives from the holders' replies which entries are confirmed. It runs in scripts too.
type confirmationMonitor struct {
	entries map[model.Revision]*committedEntry
	// tip is the last entry of the members' log, and lastConfirmed the end of the sequence of confirmed entries. Each may be nil.
	tip, lastConfirmed *committedEntry
	// hasUnheldAssignment is set once a node has applied an unconfirmed entry that it could not store.
	hasUnheldAssignment bool
}

// isAncestorOf reports whether e is descendant or precedes it in its log.
func (e *committedEntry) isAncestorOf(descendant *committedEntry) bool {
	for descendant != nil && descendant != e {
		descendant = descendant.parent
	}
	return descendant == e
}

func (e *committedEntry) findRoot() *committedEntry {
	for e.parent != nil {
		e = e.parent
	}
	return e
}

// lacksConfirmedEntry reports whether the log that ends with last omits a confirmed entry, without a forced rebuild in between.
func (m *confirmationMonitor) lacksConfirmedEntry(last *committedEntry) bool {
	return !m.lastConfirmed.isAncestorOf(last) && m.lastConfirmed.findRoot() == last.findRoot()
}

// HasConfirmedBranches reports whether the holders have confirmed two entries of which no lineage has both.
func (c *Cluster) HasConfirmedBranches() bool {
	for _, entry := range c.confirmations.entries {
		for _, other := range c.confirmations.entries {
			if entry.isConfirmed && other.isConfirmed && entry.roster != nil && other.roster != nil &&
				!entry.lineage.Contains(other.revision) && !other.lineage.Contains(entry.revision) {
				return true
			}
		}
	}
	return false
}

// GetLastConfirmed returns the revision that the holders have confirmed last, on any branch, or the zero Revision.
func (c *Cluster) GetLastConfirmed() model.Revision {
	if c.confirmations.lastConfirmed == nil {
		return model.Revision{}
	}
	return c.confirmations.lastConfirmed.revision
}

// isUnconfirmed reports whether a service has committed record, which may be nil, and no quorum holds it.
func (m *confirmationMonitor) isUnconfirmed(record *model.Record) bool {
	return record != nil && m.entries[record.Revision] != nil && !m.entries[record.Revision].isConfirmed
}

// hasQuorum reports whether holders satisfy each set of roster.
func hasQuorum(roster *model.Roster, holders map[string]bool) bool {
	return roster != nil && !slices.ContainsFunc(roster.ListSets(), func(set *model.QuorumSet) bool {
		count, rackCounts := 0, make(map[string]int)
		for _, node := range set.Nodes {
			if holders[node.Name] && (set.RackCap == 0 || rackCounts[node.Rack] < set.RackCap) {
				rackCounts[node.Rack]++
				count++
			}
		}
		return count < set.Quorum
	})
}

// addCommittedEntry adds the entry that has just been committed to the tree. It requires that a proven rebuild keeps every confirmed entry.
func (c *Cluster) addCommittedEntry() {
	m, state := &c.confirmations, c.GetState()
	entry := &committedEntry{revision: state.Applied, lineage: state.Lineage, parent: m.tip, roster: state.Roster, holders: map[string]bool{}}
	if kind, isRebuild := c.findRebuildKind(); isRebuild && kind == model.LeadershipForcedRebuild {
		entry.parent = nil
	} else if isRebuild {
		entry.parent = m.entries[state.Lineage.Earlier[len(state.Lineage.Earlier)-1].GetLastRevision()]
		if m.lacksConfirmedEntry(entry) {
			c.failf("the proven rebuild lacks the confirmed revision %v", m.lastConfirmed.revision)
		}
	}
	if entry.isHalted = c.IsHalted(); entry.isHalted && (m.tip == nil || !m.tip.isHalted) {
		c.checkHalt()
	}
	m.entries[entry.revision], m.tip, entry.isConfirmed = entry, entry, entry.roster == nil
}

// checkHalt requires, also outside the fault model, that the log of a service that halts lacks an entry that has reached a node. An
// unconfirmed entry does not count if it is of an earlier epoch, or of a forced rebuild above the log's. Nor does any entry of an
// earlier epoch that the reports of a forced rebuild cover.
func (c *Cluster) checkHalt() {
	state := c.GetState()
	for revision, entry := range c.confirmations.entries {
		isForced := slices.ContainsFunc(entry.lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool { return rebuild.Epoch == revision.Epoch })
		isLostByTheMembers := revision.Epoch == state.Applied.Epoch || revision.Epoch.IsAfter(state.Applied.Epoch) && (!isForced || state.Roster == nil)
		isReported := state.Applied.Epoch.IsAfter(revision.Epoch) && state.Lineage.HasReportedFrom(state.Lineage.FindFork(&entry.lineage))
		if !state.Contains(revision) && (entry.isConfirmed && !isReported || isLostByTheMembers && (entry.isAssigned || len(entry.holders) > 0)) {
			return
		}
	}
	c.checkError(fmt.Errorf("the service halts, although its log lacks no entry: %s", state.Rollback))
}

// observeHold follows a reply as the named node sends it.
func (c *Cluster) observeHold(name string, reply *wire.HoldReply) {
	if reply.ChunkEnd != 0 && reply.ChunkEnd == reply.Snapshot.Size {
		c.addHolder(name, reply.Snapshot.Revision, model.Revision{})
	}
	if reply.Through != reply.After {
		c.addHolder(name, reply.Through, reply.After)
	}
}

// addHolder notes that the named node holds the entries that follow the revision after, through the revision last.
func (c *Cluster) addHolder(name string, last, after model.Revision) {
	m := &c.confirmations
	if m.entries[last] == nil {
		c.failf("%s holds revision %v, which no service has committed", name, last)
	}
	for entry := m.entries[last]; entry != nil && !entry.isConfirmed && entry.revision != after; entry = entry.parent {
		entry.holders[name] = true
	}
	c.confirmEntries(m.entries[last])
	c.confirmEntries(m.tip)
}

// confirmEntries confirms, in order, the entries through last that a quorum of their own or a later roster holds.
func (c *Cluster) confirmEntries(last *committedEntry) {
	var pending []*committedEntry
	for entry := last; entry != nil && !entry.isConfirmed; entry = entry.parent {
		pending = append(pending, entry)
	}
	for index, entry := range slices.Backward(pending) {
		if !slices.ContainsFunc(pending[:index+1], func(later *committedEntry) bool { return hasQuorum(later.roster, entry.holders) }) {
			return
		}
		c.checkSequence(entry)
	}
}

// checkSequence confirms entry. It requires that the confirmed entries form one sequence between two forced rebuilds.
func (c *Cluster) checkSequence(entry *committedEntry) {
	if last := c.confirmations.lastConfirmed; c.confirmations.lacksConfirmedEntry(entry) {
		c.failf("the revisions %v and %v are both confirmed, and no log has both", last.revision, entry.revision)
	}
	entry.isConfirmed, c.confirmations.lastConfirmed = true, entry
}

// observeAssignment precedes the delivery of assignment to run.
func (c *Cluster) observeAssignment(run *nodeRun, assignment *wire.Assignment) {
	m := &c.confirmations
	if entry := m.entries[assignment.Revision]; entry != nil {
		entry.isAssigned = true
		m.hasUnheldAssignment = m.hasUnheldAssignment || !entry.isConfirmed && !entry.holders[c.Config.Nodes[run.machine.ID].Name]
	}
	for _, record := range assignment.Records {
		if r := run.node.GetReplica(record.Partition); r != nil && !m.isUnconfirmed(r.GetRecord()) {
			run.confirmedCommits[record.Partition] = r.GetProgress().Committed
		}
	}
}

// checkWriteOutcome requires that a replica with an unconfirmed record gives a receipt only for what it had committed before. A lone
// reader may also know of entries that every member of an earlier write set had prepared.
func (c *Cluster) checkWriteOutcome(run *nodeRun, call *Call, response *wire.Response) {
	r := run.node.GetReplica(call.Partition)
	if !call.Operation.IsWrite() || response.Status != wire.StatusOK || r == nil || r.GetRole() != model.RolePrimary {
		return
	}
	if c.confirmations.isUnconfirmed(r.GetRecord()) && response.Decree > run.confirmedCommits[call.Partition] {
		c.failf("%v answers a write of partition %d under the unconfirmed revision %v", run.address, call.Partition, r.GetRecord().Revision)
	}
}
