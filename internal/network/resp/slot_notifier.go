package resp

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/redcon"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// isolationCheckInterval is the period at which a node with subscribers checks for its own isolation, which no route announces.
	isolationCheckInterval = time.Second
	// introductionDelay is the time for node-redis to connect to a new owner. Until then it refuses a second push that names that node.
	introductionDelay = 500 * time.Millisecond
	// firstRepetitionTick and lastRepetitionTick count the isolation checks between a node's departure and the repetitions of its push.
	// The first leaves node-redis time to apply the original, and the last outlasts the 5 s that it allows a connection attempt.
	firstRepetitionTick, lastRepetitionTick = 4, 8
)

// slotNotifier sends the RESP3 push SMIGRATED when slots move. node-redis applies it, and go-redis can ask for the slots if its
// connection's node is a source (journal/slots-lead-to-primaries.md).
type slotNotifier struct {
	// startOnce starts followSlots at the first subscription.
	startOnce   sync.Once
	mutex       sync.Mutex
	subscribers map[*pipeline]portKind
}

func setSlotNotifications(c *connection, arguments [][]byte) (any, error) {
	switch {
	case isKeyword(arguments[0], "OFF"):
		c.handshake.defersSubscription = false
		c.server.slotNotifier.removeSubscriber(c.pipeline)
	case !isKeyword(arguments[0], "ON"):
		return nil, fmt.Errorf("ERR expected ON or OFF, found '%s'", quoteInput(arguments[0]))
	case c.protocol != 3:
		return nil, errors.New("ERR notifications need RESP3: send HELLO 3 first")
	default:
		c.hasRequestedNotifications = true
		// redis-py sends this request, with an endpoint type, before its library name.
		c.handshake.defersSubscription = !c.handshake.hasEnded && !c.handshake.isLowerCase && c.labels.libraryName == "" && len(arguments) > 1
		if !c.handshake.defersSubscription {
			c.subscribeToSlots()
		}
	}
	return simpleOK, nil
}

// subscribeToSlots omits redis-py, whose cluster client deadlocks if threads read pushes while another one asks for the slots.
func (c *connection) subscribeToSlots() {
	if c.isRedisPy() {
		return
	}
	c.server.router.Start()
	c.server.slotNotifier.startOnce.Do(func() { go c.server.followSlots(c.server.readTopology(routedConnectivity)) })
	c.server.slotNotifier.addSubscriber(c.pipeline, c.port)
}

func (n *slotNotifier) addSubscriber(subscriber *pipeline, port portKind) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.subscribers[subscriber] = port
}

// removeSubscriber returns once no further push can reach subscriber.
func (n *slotNotifier) removeSubscriber(subscriber *pipeline) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.subscribers, subscriber)
}

// followSlots pushes each change after announced, which may be nil, until the server closes.
func (s *Server) followSlots(announced *topology) {
	ticker := time.NewTicker(isolationCheckInterval)
	defer ticker.Stop()
	departures := departureAges{}
	for {
		select {
		case <-s.readCtx.Done():
			return
		case <-s.router.GetRouteChanges():
		case <-ticker.C:
			s.slotNotifier.pushToSubscribers(departures.listRepetitions(announced))
			if announced == nil || announced.isIsolated == s.router.IsIsolated() {
				continue
			}
		}
		current := s.waitForTopology(routedConnectivity)
		if announced != nil && current != nil && current.hasFurtherOwner(announced) && !announced.hasFurtherOwner(current) {
			s.slotNotifier.pushToSubscribers(listIntroduction(announced, current))
			_ = sleep.ForDuration(s.readCtx, introductionDelay)
			current = s.waitForTopology(routedConnectivity)
		}
		if announced != nil && current != nil {
			s.slotNotifier.pushToSubscribers(listMigrations(announced, current))
			departures.recordChange(announced, current)
		}
		announced = cmp.Or(current, announced)
		_ = sleep.ForDuration(s.readCtx, failoverPollInterval)
	}
}

