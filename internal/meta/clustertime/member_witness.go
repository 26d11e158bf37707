package clustertime

import (
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxCommandAge bounds how far the witness of a member is behind.
const maxCommandAge = time.Second

// MemberWitness continues a stored trusted time in the process of a metadata member. It is safe for concurrent use.
type MemberWitness struct {
	driver    leadership.Driver
	startedAt time.Duration

	mutex   sync.Mutex
	witness model.TimeWitness
}

func NewMemberWitness(driver leadership.Driver) *MemberWitness {
	return &MemberWitness{driver: driver, startedAt: driver.Now()}
}

// ApplyTrustedTime takes a command with a trusted time. The member continues that time only if its wall clock shows that the command is
// new, and follows the start of the process. A clock that was set back can make an old one seem so, which the later ones then refute.
func (m *MemberWitness) ApplyTrustedTime(command *metastate.Command) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wallTime, now, stored := time.Duration(m.driver.GetWallTime()), m.driver.Now(), command.TrustedTime
	if own := m.witness.ContinueTime(now, wallTime-now); own != nil && own.CompareRank(stored) <= 0 && toDuration(stored.Time-own.Time) > maxFollowedStep {
		m.witness = model.TimeWitness{}
	}
	isNew := (wallTime-toDuration(stored.Time)-command.ClockJump).Abs() <= maxCommandAge && now-m.startedAt > 2*maxCommandAge
	if isNew && !m.witness.Outranks(stored) {
		m.witness = model.NewTimeWitness(stored, now, wallTime-now)
	}
}

// ContinueTrustedTime returns the present trusted time, or nil.
func (m *MemberWitness) ContinueTrustedTime() *model.TrustedTime {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wallTime, now := time.Duration(m.driver.GetWallTime()), m.driver.Now()
	return m.witness.ContinueTime(now, wallTime-now)
}
