package consensus

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	stateFileName  = "raft/state"
	currentTermKey = "CurrentTerm" // the library's only other integer key is the term of its vote
	// versionOneGroupID is the GroupID of a group that was created with format version 1.
	versionOneGroupID = 1
)

// diskStatus says whether a disk holds every vote and acknowledgement that its member ever gave.
type diskStatus string

const (
	// diskEmpty is a disk that is either new or wiped.
	diskEmpty diskStatus = "empty"
	// diskStale is a disk that is known to have lost state.
	diskStale diskStatus = "stale"
	// diskIncomplete is a valid disk whose files were missing or inconsistent at this start. It has not voted or
	// acknowledged since, so it is valid again once they are back.
	diskIncomplete diskStatus = "incomplete"
	// diskValid is a disk that has lost nothing, or whose Term and Floor bound what it has lost.
	diskValid diskStatus = "valid"
)

// memberState is the content of the state file.
type memberState struct {
	Version   int
	ClusterID string
	Name      string
	// ServerID is empty for a founder, whose ID is its name.
	ServerID string `json:",omitempty"`
	// Members holds the founders of the disk's group. It has no meaning for a disk with a ServerID.
	Members []string
	// Address is the Config.Address with which this disk last joined. It is empty if that program did not save it.
	Address string `json:",omitempty"`
	// RelocatedAt is the end of the group's log when this server last joined at another address.
	RelocatedAt uint64 `json:",omitempty"`

	Term     uint64
	VoteTerm uint64
	// Vote is the candidate of VoteTerm, or empty if no candidate may receive that term's vote.
	Vote string

	Disk diskStatus
	// Runs holds this disk's latest runs, and those of AnnouncedRuns, in order. The last is the current one.
	Runs []run
	// AnnouncedRuns holds, for each peer, the sequence of the last record that it has shown, and of each run that it has met since.
	AnnouncedRuns map[string][]uint64 `json:",omitempty"`
	// IsRunUnannounced is set until the current run's first handshake. No peer can have recorded such a run, so the next
	// start replaces it, and a crash loop evicts nothing from Runs.
	IsRunUnannounced bool `json:",omitempty"`
	// PeerRuns holds the latest run of each peer, by server ID. It is saved before any Raft RPC with that run.
	PeerRuns map[string]run
	// Floor bounds the entries that the member acknowledged and then lost. While its log ends below
	// Floor, it does not campaign, and refuses its vote to a log that ends below Floor.
	Floor position
	// IsCatchingUp makes a member that was wiped or restored refuse every vote until it reaches Floor.
	IsCatchingUp bool

	// DiskID is random, and ties the log and the snapshot to this file.
	DiskID uint64
	// GroupID tells apart groups that were created with the same names. It is 0 until the disk belongs to one.
	GroupID uint64
	// LogEnd is a position that the log has durably reached. It exposes an older version of the log.
	LogEnd position
	// Committed is an entry of the log that is known to be committed. Term is at or above the term that committed it.
	Committed position
	// Rebuild is the last committed entry that replaced the whole state, or zero.
	Rebuild position
	// IsForked is set once two members of the group are known to have committed different entries (fork.go).
	IsForked bool
}

func (s memberState) getServerID() string { return cmp.Or(s.ServerID, s.Name) }

// upgrade converts a state of format version 1.
func (s *memberState) upgrade() {
	s.Version = formatVersion
	if s.Disk == diskEmpty {
		clear(s.PeerRuns)
	} else {
		s.GroupID = versionOneGroupID
	}
}

// stateStore implements raft.StableStore, and holds the member's identity.
type stateStore struct {
	fileSystem vfs.FS
	// listedFounders is Config.Members.
	listedFounders []string
	fail           func(error)

	// term is the current term. A term matters after a restart only if the member voted or appended in
	// it, so it is saved with the vote or before the append. That halves the syncs of an election.
	term atomic.Uint64
	// pendingVoteTerm is saved together with its candidate. Only the library's main goroutine uses it.
	pendingVoteTerm uint64
	// rebuild is the next value of memberState.Rebuild.
	rebuild atomic.Pointer[position]

	// shownRuns maps each peer that this run has met to its greeting.RecordedRun. The next write adds that to AnnouncedRuns. A write
	// of its own would, on a slow disk, delay the second peer's answer beyond contradictionTimeout.
	shownRuns sync.Map

	// isProbing is set during probeDisk.
	isProbing atomic.Bool

	writeMutex channelMutex
	// saved is immutable, and durable after the first update.
	saved atomic.Pointer[memberState]
}

