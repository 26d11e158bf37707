package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const networkLatency = 200 * time.Microsecond

// Address is a node's ID, or Meta.
type Address int

// Meta is the address of every metadata leader.
const Meta Address = -1

// String returns the process's name.
func (a Address) String() string {
	if a == Meta {
		return "meta"
	}
	return fmt.Sprintf("n%d", int(a))
}

// Fate is what a filter does with a message.
type Fate uint8

// Fates.
const (
	Deliver Fate = iota
	// Drop loses the message, and neither end is told.
	Drop
	// Hold delays the message, and the later ones of its connection, until Release or Heal.
	Hold
	// Reorder lets later messages overtake the message, as those of a new connection overtake those of a closed one.
	Reorder
)

// link is one direction of a connection: it keeps its messages in order.
type link struct {
	from, to *process
	isBulk   bool
	// arrivesAt is when the last message arrives.
	arrivesAt time.Duration
	held      []func()
	queue     []queuedMessage
	// onBreak tells the two ends that messages were lost.
	onBreak func()
}

type network struct {
	// blocked lists the directions, from and to, in which messages are held.
	blocked [][2]Address
	// stalled lists the links that hold messages.
	stalled []*link
	// onSend, if not nil, observes each message and its fate.
	onSend func(*link, wire.Message, Fate)
}

func (p *process) getLink(to *process, isBulk bool, onBreak func()) *link {
	for _, known := range p.links {
		if known.to == to && known.isBulk == isBulk {
			return known
		}
	}
	created := &link{from: p, to: to, isBulk: isBulk, onBreak: onBreak}
	p.links = append(slices.DeleteFunc(p.links, func(known *link) bool { return known.to.ended }), created)
	return created
}

// copyMessage passes message through the wire format.
func copyMessage(message wire.Message) wire.Message {
	decoded, err := wire.DecodeMessage(wire.AppendMessage(make([]byte, 0, message.Msgsize()+1), message))
	if err != nil {
		panic(err)
	}
	return decoded
}

// send has the receiving process of l call receive with a copy of message.
func (c *Cluster) send(l *link, message wire.Message, receive func(wire.Message)) {
	message = copyMessage(message)
	c.checkReleaseFormat(message)
	c.lowerMinVersion(message)
	c.observeEntries(message)
	if reply, isHold := message.(*wire.HoldReply); isHold {
		c.observeHold(c.Config.Nodes[l.from.address].Name, reply)
	}
	if c.monitor != nil {
		receive = c.monitor.observeMessage(l, message, receive)
	}
	fate := Deliver
	if c.Filter != nil {
		fate = c.Filter(l.from.address, l.to.address, message)
	}
	if c.network.onSend != nil {
		c.network.onSend(l, message, fate)
	}
	if fate == Reorder {
		l.to.runAfter(c.drawLatency(100*networkLatency), func() { receive(message) })
	} else if fate != Drop {
		c.shapeMessage(l, message.Msgsize(), func() { c.transmit(l, fate == Hold, func() { receive(message) }) })
	}
}

func (c *Cluster) transmit(l *link, hold bool, delivery func()) {
	if hold || len(l.held) > 0 || c.isBlocked(l.from.address, l.to.address) {
		if len(l.held) == 0 {
			c.network.stalled = append(c.network.stalled, l)
		}
		l.held = append(l.held, delivery)
		return
	}
	l.arrivesAt = max(l.arrivesAt, c.now+c.drawLatency(networkLatency))
	l.to.runAfter(l.arrivesAt-c.now, delivery)
}

func (c *Cluster) isBlocked(from, to Address) bool {
	return slices.Contains(c.network.blocked, [2]Address{from, to})
}

// Block holds the messages from one process to another until Heal.
func (c *Cluster) Block(from, to Address) {
	c.countFault("one-way cut", [2]Address{from, to})
	c.network.blocked = append(c.network.blocked, [2]Address{from, to})
}

// Isolate cuts a node off from every process, in both directions. Clients still reach it.
func (c *Cluster) Isolate(target Address) {
	c.countFault("isolation", target)
	for other := Meta; int(other) < len(c.Nodes); other++ {
		c.network.blocked = append(c.network.blocked, [2]Address{target, other}, [2]Address{other, target})
	}
}

// Heal ends every cut, and delivers the held messages late.
func (c *Cluster) Heal() {
	c.tracef("heal")
	c.network.blocked = nil
	c.Release()
}

// Release delivers the held messages whose direction is not cut.
func (c *Cluster) Release() {
	stalled := c.network.stalled
	c.network.stalled = nil
	for _, l := range stalled {
		held := l.held
		l.held = nil
		for _, delivery := range held {
			c.transmit(l, false, delivery)
		}
	}
}

// BreakStalledLinks loses the held messages, as a timeout of their connections does.
func (c *Cluster) BreakStalledLinks() {
	stalled := c.network.stalled
	c.network.stalled = nil
	for _, l := range stalled {
		c.countFault("message loss", [2]Address{l.from.address, l.to.address})
		l.held = nil
		l.onBreak()
	}
}
