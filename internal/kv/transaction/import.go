package transaction

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// importingError is the ErrIncomplete of a collection that an import has not finished.
type importingError struct{ key string }

func (e importingError) Error() string {
	return fmt.Sprintf("an import has not finished the collection %q; wait for it, run it again, or delete the key", e.key)
}

func (importingError) Is(target error) bool { return target == ErrIncomplete }

// refuseImporting fails the transaction, and returns true, if an import has not finished the key.
func (k *Key) refuseImporting() bool {
	if k.GetImportTag() != 0 {
		k.transaction.Fail(importingError{string(k.name)})
	}
	return k.header.ImportTag != 0
}

// GetImportTag returns the model.CollectionHeader.ImportTag of a collection, and 0 for any other key.
func (k *Key) GetImportTag() uint64 {
	k.load()
	return k.header.ImportTag
}

// SetImportTag stores the model.CollectionHeader.ImportTag of a collection.
func (k *Key) SetImportTag(tag uint64) {
	if k.GetType().IsCollection() {
		k.header.ImportTag, k.isChanged = tag, true
	}
}

// MustStayDeleted reports whether an import must not create the absent key.
func (k *Key) MustStayDeleted() bool {
	k.load()
	return k.transaction.KeepsDeleted && k.record.IsRemoved
}

// ConfirmSkippedImport records that an import has skipped the key because it exists.
func (k *Key) ConfirmSkippedImport() {
	if k.transaction.ConfirmsExisting {
		k.ConfirmCondition(true)
	}
}

// HasExpired reports whether a key with expiresAt, which is 0 for none, is certainly absent.
func (t *Transaction) HasExpired(expiresAt model.ClusterTime) bool {
	return expiresAt != 0 && t.source.HasPassed(expiresAt)
}
