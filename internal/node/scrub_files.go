package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/quarantine"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// scrubNodeFiles verifies the log, the identity and the quarantine, and starts to rewrite what is damaged.
// It counts sectors of the log, and whole files otherwise.
func (n *Node) scrubNodeFiles(done func(proto.ScrubCounts, error)) {
	var counts proto.ScrubCounts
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

func (n *Node) scrubQuarantine(counts *proto.ScrubCounts) error {
	names, err := quarantine.List(n.options.FS)
	for _, name := range names {
		data, degraded, itemErr := quarantine.Read(n.options.FS, name)
		switch {
		case isDamaged(itemErr):
			counts.Checked++
			counts.Unrepairable++
			itemErr = fmt.Errorf("%w; remove its file to clear this", itemErr)
		case itemErr != nil:
		case degraded:
			if itemErr = quarantine.Write(n.options.FS, name, data); itemErr == nil {
				counts.Repaired++
			}
			fallthrough
		default:
			counts.Checked++
		}
		err = errors.Join(err, itemErr)
	}
	return err
}
