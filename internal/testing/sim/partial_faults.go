package sim

import "time"

// shapingInterval is the resolution of a bandwidth limit.
const shapingInterval = 5 * time.Millisecond

// slowness is the partial failure of one machine. The zero value is none.
type slowness struct {
	diskLatency    time.Duration
	bytesPerSecond int
	// pauseCycle changes with each call of PauseRepeatedly, which ends the previous one.
	pauseCycle int
}

// SlowDisk adds latency to each disk operation of the machine. 0 ends that.
func (n *Node) SlowDisk(latency time.Duration) {
	n.cluster.countFault("slow disk", n.Address())
	n.slowness.diskLatency = latency
}

// SlowLink limits the bandwidth of each connection between the machine and another node. 0 ends that.
func (n *Node) SlowLink(bytesPerSecond int) {
	n.cluster.countFault("slow link", n.Address())
	n.slowness.bytesPerSecond = bytesPerSecond
}

// PauseRepeatedly freezes the process for pause at the start of each period.
func (n *Node) PauseRepeatedly(pause, period time.Duration) {
	n.slowness.pauseCycle++
	cycle := n.slowness.pauseCycle
	n.Pause()
	n.cluster.After(pause, n.Resume)
	n.cluster.After(period, func() {
		if n.slowness.pauseCycle == cycle {
			n.PauseRepeatedly(pause, period)
		}
	})
}

// EndSlowness undoes SlowDisk, SlowLink and PauseRepeatedly. Disk work that has started keeps its delay.
func (n *Node) EndSlowness() { n.slowness = slowness{pauseCycle: n.slowness.pauseCycle + 1} }

// CutFromNodes holds the messages that a node sends to the other nodes, or receives from them, or both, until Heal.
func (c *Cluster) CutFromNodes(target Address, cutsOutbound, cutsInbound bool) {
	c.countFault("cut from the other nodes", target)
	for other := range Address(len(c.Nodes)) {
		if cutsOutbound {
			c.network.blocked = append(c.network.blocked, [2]Address{target, other})
		}
		if cutsInbound {
			c.network.blocked = append(c.network.blocked, [2]Address{other, target})
		}
	}
}

// queuedMessage is a message that awaits the bandwidth of a slow link.
type queuedMessage struct {
	remainingBytes int
	transmit       func()
}

// getBandwidth returns the bytes per second of l's slower end, or 0 for no limit.
func (c *Cluster) getBandwidth(l *link) (bytesPerSecond int) {
	for _, end := range [...]Address{l.from.address, l.to.address} {
		if end == Meta {
			return 0 // Heartbeats are small, and have a connection of their own.
		}
		if limit := c.Nodes[end].slowness.bytesPerSecond; limit > 0 && (bytesPerSecond == 0 || limit < bytesPerSecond) {
			bytesPerSecond = limit
		}
	}
	return bytesPerSecond
}

// shapeMessage calls transmit once l has carried its earlier messages and size bytes.
func (c *Cluster) shapeMessage(l *link, size int, transmit func()) {
	if l.queue = append(l.queue, queuedMessage{size, transmit}); len(l.queue) == 1 {
		c.drainQueue(l, 0)
	}
}

// drainQueue carries the bytes of elapsed, or all of them if the limit has ended.
func (c *Cluster) drainQueue(l *link, elapsed time.Duration) {
	bandwidth := c.getBandwidth(l)
	for byteCount := int(float64(bandwidth) * elapsed.Seconds()); len(l.queue) > 0; l.queue = l.queue[1:] {
		head := &l.queue[0]
		if bandwidth > 0 && head.remainingBytes > byteCount {
			head.remainingBytes -= byteCount
			c.After(shapingInterval, func() { c.drainQueue(l, shapingInterval) })
			return
		}
		byteCount -= head.remainingBytes
		head.transmit()
	}
}

// endSlownessLater leaves a fault in place for long enough, half of the time, for its node to be blamed.
func (s *schedule) endSlownessLater(node *Node) {
	s.runDuringFaults(s.drawDuration(0, 10*time.Second), node.EndSlowness)
}

func (s *schedule) slowDisk(node *Node) {
	node.SlowDisk(s.drawDuration(20*time.Millisecond, 500*time.Millisecond))
	s.endSlownessLater(node)
}

func (s *schedule) slowLink(node *Node) {
	node.SlowLink(16 << 10 << s.random.IntN(4))
	s.endSlownessLater(node)
}

func (s *schedule) pauseRepeatedly(node *Node) {
	pause := s.drawDuration(100*time.Millisecond, time.Second)
	node.PauseRepeatedly(pause, pause*3/2)
	s.endSlownessLater(node)
}

func (s *schedule) cutFromNodes(node *Node) {
	directions := s.random.IntN(3)
	s.CutFromNodes(node.Address(), directions != 0, directions != 1)
	s.healLater()
}
