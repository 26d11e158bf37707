package kv

import (
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// An approved loss removes table keys or entries without regard to collections. It also changes the partition's loss mark. A collection
// whose header has another mark is used only once its records have been found to match the header's checksum. Later writes keep a
// complete collection complete, and are refused on any other, so that verdict holds until the next approval.

// maxVerdictCount is the number of verdicts at which a machine forgets them. The next write of a collection stores the verdict.
const maxVerdictCount = 1024

// historyScope identifies a history that only grows, and loses no record.
type historyScope struct {
	lossMark uint64
	ballot   model.Ballot
}

// verdictCache maps the element prefixes of collections to whether they are complete.
type verdictCache struct {
	scope      historyScope
	isComplete map[string]bool
}

// collectionCheck compares the records of one collection with its header.
type collectionCheck struct {
	scope     historyScope
	prefix    []byte
	valueType model.ValueType
	// logged holds the names that the log writes, and expected the checksum of the stored records with any other name.
	logged     map[string]bool
	expected   uint64
	isComplete bool
}

func (m *Machine) getHistoryScope() historyScope {
	return historyScope{m.log.GetLossMark(), m.log.GetBallot()}
}

func (m *Machine) findVerdict(prefix []byte) (isComplete, isKnown bool) {
	if m.verdicts.scope != m.getHistoryScope() {
		return false, false
	}
	isComplete, isKnown = m.verdicts.isComplete[string(prefix)]
	return isComplete, isKnown
}

func (m *Machine) addVerdicts(checks []*collectionCheck) {
	if len(checks) == 0 || checks[0].scope != m.getHistoryScope() {
		return
	}
	if m.verdicts.scope != checks[0].scope || len(m.verdicts.isComplete) >= maxVerdictCount {
		m.verdicts = verdictCache{checks[0].scope, make(map[string]bool)}
	}
	for _, check := range checks {
		m.verdicts.isComplete[string(check.prefix)] = check.isComplete
	}
}

// addCheck takes the checksum of the collection's header at the end of the log.
func (r *tableReads) addCheck(m *Machine, collection transaction.Collection, entries []model.Entry, logged *sortedElements, checksum uint64) {
	check := &collectionCheck{
		scope: m.getHistoryScope(), prefix: append([]byte{}, collection.Prefix...), valueType: collection.Type, logged: logged.collectNames(), expected: checksum,
	}
	if logged != nil {
		logged.puts.Scan(func(name string, newest location) bool {
			check.expected -= model.HashElement(collection.Type, []byte(name), newest.getOperation(entries).Value)
			return true
		})
	}
	r.checks = append(r.checks, check)
}

func (c *collectionCheck) run(store *table.Store, partition model.PartitionID, manifest *model.Manifest) error {
	var checksum uint64
	_, err := store.VisitElements(partition, manifest, getElementRange(c.prefix, &transaction.Range{}), func(key, value []byte) bool {
		if name := key[len(c.prefix):]; !c.logged[string(name)] {
			checksum += model.HashElement(c.valueType, name, value)
		}
		return true
	})
	c.isComplete = checksum == c.expected
	return err
}
