package node

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// Bad sectors that take most of a log file suggest a fault of the whole device, which may end. A read-only run donates what
// it can read, is no witness, holds no role, and changes no file but the identity. That keeps all that was known of the
// log, so the next start that can read the sectors continues as if the run had not happened.

// readOnlyRun is the state of such a run.
type readOnlyRun struct {
	// cause is the run's local error.
	cause error
	// intact is the identity that the run would have with all sectors readable.
	intact model.Identity
}

// permitsReadOnlyRun reports whether bad sectors explain all that the log lacks.
func (f *diskFindings) permitsReadOnlyRun() bool {
	return f.log.Loss != nil && f.log.Loss.MayBeBadSectors && f.getIdentity() == &f.stored && f.stored.Version == formatVersion
}

// IsReadOnly reports whether the run changes no data, because bad sectors hide much of its log.
func (n *Node) IsReadOnly() bool { return n.files.readOnly != nil }

// startReadOnlyRun takes the place of the opening of the log.
func (n *Node) startReadOnlyRun(found *diskFindings, protection *protectedFS) {
	cause := fmt.Errorf("%v. The node changes no data: restart it once the sectors are readable, or after creating the empty file %q in "+
		"the data directory: %w", found.log.Loss, AcceptFile, syscall.EROFS)
	endLSN := found.expected.MinLastLSN
	intact := deriveIdentity(&found.stored, &found.logged, &n.options, wal.Replay{ID: found.stored.LogID, LastLSN: endLSN}, found.highestTailEpoch)
	intact.Stopped, intact.LastLSN = found.expected.IsEndKnown && intact.TailEpoch == found.stored.TailEpoch, uint64(endLSN)
	if intact.LoggedRun != found.stored.Run { // The newest run's record may be in the bad sectors.
		intact.LoggedRun = getLoggedRun(&found.stored, intact.LastLSN)
	}
	protection.data, n.files.readOnly = vfs.NewReadOnly(protection.FS), &readOnlyRun{cause, intact}
	n.log.Log = wal.NewReadOnlyLog(protection.data, found.log.LastLSN, cause)
	n.finishReplay(found)
	n.log.damaged = false
	current := &n.identity.current
	current.LastRun, current.Generation, current.LastRunEnd = intact.LastRun, intact.Generation, 0
	current.ShortRun, current.ShortLSN = intact.ShortRun, intact.ShortLSN
	current.EarlierRuns, current.EpochRuns, current.RunEnds = intact.EarlierRuns, intact.EpochRuns, intact.RunEnds
	current.IsReadOnly = true
}

// getIdentityToStore returns the current identity, in a read-only run with the intact log's state.
func (n *Node) getIdentityToStore() model.Identity {
	identity := n.identity.current
	if n.IsReadOnly() {
		intact := &n.files.readOnly.intact
		identity.TailEpoch, identity.UnboundedEpoch, identity.TrustFsync = intact.TailEpoch, intact.UnboundedEpoch, n.identity.stored.TrustFsync
		identity.Stopped, identity.LastLSN, identity.LogID, identity.LoggedRun = intact.Stopped, intact.LastLSN, intact.LogID, intact.LoggedRun
	}
	return identity
}

// protectedFS lets a start make every file read-only, except for the identity.
type protectedFS struct {
	vfs.FS
	// data serves the other files. Only Start changes it.
	data vfs.FS
}

func (p *protectedFS) selectFS(name string) vfs.FS {
	if name == "." || strings.HasPrefix(name, identityFile) {
		return p.FS
	}
	return p.data
}

func (p *protectedFS) Create(name string) (vfs.File, error) { return p.selectFS(name).Create(name) }
func (p *protectedFS) Open(name string) (vfs.File, error)   { return p.selectFS(name).Open(name) }
func (p *protectedFS) Remove(name string) error             { return p.selectFS(name).Remove(name) }
func (p *protectedFS) MakeDirectory(name string) error      { return p.selectFS(name).MakeDirectory(name) }
func (p *protectedFS) SyncDirectory(name string) error      { return p.selectFS(name).SyncDirectory(name) }

func (p *protectedFS) Rename(oldName, newName string) error {
	return p.selectFS(oldName).Rename(oldName, newName)
}