// openStateStore reads the state file, and refuses that of another member. It writes nothing.
func openStateStore(config Config, fail func(error)) (*stateStore, error) {
	state := memberState{
		Version: formatVersion, ClusterID: config.ClusterID, Name: config.Name, Members: slices.Clone(config.Members),
		Term: initialPosition.Term, Disk: diskEmpty, PeerRuns: map[string]run{}, DiskID: rand.Uint64() | 1,
		AnnouncedRuns: map[string][]uint64{},
	}
	data, _, err := vfs.ReadMirrored(config.FS, stateFileName)
	switch {
	case errors.Is(err, vfs.ErrCorrupt):
		config.Logger.Warn("Raft state file is damaged; recovering from the other members", "error", err)
		state.Disk, err = diskStale, nil
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err == nil:
		err = json.Unmarshal(data, &state)
	}
	if state.Version == 1 {
		state.upgrade()
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", stateFileName, err)
	case state.Version != formatVersion:
		return nil, fmt.Errorf("read %s: format version is %d, expected 1 to %d", stateFileName, state.Version, formatVersion)
	case state.ClusterID != config.ClusterID || state.Name != config.Name:
		return nil, fmt.Errorf("the data directory belongs to member %q of cluster %q, not to member %q of cluster %q",
			state.Name, state.ClusterID, config.Name, config.ClusterID)
	}
	store := &stateStore{fileSystem: config.FS, listedFounders: config.Members, fail: fail}
	store.term.Store(state.Term)
	store.rebuild.Store(new(state.Rebuild))
	store.saved.Store(&state)
	return store, nil
}

// listFounders returns the founders of the disk's group, or those of the cluster file if the disk is empty or outdated.
func (s *stateStore) listFounders() []string {
	if saved := s.saved.Load(); saved.Disk == diskValid || saved.Disk == diskIncomplete {
		return saved.Members
	}
	return s.listedFounders
}

func (s *stateStore) getFounderConfiguration() configuration {
	return newFounderConfiguration(s.listFounders(), s.saved.Load().Name)
}

func (s *stateStore) getSaved() memberState { return *s.saved.Load() }

// update durably applies change. If that has no effect, it neither writes nor waits for another write, so a slow disk
// delays no handshake, and with it no heartbeat. It may call change twice.
func (s *stateStore) update(change func(*memberState)) error {
	if _, hasEffect := s.previewChange(change); !hasEffect {
		return nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if state, hasEffect := s.previewChange(change); hasEffect {
		return s.writeState(state)
	}
	return nil
}

func (s *stateStore) previewChange(change func(*memberState)) (state memberState, hasEffect bool) {
	saved := s.getSaved()
	state = saved
	state.Runs, state.PeerRuns, state.AnnouncedRuns = slices.Clone(state.Runs), maps.Clone(state.PeerRuns), maps.Clone(state.AnnouncedRuns)
	change(&state)
	return state, !reflect.DeepEqual(state, saved)
}

// rewriteFile writes both copies of the state again.
func (s *stateStore) rewriteFile() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeState(s.getSaved())
}

// probeDisk is rewriteFile, but fails instead of queueing behind an earlier probe.
func (s *stateStore) probeDisk() error {
	if s.isProbing.Swap(true) {
		return fmt.Errorf("an earlier write of %s has not ended", stateFileName)
	}
	defer s.isProbing.Store(false)
	return s.rewriteFile()
}

func (s *stateStore) writeState(state memberState) error {
	state.AnnouncedRuns = maps.Clone(state.AnnouncedRuns)
	for peer, recorded := range s.shownRuns.Range {
		state.announceRun(peer.(string), recorded.(run))
	}
	data, err := json.Marshal(state)
	if err == nil {
		err = vfs.WriteMirrored(s.fileSystem, stateFileName, data)
	}
	if err != nil {
		err = fmt.Errorf("write %s: %w", stateFileName, err)
		s.fail(err)
		return err
	}
	s.saved.Store(&state)
	return nil
}

// prepareLogEnd saves what must be durable before the log changes to end at last: the term, and a LogEnd that is
// not above last.
func (s *stateStore) prepareLogEnd(last position) error {
	if saved := s.saved.Load(); saved.Term == s.term.Load() && comparePositions(saved.LogEnd, last) <= 0 {
		return nil
	}
	return s.update(func(state *memberState) {
		state.Term = s.term.Load()
		if comparePositions(state.LogEnd, last) > 0 {
			state.LogEnd = last
		}
	})
}

// raiseLogEnd records that the log holds reached, which is committed or which no concurrent append can replace.
func (s *stateStore) raiseLogEnd(reached position) error {
	return s.update(func(state *memberState) { state.LogEnd = getLaterPosition(state.LogEnd, reached) })
}

// saveProgress is raiseLogEnd, and also records that the entry at applied is committed.
func (s *stateStore) saveProgress(reached, applied position) error {
	return s.update(func(state *memberState) {
		if state.LogEnd = getLaterPosition(state.LogEnd, reached); applied.Index > state.Committed.Index {
			state.Committed, state.Term = applied, s.term.Load()
		}
		state.Rebuild = *s.rebuild.Load()
	})
}

func (s *stateStore) GetUint64(key []byte) (uint64, error) {
	if string(key) == currentTermKey {
		return s.term.Load(), nil
	}
	return s.getSaved().VoteTerm, nil
}

func (s *stateStore) SetUint64(key []byte, term uint64) error {
	if string(key) == currentTermKey {
		s.term.Store(term)
	} else {
		s.pendingVoteTerm = term
	}
	return nil
}

// Get returns the candidate that received the last vote. The library reads nil as no vote.
func (s *stateStore) Get([]byte) ([]byte, error) { return []byte(s.getSaved().Vote), nil }

// Set saves a vote.
func (s *stateStore) Set(_, candidate []byte) error {
	return s.update(func(state *memberState) {
		state.Term, state.VoteTerm, state.Vote = s.term.Load(), s.pendingVoteTerm, string(candidate)
	})
}
