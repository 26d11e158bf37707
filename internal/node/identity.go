package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

const (
	identityFile = "identity"
	// formatVersion covers the identity file and the headers of log records.
	formatVersion = 1
)

// Mark is the high-water mark of a node's log, in memory that survives a process crash and not a reboot.
type Mark interface {
	// Load returns the stored mark, or run 0 when this boot has none.
	Load() (proto.RunID, wal.LSN)
	Store(proto.RunID, wal.LSN)
}

// phase is the progress of a run's registration (I5).
type phase uint8

const (
	// phaseCompleting repeats the registration that an earlier run stored.
	phaseCompleting phase = iota
	// phaseStoring syncs this run's registration.
	phaseStoring
	phaseRegistering
	phaseRegistered
	// phaseLeft follows the heartbeat that gives up the lease.
	phaseLeft
)

type identityState struct {
	phase phase
	// stored is the identity that the run found on disk, and current is its own.
	stored, current proto.Identity
	// newest is the newest revision in the log.
	newest proto.Revision
	// replaces is the registered run that this one does not continue, once that is known.
	replaces         proto.RunID
	startup          proto.Startup
	unidentifiedLoss bool
	writing          bool
}

func (s *identityState) noteRevision(revision proto.Revision) {
	if revision.IsAfter(s.newest) {
		s.newest = revision
	}
}

// saveRevision stores the newest revision that the run has seen. A later run shows it to the metadata
// service, which so learns if it was rolled back.
func (n *Node) saveRevision() {
	if n.lease.applied.IsAfter(n.identity.newest) {
		n.identity.newest = n.lease.applied
		n.appendRecord(&proto.LogHeader{Revision: &n.identity.newest}, nil)
	}
}

// readIdentity returns the stored identity, or the zero Identity when there is none.
func readIdentity(fileSystem vfs.FS, logger *slog.Logger) (identity proto.Identity, err error) {
	data, _, err := vfs.ReadMirrored(fileSystem, identityFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return identity, nil
	case errors.Is(err, vfs.ErrCorrupt):
		logger.Error("both copies of the identity are corrupt, so the node starts a new generation")
		return identity, nil
	case err != nil:
		return identity, err
	}
	if err := proto.Decode(data, &identity); err != nil {
		return identity, fmt.Errorf("identity file: %w", err)
	}
	if identity.Version != formatVersion {
		return identity, fmt.Errorf("the data directory has format version %d, and this program reads version %d",
			identity.Version, formatVersion)
	}
	return identity, nil
}

// deriveIdentity returns a new run's identity. Unless something other than the log shows where the log
// ended, it starts a new tail epoch, which leaves every replica unverified across all later restarts.
func deriveIdentity(stored proto.Identity, options *Options, replay wal.Replay, highestTailEpoch uint64) proto.Identity {
	identity := proto.Identity{
		Version: formatVersion, ClusterID: options.ClusterID, Name: options.Address.Name,
		LastRun: stored.Run, Run: options.NewRun, Generation: stored.Generation, TrustFsync: options.TrustFsync,
		TailEpoch: stored.TailEpoch, UnboundedEpoch: stored.UnboundedEpoch,
	}
	markRun, markLSN := options.Mark.Load()
	var verified bool
	switch {
	case stored.Version == 0 || replay.UnidentifiedLoss:
	case stored.Stopped:
		verified = wal.LSN(stored.LastLSN) <= replay.LastLSN
	case markRun != 0 && (markRun == stored.Run || markRun == stored.LastRun):
		verified = markLSN <= replay.LastLSN
	default:
		verified = stored.TrustFsync
	}
	if !verified {
		identity.TailEpoch = max(stored.TailEpoch, highestTailEpoch) + 1
	}
	if replay.UnidentifiedLoss {
		identity.UnboundedEpoch = identity.TailEpoch
	}
	return identity
}

// writeIdentity stores the current identity, and calls done if that succeeds.
func (n *Node) writeIdentity(done func()) {
	data := proto.Append(nil, &n.identity.current)
	n.identity.writing = true
	n.runDiskWork("store the identity", func() error { return vfs.WriteMirrored(n.options.FS, identityFile, data) }, func() {
		n.identity.writing = false
		done()
	})
}

// runDiskWork runs work in the background, and then done. A failure takes the node out of service.
func (n *Node) runDiskWork(description string, work func() error, done func()) {
	var err error
	n.driver.Go(func() { err = work() }, func() {
		if err != nil {
			n.exitRun(fmt.Errorf("%s: %w", description, err))
		} else if !n.exited {
			done()
		}
	})
}

func (n *Node) beginRegistration() {
	if stored := &n.identity.stored; stored.Run == 0 || stored.Registered {
		n.storeRegistration()
		return
	}
	// The earlier run may have been killed before its identity was durable.
	n.identity.phase = phaseStoring
	n.runDiskWork("sync the identity", func() error { return n.options.FS.SyncDirectory(".") }, func() {
		n.identity.phase = phaseCompleting
		n.sendRegistration()
	})
}

func (n *Node) storeRegistration() {
	n.identity.phase = phaseStoring
	if current := &n.identity.current; current.TailEpoch == n.identity.stored.TailEpoch {
		// A crash on either side of the write finds a mark of one of the identity's two runs.
		n.options.Mark.Store(current.LastRun, n.log.durable)
	}
	n.writeIdentity(func() {
		n.options.Mark.Store(n.identity.current.Run, n.log.durable)
		n.identity.phase = phaseRegistering
		n.sendRegistration()
	})
}

// sendRegistration sends the registration that the run awaits an answer to, if any.
func (n *Node) sendRegistration() {
	identity := &n.identity.current
	switch n.identity.phase {
	case phaseCompleting:
		identity = &n.identity.stored
	case phaseRegistering:
	default:
		return
	}
	request := &proto.Register{
		Address: n.options.Address, LastRun: identity.LastRun, Replaces: n.identity.replaces,
		Stored: n.identity.phase == phaseCompleting, Newest: n.identity.newest, Startup: n.identity.startup,
	}
	request.Address.Run = identity.Run
	n.driver.SendMeta(request)
}

func (n *Node) handleRegistered(reply *proto.Registered) {
	state := &n.identity
	switch {
	case state.phase == phaseCompleting && reply.Run == state.stored.Run:
		n.storeRegistration()
	case reply.Run != state.current.Run:
	case reply.Refusal != "":
		n.exitRun(fmt.Errorf("the metadata service refused this run: %s", reply.Refusal))
	case state.phase == phaseRegistering && reply.Current != reply.Run:
		state.replaces = reply.Current
		n.sendRegistration()
	case state.phase == phaseRegistering:
		state.phase, state.current.Generation, state.current.Registered = phaseRegistered, reply.Generation, true
		n.options.Logger.Info("registered", "generation", reply.Generation, "replicas", len(n.replicas),
			"tail_verified", state.current.TailEpoch == state.stored.TailEpoch)
		if state.unidentifiedLoss {
			for _, r := range n.replicas {
				r.DiscardUnchainedEntries()
			}
		}
		n.sendHeartbeat(n.driver.Now())
		n.writeIdentity(func() {})
	}
}
