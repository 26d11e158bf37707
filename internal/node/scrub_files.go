package node

import (
	"errors"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// scrubNodeFiles verifies the log, the identity and the quarantine, and starts to rewrite what is damaged.
// It counts sectors of the log, and whole files otherwise.
func (n *Node) scrubNodeFiles(pace ioscheduler.WorkStep, done func(wire.ScrubCounts, error)) {
	n.verifyLogInSteps(n.log.NewVerification(), pace, func(log *wal.Verification, err error) {
		n.scrubOtherFiles(wire.ScrubCounts{Checked: log.CheckedCount, Repaired: log.DamagedCount}, err, done)
	})
}

// verifyLogInSteps finishes verification at pace, and then starts to rewrite a damaged log.
func (n *Node) verifyLogInSteps(verification *wal.Verification, pace ioscheduler.WorkStep, done func(*wal.Verification, error)) {
	var isFinished bool
	var err error
	checkedCount := verification.CheckedCount
	n.driver.Go(func() { isFinished, err = verification.Advance() }, func() {
		if isFinished {
			n.log.damaged = n.log.damaged || verification.DamagedCount > 0
			done(verification, err)
			return
		}
		pace.Size = (verification.CheckedCount - checkedCount) * vfs.SectorSize
		n.env.Tables.Scheduler.PaceWork(pace, func() { n.verifyLogInSteps(verification, pace, done) })
	})
}

// scrubOtherFiles adds the identity and the quarantine to the log's counts and err.
func (n *Node) scrubOtherFiles(counts wire.ScrubCounts, err error, done func(wire.ScrubCounts, error)) {
	var identityDamaged bool
	n.driver.Go(func() {
		_, degraded, identityErr := vfs.ReadMirrored(n.options.FS, identityFile)
		if identityDamaged = degraded || isDamaged(identityErr); identityDamaged {
			counts.Repaired, identityErr = counts.Repaired+1, nil
		}
		if identityErr == nil {
			counts.Checked++
		}
		err = errors.Join(err, identityErr, n.scrubQuarantine(&counts))
	}, func() {
		counts.Total = counts.Checked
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
