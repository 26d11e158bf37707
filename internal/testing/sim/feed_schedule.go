package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/feed"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// RunFeedSchedule is RunTransactionSchedule with a consumer that stops, and resumes from its last or an earlier cursor. At the
// end, the copy that its events describe must equal the store, except for the keys that a gap or a lost block names.
func RunFeedSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	consumer := s.StartFeed()
	s.restartConsumerLater(consumer, s.faultsEnd)
	return s.runWithTransactions(func() error { return cmp.Or(s.checkTransactions(), s.checkFeed(consumer)) })
}

// restartConsumerLater models a consumer that stores its cursor with its data, and loses what it has received since.
func (s *schedule) restartConsumerLater(consumer *FeedConsumer, end time.Duration) {
	saved, eventCount := consumer.tracker.GetCursor(), len(consumer.Events)
	s.After(s.drawDuration(0, 4*time.Second), func() {
		if s.now > end {
			return
		}
		if cursor := consumer.Stop(); s.random.IntN(3) > 0 {
			saved, eventCount = cursor, len(consumer.Events)
		}
		consumer.Events = consumer.Events[:eventCount]
		s.After(s.drawDuration(0, time.Second), func() {
			consumer.Resume(saved)
			s.restartConsumerLater(consumer, end)
		})
	})
}

// partitionCopy is what a consumer knows of one partition.
type partitionCopy struct {
	// changes omits those that a loss has named. notices has the gaps and losses.
	changes, notices []feed.Event
	// lastDecree is the end of the changes and gaps.
	lastDecree uint64
}

func (p *partitionCopy) addEvent(event feed.Event, previous *feed.Event) error {
	switch {
	case event.Operation == feed.OperationGap:
		if event.FirstDecree <= p.lastDecree || event.LastDecree < event.FirstDecree {
			return fmt.Errorf("a gap of decrees %d-%d follows decree %d", event.FirstDecree, event.LastDecree, p.lastDecree)
		}
		p.notices, p.lastDecree = append(p.notices, event), event.LastDecree
	case event.Operation == feed.OperationLoss:
		p.notices = append(p.notices, event)
		p.changes = slices.DeleteFunc(p.changes, func(change feed.Event) bool {
			return event.FirstDecree <= change.Decree && change.Decree <= event.DeliveredThrough
		})
		if event.DeliveredThrough >= p.lastDecree && event.FirstDecree > 0 {
			p.lastDecree = min(p.lastDecree, event.FirstDecree-1)
		}
	case event.Decree <= p.lastDecree && (previous.RemainingCount != event.RemainingCount+1 || previous.Decree != event.Decree):
		return fmt.Errorf("decree %d of key %q follows decree %d", event.Decree, event.Key, p.lastDecree)
	default:
		p.changes, p.lastDecree = append(p.changes, event), event.Decree
	}
	return nil
}

// mayDiffer reports whether a notice exempts key from the comparison.
func (p *partitionCopy) mayDiffer(key string) bool {
	return slices.ContainsFunc(p.notices, func(notice feed.Event) bool {
		isInRange := slices.ContainsFunc(notice.KeyRanges, func(keys model.KeyRange) bool { return keys.Contains([]byte(key)) })
		return notice.Operation == feed.OperationGap || isInRange
	})
}

// buildValue returns the last event of key, and the sorted or positioned elements that all its events leave.
func (p *partitionCopy) buildValue(key string) (last feed.Event, elements []string) {
	byName, byPosition := map[string]string{}, map[int64]string{}
	for _, change := range p.changes {
		if string(change.Key) != key {
			continue
		}
		if last = change; change.Operation != feed.OperationUpdate {
			clear(byName)
			clear(byPosition)
		}
		for _, element := range change.Elements {
			switch {
			case element.IsDeleted:
				delete(byName, string(element.Name))
			case change.Type == "list":
				byPosition[element.Position] = string(element.Value)
			case change.Type == "zset":
				byName[string(element.Name)] = strconv.FormatFloat(element.Score, 'g', -1, 64)
			default:
				byName[string(element.Name)] = string(element.Value)
			}
		}
		maps.DeleteFunc(byPosition, func(position int64, _ string) bool {
			return position < change.Head || position >= change.Head+change.Length
		})
	}
	for name, value := range byName {
		elements = append(elements, name+"="+value)
	}
	slices.Sort(elements)
	for _, position := range slices.Sorted(maps.Keys(byPosition)) {
		elements = append(elements, byPosition[position])
	}
	return last, elements
}

