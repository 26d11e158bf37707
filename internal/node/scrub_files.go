package node

import (
	"errors"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// scrubNodeFiles verifies the log, the identity and the quarantine, and starts to rewrite what is damaged.
// It counts sectors of the log, and whole files otherwise.
func (n *Node) scrubNodeFiles(done func(wire.ScrubCounts, error)) {
	var counts wire.ScrubCounts
	var logDamaged, identityDamaged bool
	var err error
	n.driver.Go(func() {
		counts.Checked, counts.Repaired, err = n.log.Verify()
		logDamaged = counts.Repaired > 0
		_, degraded, identityErr := vfs.ReadMirrored(n.options.FS, identityFile)
		if identityDamaged = degraded || isDamaged(identityErr); identityDamaged {
			counts.Repaired, identityErr = counts.Repaired+1, nil
		}
		if identityErr == nil {
			counts.Checked++
		}
		err = errors.Join(err, identityErr, n.scrubQuarantine(&counts))
	}, func() {
		counts.Total, n.log.damaged = counts.Checked, n.log.damaged || logDamaged
		if identityDamaged && n.isActive() {
			n.writeIdentity(func() {})
		}
		done(counts, err)
	})
}

// isDamaged reports whether err, from reading a mirrored file, shows that its content is lost.
func isDamaged(err error) bool {
	return errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}
