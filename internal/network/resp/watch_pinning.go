package resp

import (
	"errors"
	"strings"
)

// A watch belongs to its connection, and a node cannot tell a transaction that has left its watch behind from an unconditional one.
// So on a port that cluster clients use, WATCH is accepted only from a library that keeps the connection until EXEC
// (journal/bugs/row-5501-exec-bypasses-watch.md).

// standaloneSuffix ends the name of a connection whose application states that it belongs to no cluster client.
const standaloneSuffix = "standalone"

const unpinnedWatchCause = "ERR WATCH is refused, because this connection may belong to a cluster client of ioredis or node-redis, " +
	"which can send EXEC to another node, without the watch; "

var (
	errWatchOnClusterPort = errors.New(unpinnedWatchCause + "watch on a standalone client of a node's client_address")
	errWatchOnSharedPort  = errors.New(unpinnedWatchCause + "give every node a cluster_client_port and reconnect, or watch on a standalone client " +
		"whose connection name ends with '" + standaloneSuffix + "'")
)

// checkWatchPinning returns the refusal of a WATCH, or nil.
func (c *connection) checkWatchPinning() error {
	if !c.mayBypassWatch() {
		return nil
	} else if c.port == clusterPort {
		return errWatchOnClusterPort
	}
	table, err := c.server.waitForSlotTable()
	switch {
	case err != nil:
		return err
	case table == nil:
		return errors.New("UNAVAILABLE no partition has a server")
	case c.acceptedAt <= table.proxyAdvertisedUntil: // CLUSTER SLOTS may have named this port to the client.
		return errWatchOnSharedPort
	}
	return nil
}

// mayBypassWatch reports whether the handshake may be that of a cluster client that can send EXEC on another connection than WATCH.
//
// That of ioredis chooses the connection by its current slots, writes its commands in lower case, and never asks for notifications.
// That of node-redis moves a connection's unsent commands when a notification takes its node's last slot, and all of its connections
// ask for them, or none.
func (s *session) mayBypassWatch() bool {
	isUnnamed := s.labels.libraryName == ""
	switch {
	case strings.HasSuffix(s.labels.name, standaloneSuffix):
		return false
	case s.hasRequestedNotifications:
		return strings.HasPrefix(s.labels.libraryName, "node-redis") || isUnnamed && !s.handshake.isLowerCase
	}
	return s.isIORedis() || isUnnamed && s.hasLowerCaseCommand
}
