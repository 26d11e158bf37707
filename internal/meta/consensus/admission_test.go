package consensus

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// A moved member that every voter answers joins under its former ID, and could then never become the server that the leader has added.
func TestHandshakeThatOverlapsAnAdmissionIsRefused(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		leader, term := g.waitForLeader()
		name := g.getOthers(leader.config.Name)[0]
		sent := g.getProcess(name).createGreeting(leader.config.Name)
		g.kill(name)
		successor := server{ID: newServerID(name, run{ID: 1}), Location: g.getLocation(name), IsJoining: true}
		exchangeHandshake := func(betweenMessages func()) (received greeting, answer peerStatus) {
			dialed, accepted := net.Pipe()
			go func() { _, _ = leader.answerGreeting(accepted) }()
			require.NoError(t, exchangeMessages(dialed, sent, &received))
			betweenMessages()
			require.NoError(t, exchangeMessages(dialed, peerStatus{Disk: diskValid, GroupID: sent.GroupID, OfferedID: successor.ID}, &answer))
			return received, answer
		}

		_, answer := exchangeHandshake(func() {
			require.NoError(t, leader.changeMembers(term, func(members *membership) error { return members.commitChange(change{target: successor}) }))
		})
		require.Contains(t, answer.Refusal, "cannot show the admission")

		received, answer := exchangeHandshake(func() {})
		require.Empty(t, answer.Refusal)
		require.True(t, received.Configuration.hasServer(successor.ID))
	})
}