// readElements returns the elements of a collection of the store, as buildValue does.
func (s *schedule) readElements(key, line string) (elements []string, err error) {
	var call *Call
	s.WithTransaction(NewTransaction(fmt.Sprintf(line, key)), func() { call = s.RouteRequest(wire.OperationQuery, key) })
	if !call.IsOK() {
		return nil, fmt.Errorf("the read of %s failed: %+v", key, call.Response)
	}
	_, reply := redcon.ReadNextRESP([]byte(call.Transaction.Replies))
	reply.ForEach(func(item redcon.RESP) bool {
		elements = append(elements, string(item.Data))
		return true
	})
	if line[0] == 'L' {
		return elements, nil
	}
	var pairs []string
	for pair := range slices.Chunk(elements, map[bool]int{true: 1, false: 2}[line[0] == 'S']) {
		pairs = append(pairs, pair[0]+"="+append(pair, "")[1])
	}
	slices.Sort(pairs)
	return pairs, nil
}

func (s *schedule) checkFeed(consumer *FeedConsumer) error {
	// A write that is still pending could commit between the end of the feed and the reads of the store.
	isPending := func(call *Call) bool { return call.Operation.IsWrite() && !call.Answered }
	s.RunUntil(clientTimeout, func() bool { return !slices.ContainsFunc(s.clients.calls, isPending) })
	if !s.RunUntil(operatorTimeout, func() bool { return consumer.tracker != nil && consumer.IsCurrent() }) {
		return errors.New("liveness: the feed does not reach the end of every partition")
	}
	copies, previous := make([]partitionCopy, s.Config.Partitions), &feed.Event{}
	for index, event := range consumer.Events {
		if err := copies[event.Partition].addEvent(event, previous); err != nil {
			return fmt.Errorf("partition %d: %w", event.Partition, err)
		} else if previous = &consumer.Events[index]; event.Cause == "diverged" {
			return fmt.Errorf("partition %d has diverged within the fault model", event.Partition)
		}
		if event.Key == nil {
			s.Coverage[fmt.Sprintf("feed %s %s, delivered: %t", event.Operation, event.Cause, event.DeliveredThrough != 0)]++
		}
	}
	return cmp.Or(s.checkReceiptsInFeed(copies), s.checkCopies(copies))
}

// checkReceiptsInFeed requires a change, a gap or a loss for each acknowledged write.
func (s *schedule) checkReceiptsInFeed(copies []partitionCopy) error {
	for _, call := range s.clients.calls {
		known, ballot, decree := &copies[call.Partition], uint64(call.Response.Ballot), uint64(call.Response.Decree)
		if call.IsOK() && call.Operation.IsWrite() && decree != 0 && call.hasOwnEntry() &&
			!slices.ContainsFunc(known.changes, func(change feed.Event) bool { return change.Ballot == ballot && change.Decree == decree }) &&
			!slices.ContainsFunc(known.notices, func(notice feed.Event) bool { return notice.FirstDecree <= decree && decree <= notice.LastDecree }) {
			return fmt.Errorf("the feed omits the write of %s at %d/%d silently", call.Key, ballot, decree)
		}
	}
	return nil
}

func (s *schedule) checkCopies(copies []partitionCopy) error {
	keyMap := s.Config.GetKeyMap()
	for index := range s.keyCount {
		key := fmt.Sprint("key", index)
		known := &copies[keyMap.FindPartition([]byte(key))]
		if last, _ := known.buildValue(key); !known.mayDiffer(key) && last.ExpiresAt.IsZero() {
			read := s.Get(key)
			if s.Coverage["feed string compared"]++; !read.IsOK() || read.Response.Found != (last.Operation == feed.OperationSet) ||
				read.Response.Found && !bytes.HasPrefix(last.Value, encodeValue(read.Value, 0)) {
				return fmt.Errorf("the copy of %s ends with %q at decree %d, and the store has value %d: %+v", key, last.Operation, last.Decree, read.Value, read.Response)
			}
		}
	}
	for _, p := range s.parcels {
		for _, read := range [][2]string{{p.fields, "HGETALL %s"}, {p.events, "LRANGE %s 0 -1"}, {p.tags, "SMEMBERS %s"}, {p.scores, "ZRANGE %s 0 -1 WITHSCORES"}} {
			if known := &copies[p.partition]; !known.mayDiffer(read[0]) && len(s.GetRecord(p.partition).LostEntries) == 0 { // A lost entry can leave a collection incomplete.
				s.Coverage["feed collection compared"]++
				last, elements := known.buildValue(read[0])
				if stored, err := s.readElements(read[0], read[1]); err != nil || !slices.Equal(stored, elements) || last.Length != int64(len(stored)) {
					return errors.Join(err, fmt.Errorf("the copy of %s has %.20q of length %d, and the store has %.20q", read[0], elements, last.Length, stored))
				}
			}
		}
	}
	return nil
}
