package node

import (
	"errors"
	"fmt"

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
		counts.Checked++
		if degraded || identityErr != nil {
			identityDamaged = true
			counts.Repaired++
		}
		err = errors.Join(err, n.scrubQuarantine(&counts))
	}, func() {
		counts.Total, n.log.damaged = counts.Checked, n.log.damaged || logDamaged
		if identityDamaged && !n.identity.writing && n.isActive() {
			n.writeIdentity(func() {})
		}
		done(counts, err)
	})
}

func (n *Node) scrubQuarantine(counts *proto.ScrubCounts) error {
	names, err := quarantine.List(n.options.FS)
	for _, name := range names {
		counts.Checked++
		if data, degraded, readErr := quarantine.Read(n.options.FS, name); readErr != nil {
			counts.Unrepairable++
			err = errors.Join(err, fmt.Errorf("%w; remove its file to clear this", readErr))
		} else if degraded {
			counts.Repaired++
			err = errors.Join(err, quarantine.Write(n.options.FS, name, data))
		}
	}
	return err
}
