package archiver

import (
	"time"
)

const (
	// maxJobCount bounds the running jobs of each kind.
	maxJobCount            = 4
	maxExaminedStreamCount = 512
	// requestRate is the requests per second above which routine jobs wait.
	requestRate = 4
	// maxRequestDebt bounds the pause after a burst of urgent requests.
	maxRequestDebt = 15 * requestRate
)

// jobKind is a kind of request of a stream, other than its batches.
type jobKind uint8

// Only a segment runs beside another job of its stream.
const (
	jobRecord jobKind = iota
	jobSegment
	jobAudit
	jobCheckpoint
	jobCollection
	jobKindCount
)

// urgency tells when a job may start.
type urgency uint8

const (
	notDue urgency = iota
	// routine jobs keep to requestRate.
	routine
	// urgent jobs do so only while batches fail.
	urgent
)

func selectUrgency(isUrgent, isRoutine bool) urgency {
	switch {
	case isUrgent:
		return urgent
	case isRoutine:
		return routine
	default:
		return notDue
	}
}

// jobState shares the node's requests among its streams.
type jobState struct {
	runningCounts [jobKindCount]int
	// credit is the requests that may start now. At refilledAt the store had counted chargedCount.
	credit       float64
	refilledAt   time.Duration
	chargedCount int64
	// nextIndex is the stream that has the next turn.
	nextIndex int
	// nextUrgentIndex is the first stream of the next result of listNextStreams.
	nextUrgentIndex int
	// bufferedSize is the size of the chunks that await their segments.
	bufferedSize int64
}

// listNextStreams returns the streams, at most maxExaminedStreamCount, that may take the slot of a finished job. startJobs examines all.
func (s *jobState) listNextStreams(streams []*stream) []*stream {
	first := s.nextUrgentIndex
	if first >= len(streams) || len(streams) <= maxExaminedStreamCount {
		first = 0
	}
	s.nextUrgentIndex = min(first+maxExaminedStreamCount, len(streams))
	return streams[first:s.nextUrgentIndex]
}

// exemptRequest keeps a high write rate from starving the routine jobs.
func (s *jobState) exemptRequest() { s.chargedCount++ }

func (s *jobState) exemptAllRequests(requestCount int64) {
	s.credit, s.chargedCount = max(s.credit, 0), requestCount
}

// startJobs starts every urgent job that has a slot, and at most one other.
func (a *Archiver) startJobs() {
	state, now, requestCount := &a.jobs, a.env.Now(), max(a.store.requestCount.Load(), a.jobs.chargedCount)
	state.credit += (now-state.refilledAt).Seconds()*requestRate - float64(requestCount-state.chargedCount)
	state.credit, state.refilledAt, state.chargedCount = min(max(state.credit, -maxRequestDebt), 1), now, requestCount
	hasCredit := state.credit > 0 && !a.maybeStartSweep()
	a.limitBuffers()
	firstIndex := state.nextIndex
	for offset := range a.streams {
		index := (firstIndex + offset) % len(a.streams)
		if a.startStreamJobs(a.streams[index], hasCredit) {
			hasCredit, state.nextIndex = false, index+1
		}
	}
}

// startStreamJobs reports whether it has used the credit.
func (a *Archiver) startStreamJobs(s *stream, hasCredit bool) bool {
	for offset := range jobKindCount {
		kind := (s.nextKind + offset) % jobKindCount
		if !a.mayStartJob(s, kind) {
			continue
		}
		switch due := a.getUrgency(s, kind); {
		case due == notDue:
			s.failures[kind] = failure{}
		case !s.failures[kind].isRetryDue(a.env.Now()):
		case due == urgent && a.batches.failure.err == nil:
			a.jobs.exemptRequest()
			a.startJob(s, kind)
		case hasCredit:
			a.startJob(s, kind)
			s.nextKind = kind + 1
			return true
		}
	}
	return false
}

func (a *Archiver) mayStartJob(s *stream, kind jobKind) bool {
	isBusy := s.isRunning[jobRecord] || s.isRunning[jobAudit] || s.isRunning[kind]
	switch kind {
	case jobSegment:
	case jobAudit:
		isBusy = s.isRunning != [jobKindCount]bool{}
	default:
		isBusy = isBusy || s.isRunning[jobCheckpoint] || s.isRunning[jobCollection]
	}
	return !isBusy && s.isCurrent() && a.jobs.runningCounts[kind] < maxJobCount && (s.record != nil || kind == jobRecord || kind == jobCollection)
}

func (a *Archiver) getUrgency(s *stream, kind jobKind) urgency {
	switch kind {
	case jobRecord:
		return selectUrgency(s.record == nil, false)
	case jobSegment:
		return a.getSegmentUrgency(s)
	case jobAudit:
		return a.getAuditUrgency(s)
	case jobCheckpoint:
		return a.getCheckpointUrgency(s)
	default:
		return selectUrgency(false, a.isCollectionDue(s))
	}
}

func (a *Archiver) startJob(s *stream, kind jobKind) {
	s.isRunning[kind] = true
	a.jobs.runningCounts[kind]++
	finish := func(err error) {
		s.isRunning[kind] = false
		a.jobs.runningCounts[kind]--
		s.failures[kind].setResult(err, a.env.Now())
		a.noteConflict(s, err)
		for _, waiting := range a.jobs.listNextStreams(a.streams) {
			a.startStreamJobs(waiting, false)
		}
	}
	switch kind {
	case jobRecord:
		a.startRecord(s, finish)
	case jobSegment:
		a.startSegment(s, finish)
	case jobAudit:
		a.startAudit(s, finish)
	case jobCheckpoint:
		a.startCheckpoint(s, finish)
	default:
		a.startCollection(s, finish)
	}
}

// runRequests runs work on a worker, then onSuccess unless it has failed, and then finish.
func (a *Archiver) runRequests(work func() error, onSuccess func(), finish func(error)) {
	var err error
	a.env.Go(func() { err = work() }, func() {
		if err == nil {
			onSuccess()
		}
		finish(err)
	})
}
