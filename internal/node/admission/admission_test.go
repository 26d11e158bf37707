package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const stepDuration = 50 * time.Millisecond

// client sends writeCount writes of size bytes at each step.
type client struct {
	writeCount int
	size       int64
	timeout    time.Duration
}

// outcome counts the writes of one client.
type outcome struct{ acknowledgedCount, refusedCount, timedOutCount int }

// partition commits each write latency after a disk of bytesPerSecond has stored it.
type partition struct {
	controller     Controller
	latency        time.Duration
	bytesPerSecond int64
	now, busyUntil time.Duration
	// commitTimes has one element for each decree.
	commitTimes []time.Duration
	committed   model.Decree
}

func (p *partition) runClients(duration time.Duration, clients ...client) []outcome {
	outcomes := make([]outcome, len(clients))
	for end := p.now + duration; p.now < end; p.now += stepDuration {
		for int(p.committed) < len(p.commitTimes) && p.commitTimes[p.committed] <= p.now {
			p.committed++
		}
		p.controller.CommitWrites(p.committed, p.now)
		p.controller.Tick(p.now)
		for index, sender := range clients {
			for range sender.writeCount {
				p.sendWrite(sender, &outcomes[index])
			}
		}
	}
	return outcomes
}

func (p *partition) sendWrite(sender client, result *outcome) {
	if !p.controller.AdmitWrite(sender.size, sender.timeout, p.now) {
		result.refusedCount++
		return
	}
	p.busyUntil = max(p.busyUntil, p.now) + time.Duration(sender.size)*time.Second/time.Duration(p.bytesPerSecond)
	p.commitTimes = append(p.commitTimes, p.busyUntil+p.latency)
	p.controller.AddWrite(model.Decree(len(p.commitTimes)), sender.size, p.now)
	if p.busyUntil+p.latency-p.now > sender.timeout {
		result.timedOutCount++
	} else {
		result.acknowledgedCount++
	}
}

func TestOverloadedPartitionCommitsInTimeAtMostOfItsRate(t *testing.T) {
	for _, size := range []int64{200, 16 << 10, 1 << 20} {
		const writesPerSecond, secondCount = 10, 300
		p, sender := partition{latency: 100 * time.Millisecond, bytesPerSecond: writesPerSecond * size}, client{2, size, 4 * time.Second}
		p.runClients(time.Minute, sender)
		result := p.runClients(secondCount*time.Second, sender)[0]
		require.Greater(t, result.acknowledgedCount, writesPerSecond*secondCount*2/3, "size %d: %+v", size, result)
	}
}

func TestShortTimeoutLimitsNoOtherClient(t *testing.T) {
	p := partition{latency: 2600 * time.Millisecond, bytesPerSecond: 1 << 30}
	outcomes := p.runClients(time.Minute, client{9, 256, time.Second}, client{1, 256, 5 * time.Second})
	require.Positive(t, outcomes[0].refusedCount)
	require.Equal(t, outcome{acknowledgedCount: 1200}, outcomes[1])
}

func TestBurstAfterLightLoadIsAdmitted(t *testing.T) {
	p := partition{latency: 500 * time.Millisecond, bytesPerSecond: 100 << 20}
	p.runClients(10*time.Second, client{1, 100, 4 * time.Second})
	require.Equal(t, outcome{acknowledgedCount: 200}, p.runClients(stepDuration, client{200, 1 << 20, 4 * time.Second})[0])
}

func TestLimitEndsOnADiskWhoseLatencyExceedsTheInitialShare(t *testing.T) {
	p, sender := partition{latency: 8 * time.Second, bytesPerSecond: 1 << 30}, client{10, 256, 5 * time.Second}
	require.Positive(t, p.runClients(20*time.Second, sender)[0].refusedCount)
	p.latency = 2600 * time.Millisecond
	p.runClients(time.Minute, sender)
	require.Equal(t, outcome{acknowledgedCount: 2000}, p.runClients(10*time.Second, sender)[0])
}

func TestWriteAboveTheLimitIsAdmittedAlone(t *testing.T) {
	p := partition{latency: 100 * time.Millisecond, bytesPerSecond: 1000, busyUntil: 8 * time.Second}
	p.runClients(stepDuration, client{1, 100, 4 * time.Second})
	p.runClients(9 * time.Second)
	p.bytesPerSecond = 1 << 30
	require.Equal(t, outcome{acknowledgedCount: 1, refusedCount: 1}, p.runClients(stepDuration, client{2, 1 << 20, 4 * time.Second})[0])
}
