package clustertime

import (
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// MemberWitness continues a leader's trusted time in the process of a metadata member. It is safe for concurrent use.
type MemberWitness struct {
	driver leadership.Driver

	mutex   sync.Mutex
	witness model.TimeWitness
}

func NewMemberWitness(driver leadership.Driver) *MemberWitness { return &MemberWitness{driver: driver} }

// AcceptTrustedTime takes the trusted time that the leader, which may be this member, has had after requestedAt, or nil.
func (m *MemberWitness) AcceptTrustedTime(trusted *model.TrustedTime, requestedAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if trusted == nil || m.witness.Outranks(trusted) {
		return
	}
	if wallTime, now := time.Duration(m.driver.GetWallTime()), m.driver.Now(); now-requestedAt <= maxReadingDelay {
		m.witness = model.NewTimeWitness(trusted, requestedAt, wallTime-now)
	}
}

// ContinueTrustedTime returns the present trusted time, or nil.
func (m *MemberWitness) ContinueTrustedTime() *model.TrustedTime {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wallTime, now := time.Duration(m.driver.GetWallTime()), m.driver.Now()
	return m.witness.ContinueTime(now, wallTime-now)
}
