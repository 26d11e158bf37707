package transfer

import (
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// Get looks up key in manifest, and repairs the bad blocks that it meets. It fails with ErrDamaged if the
// answer depends on a lost block.
func (m *Manager) Get(partition proto.PartitionID, manifest *proto.Manifest, key []byte, done func(value []byte, found bool, err error)) {
	manifest = replaceNil(manifest)
	var value []byte
	var found bool
	m.runRead(partition, manifest, func() (err error) {
		value, found, err = m.store.Get(partition, manifest, key)
		return err
	}, func(err error) { done(value, found, err) })
}

// Scan returns the live keys from start on, in order. It returns fewer than limit only at the end, and
// fails like Get.
func (m *Manager) Scan(
	partition proto.PartitionID, manifest *proto.Manifest, start []byte,
	limit int, withValues bool, done func(pairs []table.Pair, err error),
) {
	manifest = replaceNil(manifest)
	var pairs []table.Pair
	m.runRead(partition, manifest, func() (err error) {
		pairs, err = m.store.Scan(partition, manifest, start, limit, withValues)
		return err
	}, func(err error) { done(pairs, err) })
}

func (m *Manager) runRead(partition proto.PartitionID, manifest *proto.Manifest, work func() error, done func(error)) {
	if m.readPool.isFull() {
		m.runLater(func() { done(ErrOverloaded) })
		return
	}
	unpin := m.pinManifest(partition, manifest)
	m.runWithRepair(&m.readPool, work, func(err error) {
		done(err)
		unpin()
	})
}
