package planner

import "github.com/pinecrest-freight/salvor/internal/model"

// GrantRole gives role to each live copy of next that holds none, and reports whether there was one. A learner's role
// awaits a heartbeat of awaitedNodes. If hasLostBlocks is set, a decommissioned node may become a learner to salvage them.
func (c *Cluster) GrantRole(next *model.Record, role model.Role, hasLostBlocks bool) (granted bool, awaitedNodes []model.NodeID) {
	for index := range next.Copies {
		holder, node := &next.Copies[index], next.Copies[index].Node
		switch isLearner := role == model.RoleLearner; {
		case !c.IsLive(node) || c.HoldsRole(*holder) || isLearner && !c.mayBeLearner(node, hasLostBlocks):
		case isLearner && !hasLostBlocks && !next.Sealed && c.MustKeepReserve(node):
		case c.AwaitsAdmission(next, node):
		case isLearner && c.GetLease(node).HeardAt <= c.GetLease(node).DroppedAt:
			awaitedNodes = append(awaitedNodes, node) // It was probably dropped because it is dead.
		default:
			c.State.AssignRole(next, holder, role)
			granted = true
		}
	}
	return granted, awaitedNodes
}

func (c *Cluster) mayBeLearner(node model.NodeID, hasLostBlocks bool) bool {
	return c.MayBeBackup(node) || hasLostBlocks && c.CanStoreEntries(node) && !c.IsDraining(node)
}

func (p *Planner) grantRole(next *model.Record, role model.Role) bool {
	granted, awaitedNodes := p.GrantRole(next, role, p.Now < p.LostBlocksUntil)
	p.actions.AwaitedNodes = append(p.actions.AwaitedNodes, awaitedNodes...)
	return granted
}
