package rereplication

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// A source runs sourceCopyCount copies, and a target up to targetCopyCount. Either runs more, up to maxCopyCount,
	// while they last less than admittedDuration at its rate or have fewer than minAdmittedBytes. The link is then
	// not idle during the round trips between two copies (journal/rebuild-admission.md).
	sourceCopyCount, targetCopyCount, maxCopyCount = 3, 6, 128
	admittedDuration                               = time.Second
	minAdmittedBytes                               = 4 << 20
	// The running second copies of a node span about secondCopyLevelCount steps of a target's score.
	secondCopyLevelCount = 8
	// A source with criticalFactor times the mean bytes of second copies decides when the last partition is writable.
	criticalFactor = 2
	// A running copy does not delay one of its kind that saves overtakingFactor times as many writes per byte.
	overtakingFactor = 8
	// minWriteRate is the resolution of the measurement. It orders the partitions without writes by size.
	minWriteRate = 0.1
	// maxBusyCount bounds the requests of one source whose search for a target may fail in one pass.
	maxBusyCount = 4
	// maxSearchStepCount bounds the candidates that one pass or one balancing scores, so that heartbeats never wait long.
	maxSearchStepCount = 400_000
	// targetRetryInterval is the pause when no node can take a copy.
	targetRetryInterval = 2 * time.Second
)

// Kind is the purpose of a new copy. A higher one is admitted first.
type Kind uint8

// Kinds.
const (
	// MovedCopy replaces a working member.
	MovedCopy Kind = iota
	// ThirdCopy is for a partition that accepts writes.
	ThirdCopy
	// SecondCopy is for a partition that refuses writes.
	SecondCopy
)

// Rank orders copies. Within a kind, descending writes per byte minimizes the refused writes (Smith's rule).
type Rank struct {
	Kind          Kind
	WritesPerByte float64
}

// NewRank returns the rank of a copy of size bytes whose partition refuses writeRate writes per second.
func NewRank(kind Kind, writeRate float64, size int64) Rank {
	return Rank{kind, (writeRate + minWriteRate) / float64(size+copyOverhead)}
}

func (r Rank) compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Kind, other.Kind), cmp.Compare(r.WritesPerByte, other.WritesPerByte))
}

// overtakes reports whether a copy of rank r does not wait for a running one.
func (r Rank) overtakes(running Rank) bool {
	return r.Kind > running.Kind || r.Kind == running.Kind && r.WritesPerByte > running.WritesPerByte*overtakingFactor
}

// RunningCopy is an admitted copy that has not ended.
type RunningCopy struct {
	Rank
	RemainingBytes int64
}

// Link is one direction of a node's rebuild traffic.
type Link struct {
	// Rate is the measured bytes per second. Second copies are admitted for SecondCopyRate if that is higher.
	Rate, SecondCopyRate float64

	copies []RunningCopy
	// totalSize sums copies, and lowestRank is the lowest of their ranks.
	totalSize  int64
	lowestRank Rank
}

// reset removes the running copies, and sets the rates.
func (l *Link) reset(rate, secondCopyRate float64) {
	*l = Link{Rate: rate, SecondCopyRate: secondCopyRate, copies: l.copies[:0]}
}

func (l *Link) addCopy(running RunningCopy) {
	if len(l.copies) == 0 || running.compare(l.lowestRank) < 0 {
		l.lowestRank = running.Rank
	}
	l.copies, l.totalSize = append(l.copies, running), l.totalSize+running.RemainingBytes+copyOverhead
}

// sumAhead returns the number and the bytes of the running copies that a copy of rank does not overtake.
func (l *Link) sumAhead(rank Rank) (count int, size int64) {
	if !rank.overtakes(l.lowestRank) {
		return len(l.copies), l.totalSize
	}
	for _, running := range l.copies {
		if !rank.overtakes(running.Rank) {
			count, size = count+1, size+running.RemainingBytes+copyOverhead
		}
	}
	return count, size
}

// getAdmittedBytes returns what the link carries of copies of kind in admittedDuration.
func (l *Link) getAdmittedBytes(kind Kind) int64 {
	if kind == SecondCopy {
		return int64(max(l.Rate, l.SecondCopyRate) * admittedDuration.Seconds())
	}
	return int64(l.Rate * admittedDuration.Seconds())
}

// isFull reports whether a copy of rank must wait for a link that runs at least minCount copies.
func (l *Link) isFull(rank Rank, minCount int) bool {
	count, size := l.sumAhead(rank)
	return count >= maxCopyCount || count >= minCount && size >= max(l.getAdmittedBytes(rank.Kind), minAdmittedBytes)*int64(minCount)/sourceCopyCount
}

