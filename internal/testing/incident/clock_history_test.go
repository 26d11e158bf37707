package incident

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clockFaults is a random history of the error that all wall clocks share, with keys whose true expiries it knows.
type clockFaults struct {
	*scenario
	random     *rand.Rand
	clockError time.Duration
	keys       []timedKey
}

type timedKey struct {
	write *sim.Call
	dueAt time.Duration
}

func (f *clockFaults) setClockError(clockError time.Duration) {
	f.ShiftAllWallClocks(clockError - f.clockError)
	f.clockError = clockError
}

func (f *clockFaults) drawClockError(sizes ...time.Duration) time.Duration {
	return sizes[f.random.IntN(len(sizes))] * time.Duration(1-2*f.random.IntN(2))
}

// disturbProcesses leaves a process that has seen the clocks, or else restarts all with the clocks that the cluster has seen.
func (f *clockFaults) disturbProcesses() {
	switch node := f.Nodes[f.random.IntN(len(f.Nodes))]; f.random.IntN(5) {
	case 0:
		f.replaceMetadataLeader()
	case 1:
		f.DeposeLeader(0)
		f.killNodes(node)
		node.Start()
		f.ElectLeader()
	case 2:
		if f.clockError >= 0 { // Slow clocks at a start are a case of their own.
			f.restartCluster(f.Nodes...)
		}
	}
	f.waitUntilHealthy()
	f.Run(2 * observationPeriod)
}

func (f *clockFaults) writeAndCheckKeys() {
	f.writeTimedKey()
	f.checkKeys()
}

func (f *clockFaults) writeTimedKey() {
	ttl := [...]time.Duration{15 * time.Second, time.Hour}[f.random.IntN(2)]
	f.WithArguments(history.Arguments{TTL: ttl}, func() {
		sentAt := f.Now()
		if write := f.Request(f.getServer().ID, wire.OperationSet, f.newKey(0)); write.IsOK() {
			f.keys = append(f.keys, timedKey{write, sentAt + ttl})
		}
	})
}

func (f *clockFaults) checkKeys() {
	var reads []*sim.Call
	for _, key := range f.keys {
		reads = append(reads, f.Send(f.getServer().ID, wire.OperationGet, key.write.Key))
	}
	// The cluster time may be ahead by the step that it follows at once, and by the drift that it follows during a small jump.
	const maxEarliness = 4 * time.Second
	for index, read := range reads {
		f.waitUntil("the read is answered", func() bool { return read.Answered })
		if early := f.keys[index].dueAt - f.Now(); read.IsOK() && !read.Response.Found {
			require.LessOrEqual(f.t, early, maxEarliness, "the expiry of %s, with a clock error of %v", read.Key, f.clockError)
		}
	}
}

// runJump lets the clocks jump, perhaps without a leader, and then return at once or in steps.
func (f *clockFaults) runJump() {
	hasLeader := f.random.IntN(3) > 0
	if !hasLeader {
		f.DeposeLeader(0)
	}
	f.setClockError(f.drawClockError(20*time.Second, 2*time.Hour, year))
	if f.Run(observationPeriod); !hasLeader {
		f.ElectLeader()
	}
	f.Run(2 * observationPeriod)
	f.writeAndCheckKeys()
	f.disturbProcesses()
	f.writeAndCheckKeys()
	for remainingCount := 1 + 9*f.random.IntN(2); remainingCount > 0; remainingCount-- {
		f.setClockError(f.clockError - f.clockError/time.Duration(remainingCount))
		f.Run(quietPeriod)
	}
}

// runWrongStart restarts everything with wrong clocks, which are corrected before any request.
func (f *clockFaults) runWrongStart() {
	f.Run(2 * observationPeriod)
	f.restartCluster(f.Nodes...)
	f.setClockError(f.drawClockError(20*time.Second, 2*time.Hour))
	f.waitUntilHealthy()
	f.Run(observationPeriod)
	f.setClockError(0)
	f.Run(2 * observationPeriod)
	f.writeAndCheckKeys()
	f.disturbProcesses()
	f.writeAndCheckKeys()
	f.confirmClockJump(0)
}

// No key expires before its time, and after the faults and a confirmation the cluster serves every key and expires on time.
func TestNoHistoryOfTheClocksExpiresAKeyEarly(t *testing.T) {
	histories := map[string]uint64{"first": 0, "second": 1, "third": 2}
	runVariants(t, sim.Options{}, histories, func(s *scenario, stream uint64) {
		f := &clockFaults{scenario: s, random: rand.New(rand.NewPCG(s.seed, stream))}
		s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		for range 3 {
			f.writeAndCheckKeys()
			if f.random.IntN(3) == 0 {
				f.runWrongStart()
			} else {
				f.runJump()
			}
			s.Run(2 * observationPeriod)
			f.disturbProcesses()
		}
		f.writeAndCheckKeys()
		s.confirmClockJump(0)
		short := s.writeExpiringKey(time.Second)
		s.Run(5 * time.Second)
		s.requireAbsent(short)
		for _, key := range f.keys {
			if key.dueAt > s.Now()+time.Minute {
				s.requireValues(key.write)
			}
		}
	})
}
