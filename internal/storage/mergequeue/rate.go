package mergequeue

import (
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// Merges write these multiples of the write rate. The tiers of a 10 GB partition need about 4. Full merges then reach each
	// partition once it has received 1/fullRateFactor of its size. The weight of garbage multiplies fullRateFactor.
	tierRateFactor, fullRateFactor = 5, 2
	// Each kind gets at least minRate bytes per second, or singlePartitionRate over the number of partitions: few cannot be staggered.
	minRate, singlePartitionRate = 1 << 20, 32 << 20
	maxRate                      = 1 << 40
	// maxExponent raises any rate above maxRate, and keeps the product finite.
	maxExponent = 64
	// Each merge is shipped to two followers, in half of its time.
	shippingRateFactor = 2 * (model.ReplicaCount - 1)
	// The rate of full merges doubles with each doublingShare by which the pending bytes exceed maxPendingShare of the others.
	maxPendingShare, doublingShare = 0.28, 0.01
	// The rate of tiers doubles with each doublingExcess of the mean square of Backlog.ExcessRunCount.
	doublingExcess = 4
	// writeRateWindow is the time constant of the write rate.
	writeRateWindow = 5 * time.Second
	// Where space is low, writes are limited once the weighted garbage is limitedGarbagePercent of the tables. Each byte of a full
	// merge then admits as much as it frees at that share.
	limitedGarbagePercent = 37
	// maxWriteCredit is the burst of such writes.
	maxWriteCredit = 1 << 20
	// The limit ends progressTimeout after the last progress of a full merge, which a lost block or a lack of space may prevent.
	progressTimeout = 2 * time.Second
)

// Backlog describes the tables of one partition.
type Backlog struct {
	// Size includes NewerSize, which is that of all runs but the oldest, and GarbageSize, which a full merge would free.
	Size, NewerSize, GarbageSize int64
	// ExcessRunCount is the number of runs above the policy's bound.
	ExcessRunCount int
	Space          Space
}

// backlogSum holds the additive terms of some backlogs.
type backlogSum struct {
	size, pendingSize, squaredExcess int64
	// weightedSize is size times the weight of garbage.
	weightedSize int64
	// lowSpaceSize and lowSpaceGarbageSize, which is weighted, omit the partitions with SpaceSufficient.
	lowSpaceSize, lowSpaceGarbageSize int64
	exhaustedCount                    int64
}

func (s *backlogSum) add(other backlogSum, sign int64) {
	s.size += sign * other.size
	s.pendingSize += sign * other.pendingSize
	s.weightedSize += sign * other.weightedSize
	s.squaredExcess += sign * other.squaredExcess
	s.lowSpaceSize += sign * other.lowSpaceSize
	s.lowSpaceGarbageSize += sign * other.lowSpaceGarbageSize
	s.exhaustedCount += sign * other.exhaustedCount
}

func (s *backlogSum) getMeanWeight() float64 {
	return max(float64(s.weightedSize)/float64(max(s.size, 1)), 1)
}

// SetBacklog replaces the backlog of partition.
func (q *Queue) SetBacklog(partition model.PartitionID, backlog Backlog) {
	weight := backlog.Space.GetGarbageWeight()
	sum := backlogSum{
		size: backlog.Size, pendingSize: min(max(backlog.NewerSize, weight*backlog.GarbageSize), backlog.Size),
		squaredExcess: int64(backlog.ExcessRunCount * backlog.ExcessRunCount), weightedSize: weight * backlog.Size,
	}
	if backlog.Space == SpaceExhausted {
		sum.exhaustedCount = 1
	}
	if backlog.Space != SpaceSufficient {
		sum.lowSpaceSize, sum.lowSpaceGarbageSize = backlog.Size, weight*backlog.GarbageSize
	}
	if q.backlogs == nil {
		q.backlogs = map[model.PartitionID]backlogSum{}
	}
	q.total.add(q.backlogs[partition], -1)
	q.total.add(sum, 1)
	q.backlogs[partition] = sum
}

// GetRate returns the bytes per second that the merges of kind may write together.
func (q *Queue) GetRate(kind Kind, now time.Duration) int64 {
	return q.computeRate(kind, now, max(minRate, singlePartitionRate/float64(max(len(q.backlogs), 1))))
}

// GetShippingRate returns the bytes per second at which the output of full merges must reach the followers, or 0 if space is
// sufficient. Where it is low, a node's next merge waits for that output.
func (q *Queue) GetShippingRate(now time.Duration) int64 {
	if q.total.lowSpaceSize == 0 {
		return 0
	}
	return shippingRateFactor * q.computeRate(Full, now, 0)
}

// computeRate returns the multiple of the write rate that kind needs, or floorRate if that is more, raised by the backlog.
func (q *Queue) computeRate(kind Kind, now time.Duration, floorRate float64) int64 {
	total, count := &q.total, float64(len(q.backlogs))
	if count == 0 || total.exhaustedCount > 0 {
		return maxRate
	}
	factor, exponent := float64(tierRateFactor), float64(total.squaredExcess)/count/doublingExcess
	if kind == Full {
		share := float64(total.pendingSize) / float64(max(total.size-total.pendingSize, 1))
		factor, exponent = fullRateFactor*total.getMeanWeight(), max(share-maxPendingShare, 0)/doublingShare
	}
	return int64(min(max(factor*q.writes.updateRate(now), floorRate)*math.Exp2(min(exponent, maxExponent)), maxRate))
}

// writeMeter is an exponentially weighted mean of the bytes per second.
type writeMeter struct {
	rate float64
	// size counts the bytes since updatedAt.
	size      int64
	updatedAt time.Duration
}

func (m *writeMeter) updateRate(now time.Duration) float64 {
	if elapsed := now - m.updatedAt; elapsed >= writeRateWindow/32 {
		m.rate = m.rate*math.Exp(-elapsed.Seconds()/writeRateWindow.Seconds()) + float64(m.size)/max(elapsed, writeRateWindow).Seconds()
		m.size, m.updatedAt = 0, now
	}
	return m.rate
}

// AddWrite counts size bytes of keys and values that a primary has admitted.
func (q *Queue) AddWrite(size int64, now time.Duration) {
	q.writes.updateRate(now)
	q.writes.size += size
	if q.writeCredit -= size; !q.isLagging() {
		q.writeCredit = maxWriteCredit
	}
}

// AddProgress counts size bytes that a merge of kind has written.
func (q *Queue) AddProgress(kind Kind, size int64, now time.Duration) {
	if kind == Full {
		q.limitedUntil = now + progressTimeout
		freedSize := int64(float64(size) * limitedGarbagePercent / 100 / q.total.getMeanWeight())
		q.writeCredit = min(max(q.writeCredit, -maxWriteCredit)+freedSize, maxWriteCredit)
	}
}

func (q *Queue) isLagging() bool {
	return q.total.lowSpaceGarbageSize*100 > q.total.lowSpaceSize*limitedGarbagePercent
}

// AdmitsWrites reports false while writes to partition would add garbage to an almost full disk faster than merges free it.
func (q *Queue) AdmitsWrites(partition model.PartitionID, now time.Duration) bool {
	return q.writeCredit >= 0 || now >= q.limitedUntil || !q.isLagging() || q.backlogs[partition].lowSpaceSize == 0
}