// getLevel returns how busy the link of a target is for a copy of rank. Among targets of one level, a peer of the source is preferred.
func (l *Link) getLevel(rank Rank) int64 {
	count, size := l.sumAhead(rank)
	if rank.Kind != SecondCopy {
		// A target with more running copies than a source has would leave part of their sources' links idle.
		return max(int64(count), sourceCopyCount-1)
	}
	// A second copy has one source, whose last copy needs a whole link. A small one is worth no new connection.
	return min(int64(count), size*secondCopyLevelCount/max(l.getAdmittedBytes(SecondCopy), 1))
}

// Request is a partition's need of one new copy.
type Request struct {
	Partition model.PartitionID
	group     sharedGroup
	Rank
	Size int64
	// Sources lists the complete copies, and is empty for a partition without data. Holders lists the copies that stay,
	// and Excluded every node that has a copy.
	Sources, Holders, Excluded []model.NodeID
	// EmptyHolders lists the nodes of Excluded that have lost their data, or have yet to receive it.
	EmptyHolders []model.NodeID
	// Move is set for a MovedCopy.
	Move Move

	// Obstacle is the result of the last search for a target. The next one waits until RetryAt.
	Obstacle Obstacle
	RetryAt  time.Duration
}

// IsBlocked reports whether the request waits for more than the end of other copies.
func (r *Request) IsBlocked() bool { return r.Obstacle > ObstacleBusy }

// SortRequests puts requests into the order of admission.
func SortRequests(requests []*Request) {
	slices.SortFunc(requests, func(a, b *Request) int {
		return cmp.Or(b.compare(a.Rank), cmp.Compare(a.Partition, b.Partition))
	})
}

// Admission is a request that may start. Source is Target if the request has no source.
type Admission struct {
	*Request
	Source, Target model.NodeID
}

// AddRunningCopy counts running against the links of source and target.
func (c Cluster) AddRunningCopy(source, target model.NodeID, running RunningCopy) {
	c[target].Inbound.addCopy(running)
	if source != target {
		c[source].Outbound.addCopy(running)
	}
}

// AdmitCopies starts each of the sorted requests whose source and target have room on their links, and counts it in c.
// stepCount is proportional to the time that the call took. A call that admits any request may leave others for the next.
func (c Cluster) AdmitCopies(requests []*Request, now time.Duration) (admissions []Admission, stepCount int) {
	c.countLoneBytes(requests)
	// A source that is full for one request is full for all later ones.
	busyCounts := make([]int, len(c))
	for _, request := range requests {
		if stepCount >= maxSearchStepCount {
			break
		}
		source, hasSource := c.pickSource(request, busyCounts)
		if !hasSource && len(request.Sources) > 0 || now < request.RetryAt {
			continue
		}
		target, obstacle := c.PickTarget(request)
		hasSearched := len(request.EmptyHolders) == 0 && request.Kind != MovedCopy
		if request.Obstacle = obstacle; hasSearched {
			stepCount += len(c)
		}
		switch {
		case obstacle == ObstacleNone:
			if !hasSource {
				source = target
			}
			c.AssignTarget(request, target)
			c.AddRunningCopy(source, target, RunningCopy{request.Rank, request.Size})
			admissions = append(admissions, Admission{request, source, target})
		case obstacle != ObstacleBusy:
			request.RetryAt = now + targetRetryInterval
		case hasSearched && hasSource:
			busyCounts[source]++
		}
	}
	return admissions, stepCount + len(requests)
}

// countLoneBytes sets each node's loneBytes and isCritical from its running copies and the sorted requests.
func (c Cluster) countLoneBytes(requests []*Request) {
	var totalBytes, availableCount int64
	for index := range c {
		_, c[index].loneBytes = c[index].Outbound.sumAhead(Rank{Kind: SecondCopy})
		totalBytes, availableCount = totalBytes+c[index].loneBytes, availableCount+toInteger(c[index].Available)
	}
	for _, request := range requests {
		if request.Kind != SecondCopy {
			break
		}
		if len(request.Sources) == 1 && !request.IsBlocked() {
			c[request.Sources[0]].loneBytes += request.Size + copyOverhead
			totalBytes += request.Size + copyOverhead
		}
	}
	for index := range c {
		node := &c[index]
		node.isCritical = node.loneBytes > max(criticalFactor*totalBytes/max(availableCount, 1), node.Outbound.getAdmittedBytes(SecondCopy), minAdmittedBytes)
	}
}

// pickSource returns the source of request that has room on its link, and the fewest running copies.
func (c Cluster) pickSource(request *Request, busyCounts []int) (best model.NodeID, found bool) {
	for _, source := range request.Sources {
		switch link := &c[source].Outbound; {
		case busyCounts[source] >= maxBusyCount || c[source].isReserved(request.Kind):
		case link.isFull(request.Rank, sourceCopyCount):
			busyCounts[source] = maxBusyCount
		case !found || len(link.copies) < len(c[best].Outbound.copies):
			best, found = source, true
		}
	}
	return best, found
}
