package resp

import (
	"errors"
	"strings"
)

// A watch belongs to its connection, and a node cannot tell a transaction that has left its watch behind from an unconditional one.
// So WATCH is accepted only on a connection whose library keeps it until EXEC (journal/row-5501-exec-bypasses-watch.md).

// standaloneSuffix ends the name of a connection whose application states that it belongs to no cluster client.
const standaloneSuffix = "standalone"

var errUnpinnedWatch = errors.New("ERR WATCH is refused, because this connection may belong to a cluster client of ioredis or node-redis, " +
	"which can send EXEC to another node, without the watch; watch on a standalone client, and give it a connection name that ends with '" +
	standaloneSuffix + "'")

// mayBypassWatch reports whether the handshake may be that of a cluster client that can send EXEC on another connection than WATCH.
//
// That of ioredis chooses the connection by its current slots, and never asks for notifications. That of node-redis moves a
// connection's unsent commands when a notification takes its node's last slot, and all of its connections ask for them, or none.
func (s *session) mayBypassWatch() bool {
	isUnnamed := s.labels.libraryName == ""
	switch {
	case strings.HasSuffix(s.labels.name, standaloneSuffix):
		return false
	case s.hasRequestedNotifications:
		return strings.HasPrefix(s.labels.libraryName, "node-redis") || isUnnamed && !s.handshake.isLowerCase
	}
	return s.isIORedis() || isUnnamed && s.handshake.endsWithReadyCheck
}
