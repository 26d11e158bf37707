package incident

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// anyAddress matches every process.
const anyAddress = sim.Meta - 1

// interceptor is a message filter for one type of message.
type interceptor[Message wire.Message] struct {
	// matches holds the messages that the filter has selected, in the order in which they were sent.
	matches []Message
	// fate applies to later matches.
	fate sim.Fate
}

func (i *interceptor[Message]) hasMatched() bool { return len(i.matches) > 0 }

// interceptMessages adds a filter that applies fate to the messages between from and to that selects accepts.
// A nil selects accepts all. With sim.Deliver the filter only observes.
func interceptMessages[Message wire.Message](
	s *scenario, from, to sim.Address, fate sim.Fate, selects func(Message) bool,
) *interceptor[Message] {
	added, earlier := &interceptor[Message]{fate: fate}, s.Filter
	s.Filter = func(sender, receiver sim.Address, message wire.Message) (result sim.Fate) {
		if earlier != nil {
			result = earlier(sender, receiver, message)
		}
		typed, hasType := message.(Message)
		if hasType && (from == anyAddress || from == sender) && (to == anyAddress || to == receiver) && (selects == nil || selects(typed)) {
			added.matches = append(added.matches, typed)
			if result == sim.Deliver {
				result = added.fate
			}
		}
		return result
	}
	return added
}

// restoreNetwork removes every filter and cut, and delivers the held messages.
func (s *scenario) restoreNetwork() {
	s.Filter = nil
	s.Heal()
}

// cutFromMeta blocks both directions between node and the metadata service.
func (s *scenario) cutFromMeta(node *sim.Node) {
	s.Block(node.Address(), sim.Meta)
	s.Block(sim.Meta, node.Address())
}

func hasAck(batch *wire.Replication) bool { return len(batch.Acks) > 0 }

func hasPreparedEntries(batch *wire.Replication) bool {
	return slices.ContainsFunc(batch.Prepares, func(prepare wire.Prepare) bool { return len(prepare.Entries) > 0 })
}

// hasEntries selects the entries of replication, catch-up and assembly.
func hasEntries(batch *wire.Replication) bool {
	return hasPreparedEntries(batch) ||
		slices.ContainsFunc(batch.EntryReplies, func(reply wire.EntryReply) bool { return len(reply.Entries) > 0 })
}

// isRecoveryEvidence selects the answers to a recovery, and not those to a diagnosis.
func isRecoveryEvidence(reply *wire.FenceReply) bool { return reply.Survey == 0 }

// selectChange selects the heartbeats with a request of kind.
func selectChange(kind wire.ChangeKind) func(*wire.Heartbeat) bool {
	return func(heartbeat *wire.Heartbeat) bool {
		return slices.ContainsFunc(heartbeat.Changes, func(change wire.ChangeRequest) bool { return change.Kind == kind })
	}
}
