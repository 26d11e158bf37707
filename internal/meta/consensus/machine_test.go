package consensus

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// testMachine records its commands, and asserts the StateMachine contract.
type testMachine struct {
	group *testGroup
	name  string

	mutex      sync.Mutex
	commands   []string
	lastIndex  uint64
	leaderTerm uint64
	// revisions is indexed as commands.
	revisions []model.Revision
}

// computeTestStamp treats each distinct command as a leadership.
func computeTestStamp(command []byte) uint64 { return xxh3.Hash(command) | 1 }

func decodeTestLeaderships(prefix []byte) (revisions []model.Revision, applied model.Revision) {
	if gob.NewDecoder(bytes.NewReader(prefix)).Decode(&revisions) != nil || len(revisions) == 0 {
		return nil, model.Revision{}
	}
	return revisions, revisions[len(revisions)-1]
}

func (m *testMachine) Apply(revision model.Revision, command []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.Greater(m.group.t, revision.Index, m.lastIndex)
	if m.leaderTerm != 0 {
		assert.Equal(m.group.t, m.leaderTerm, revision.Term)
	}
	m.lastIndex, revision.Stamp = revision.Index, computeTestStamp(command)
	m.revisions = append(m.revisions, revision)
	m.commands = append(m.commands, string(command))
	m.group.recordCommand(len(m.commands)-1, string(command))
}

func (m *testMachine) Snapshot() func(io.Writer) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	commands, revisions := slices.Clone(m.commands), slices.Clone(m.revisions)
	// One message for each command avoids a buffer that grows to the whole state, which takes the race detector seconds.
	return func(writer io.Writer) error {
		encoder := gob.NewEncoder(writer)
		err := errors.Join(encoder.Encode(revisions), encoder.Encode(len(commands)))
		for _, command := range commands {
			if err == nil {
				err = encoder.Encode(command)
			}
		}
		return err
	}
}

func (m *testMachine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.Zero(m.group.t, m.leaderTerm)
	decoder, count := gob.NewDecoder(reader), 0
	m.revisions = nil
	err := errors.Join(decoder.Decode(&m.revisions), decoder.Decode(&count))
	m.commands = make([]string, count)
	for index := 0; index < count && err == nil; index++ {
		err = decoder.Decode(&m.commands[index])
	}
	return err
}

func (m *testMachine) BecomeLeader(term uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.Zero(m.group.t, m.leaderTerm)
	m.leaderTerm = term
	m.group.recordLeader(term, m.name)
}

func (m *testMachine) BecomeFollower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.NotZero(m.group.t, m.leaderTerm)
	m.leaderTerm = 0
}

func (m *testMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.commands)
}

func (m *testMachine) getLeaderTerm() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leaderTerm
}
