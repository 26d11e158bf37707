package model

import "slices"

//msgp:vartuple Identity EpochRuns RunEnd

// Identity binds a data directory to a node and to its registration (I5).
type Identity struct {
	Version   int
	ClusterID string
	Name      string
	// LastRun and Run are the stored registration.
	LastRun RunID
	Run     RunID
	// Registered is set once the metadata service is known to have stored Run.
	Registered bool
	// Generation is the node's generation as of the last registration that it knows to be stored.
	Generation Generation
	// TrustFsync is the node's setting in Run.
	TrustFsync bool
	// TailEpoch counts the starts at which the end of the log could not be verified, from 1.
	TailEpoch uint64
	// UnboundedEpoch is the TailEpoch of the last start that found the log to have lost unknown records.
	UnboundedEpoch uint64
	// Stopped is set by a clean shutdown, which acted on no log record after LastLSN.
	Stopped bool
	// LastLSN is a log record that was durable when the identity was stored.
	LastLSN uint64
	// Definition is nil in format version 1, and before the first registration.
	Definition *Definition
	// RunCount counts the runs on this disk, Run included.
	RunCount uint64
	// LoggedRun is the newest run whose LogHeader.Run record is durable, or 0.
	LoggedRun RunID
	// ShortRun is the last run whose log a start found to end before ShortLSN, its known end, or 0. It identifies
	// that log if an operator puts it back.
	ShortRun RunID
	ShortLSN uint64
	// LogID is the wal.Replay.ID of the log, or 0 in format version 1.
	LogID uint64
	// LastRunEnd is the LSN at which the start of Run found the records of LastRun to end.
	LastRunEnd uint64
	// EarlierRuns lists, oldest first, the last runs that LastRun continues.
	EarlierRuns                 []RunID
	StartRevisions, Leaderships RetiredList
	// ServiceEpoch is the highest epoch that the node has accepted.
	ServiceEpoch ServiceEpoch
	// EpochRuns has an element for each of the last values of ServiceEpoch, oldest first.
	EpochRuns []EpochRuns
	// IsReadOnly is set if Run could not read its log, and so has no LastRunEnd.
	IsReadOnly bool
	// RunEnds has the known ends of EarlierRuns. A rebuilt metadata log may name such a run as the registered one.
	RunEnds []RunEnd
}

// RunEnd is the LSN at which the start of the next run found the records of Run to end.
type RunEnd struct {
	Run RunID
	LSN uint64
}

// EpochRuns lists consecutive runs of a disk, oldest first, up to the first that has started after it accepted Epoch. They include
// the last one that the service of the previous epoch has registered, which a later rebuild needs after any number of restarts.
type EpochRuns struct {
	Epoch ServiceEpoch
	Runs  []RunID
}

// MaxEarlierRunCount bounds Identity.EarlierRuns.
const MaxEarlierRunCount = 16

// ListRuns returns a new slice of the last consecutive runs, oldest first.
func (i *Identity) ListRuns() []RunID {
	return slices.DeleteFunc(append(slices.Clone(i.EarlierRuns), i.LastRun, i.Run), func(run RunID) bool { return run == 0 })
}

// GetTail returns the tail state of a replica whose ReplicaState has tailEpoch.
func (i *Identity) GetTail(tailEpoch uint64) Tail {
	switch {
	case tailEpoch == i.TailEpoch:
		return TailVerified
	case tailEpoch < i.UnboundedEpoch:
		return TailUnbounded
	default:
		return TailUnverified
	}
}
