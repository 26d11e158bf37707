package sim

import "github.com/pinecrest-freight/salvor/internal/node"

// overloadNodes sends several memory tables of writes in each of a few ticks, so that checkpoints lag and nodes refuse.
func (s *schedule) overloadNodes(drawn *Node) {
	const requestCount = 40
	s.countFault("overload", drawn.Address())
	for delay := node.TickInterval / 2; delay < 2*node.TickInterval; delay += node.TickInterval / 2 {
		s.runDuringFaults(s.drawDuration(0, delay), func() { s.sendRequests(requestCount) })
	}
}
