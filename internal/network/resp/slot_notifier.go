package resp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidwall/redcon"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// slotNotifier sends the RESP3 push SMIGRATED when slots move. Without it, node-redis queues commands for a dead node
// for 5 s before it asks for the slots again (journal/cluster-clients.md).
type slotNotifier struct {
	mutex       sync.Mutex
	subscribers map[*pipeline]struct{}
}

func setSlotNotifications(c *connection, arguments [][]byte) (any, error) {
	switch {
	case isKeyword(arguments[0], "OFF"):
		c.server.slotNotifier.removeSubscriber(c.pipeline)
	case !isKeyword(arguments[0], "ON"):
		return nil, fmt.Errorf("ERR expected ON or OFF, found '%s'", quoteInput(arguments[0]))
	case c.protocol != 3:
		return nil, errors.New("ERR notifications need RESP3: send HELLO 3 first")
	default:
		c.hasRequestedNotifications = true
		c.server.router.Start()
		c.server.slotNotifier.addSubscriber(c.pipeline)
	}
	return simpleOK, nil
}

func (n *slotNotifier) addSubscriber(subscriber *pipeline) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.subscribers[subscriber] = struct{}{}
}

// removeSubscriber returns once no further push can reach subscriber.
func (n *slotNotifier) removeSubscriber(subscriber *pipeline) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.subscribers, subscriber)
}

// startSlotNotifier returns a notifier that follows the routes of source until ctx ends.
func startSlotNotifier(ctx context.Context, source *router.Router) *slotNotifier {
	n := &slotNotifier{subscribers: make(map[*pipeline]struct{})}
	go func() {
		var previous []router.NodeState
		for {
			select {
			case <-ctx.Done():
				return
			case <-source.GetServingChanges():
			}
			current := source.ListNodes()
			n.pushChanges(append(previous, make([]router.NodeState, len(current)-len(previous))...), current)
			previous = current
		}
	}()
	return n
}

func (n *slotNotifier) pushChanges(previous, current []router.NodeState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.subscribers) == 0 {
		return
	}
	var pushes []byte
	for index, node := range current {
		if node.ChangeCount != previous[index].ChangeCount {
			pushes = appendMigration(pushes, current, index)
		}
	}
	for subscriber := range n.subscribers {
		subscriber.addPush(pushes)
	}
}

// appendMigration appends the push for the node at index changed, which has just begun or ceased to serve. A client
// gets it from every node and applies the first, so its ID and its slots do not depend on how routes were batched.
func appendMigration(output []byte, nodes []router.NodeState, changed int) []byte {
	isLive := make([]bool, len(nodes))
	for index, node := range nodes {
		isLive[index] = node.IsServing
	}
	after := assignSlots(isLive)
	isLive[changed] = !isLive[changed]
	before := assignSlots(isLive)
	if before == nil || after == nil {
		return output
	}
	var sources []int
	var moves []any
	for block, source := range before {
		if source == after[block] || slices.Contains(sources, source) {
			continue
		}
		sources = append(sources, source)
		for _, slots := range after.listRanges(func(block int) bool { return before[block] == source && after[block] != source }) {
			moves = append(moves, []any{nodes[source].ClientAddress, nodes[slots.owner].ClientAddress, fmt.Sprintf("%d-%d", slots.first, slots.last)})
		}
	}
	// JavaScript numbers have 53 bits.
	id := int(xxh3.HashString(fmt.Sprint(changed, nodes[changed].IsServing, nodes[changed].LastChange)) >> 12)
	return appendElements(append(output, ">3\r\n"...), []any{redcon.SimpleString("SMIGRATED"), id, moves}, 3)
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