func (n *slotNotifier) pushToSubscribers(migrations []migration) {
	var pushes [portKindCount][]byte
	for port := range portKindCount {
		for _, pushed := range migrations {
			pushes[port] = pushed.appendPush(pushes[port], port)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for subscriber, port := range n.subscribers {
		if len(pushes[port]) > 0 {
			subscriber.addPush(pushes[port])
		}
	}
}

// listIntroduction returns the move of the first slot of each node that has begun to serve, if that slot was this node's.
func listIntroduction(previous, current *topology) []migration {
	hasSlot := make([]bool, len(current.nodes))
	return []migration{current.newMigration(rand.Uint64(), current.self, func(slot int) bool {
		owner := current.owners[slot]
		isFirst := !hasSlot[owner]
		hasSlot[owner] = true
		return isFirst && !previous.isServing(owner) && previous.owners[slot] == current.self
	})}
}

// listMigrations returns this node's pushes for the change from previous to current.
//
// A node announces the slots that it loses, unless it has ceased to serve. Every node announces that, under one ID, of which a client
// applies the first. It names all slots, because node-redis keeps a dead node to which it attributes even one.
func listMigrations(previous, current *topology) (migrations []migration) {
	for index, before := range previous.nodes {
		if node := current.nodes[index]; before.IsServing && !node.IsServing {
			migrations = append(migrations, current.newDeparture(index, 0))
		} else if index == current.self {
			migrations = append(migrations, current.newMigration(rand.Uint64(), index, func(slot int) bool {
				return previous.owners[slot] == index && current.owners[slot] != index
			}))
		}
	}
	return migrations
}

// departureAges maps the index of each node that has recently ceased to serve to the number of isolation checks since then.
type departureAges map[int]int

func (d departureAges) recordChange(previous, current *topology) {
	for index := range previous.nodes {
		if current.isServing(index) {
			delete(d, index)
		} else if previous.isServing(index) {
			d[index] = 0
		}
	}
}

// listRepetitions increments each age, and returns the push of each departure that is due for a repetition.
//
// node-redis aborts a push that names a node to which it is still connecting, and ignores that ID afterwards. A client that has
// applied the push no longer knows its source, and skips the repetitions.
func (d departureAges) listRepetitions(announced *topology) (migrations []migration) {
	for index := range d {
		d[index]++
		if d[index] == firstRepetitionTick || d[index] == lastRepetitionTick {
			migrations = append(migrations, announced.newDeparture(index, d[index]))
		}
		if d[index] == lastRepetitionTick {
			delete(d, index)
		}
	}
	return migrations
}

// migration is the move of slots from the node source to their owners in a topology.
type migration struct {
	topology *topology
	id       uint64
	source   int
	ranges   []slotRange
}

func (t *topology) newMigration(id uint64, source int, includes func(slot int) bool) migration {
	return migration{topology: t, id: id, source: source, ranges: t.owners.listRanges(includes)}
}

// newDeparture returns the move of all slots from source, which has ceased to serve. All nodes compute the same ID for one age.
func (t *topology) newDeparture(source, age int) migration {
	identity := fmt.Sprint(source, t.nodes[source].LastChange)
	if age > 0 {
		identity = fmt.Sprint(identity, "/", age)
	}
	return t.newMigration(xxh3.HashString(identity), source, includeAll)
}

// appendPush appends the push for a client that knows the nodes by their ports of the given kind, unless no slot moves.
func (m migration) appendPush(output []byte, port portKind) []byte {
	rangesByOwner := make([][]string, len(m.topology.nodes))
	for _, slots := range m.ranges {
		rangesByOwner[slots.owner] = append(rangesByOwner[slots.owner], fmt.Sprintf("%d-%d", slots.first, slots.last))
	}
	var moves []any
	for owner, ranges := range rangesByOwner {
		if len(ranges) > 0 {
			moves = append(moves, []any{m.topology.getAddress(m.source, port), m.topology.getAddress(owner, port), strings.Join(ranges, ",")})
		}
	}
	if len(moves) == 0 {
		return output
	}
	// JavaScript numbers have 53 bits.
	return appendElements(append(output, ">3\r\n"...), []any{redcon.SimpleString("SMIGRATED"), int(m.id >> 12), moves}, 3)
}

// addPush queues push between two replies. A client that does not read its replies gets none.
func (p *pipeline) addPush(push []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.memory.isFull() && p.memory.reserveBytes(len(push)) {
		p.output = append(p.output, push...)
		p.startFlush()
	}
}
