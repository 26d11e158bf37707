package resp

import (
	"fmt"
	"slices"

	"github.com/tidwall/redcon"
)

// redisVersion is the version of Redis whose protocol the server follows. Some clients require one.
const redisVersion = "7.0.0"

func handleQuit(c *connection, _ [][]byte) ([]byte, error) {
	c.quitting = true
	return redcon.AppendOK(nil), nil
}

// handleReadMode changes nothing: the slots have no replicas, and every read is linearizable.
func handleReadMode(*connection, [][]byte) ([]byte, error) { return redcon.AppendOK(nil), nil }

func handleHello(c *connection, arguments [][]byte) ([]byte, error) {
	if len(arguments) > 0 {
		version := string(arguments[0])
		if version != "2" && version != "3" {
			return nil, fmt.Errorf("NOPROTO protocol version '%s' is not 2 or 3", quoteInput(arguments[0]))
		}
		if err := applyHelloOptions(c, arguments[1:]); err != nil {
			return nil, err
		}
		if c.authenticated {
			c.protocol = int(version[0] - '0')
		}
	}
	if !c.authenticated {
		return nil, errNoAuth
	}
	if c.protocol == 2 {
		c.handshake.defersSubscription = false
		c.server.slotNotifier.removeSubscriber(c.pipeline)
	}
	return appendStructure(nil, mapReply{
		"server", "salvor", "version", redisVersion, "proto", c.protocol, "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", []any{},
	}, c.protocol), nil
}

// applyHelloOptions authenticates only if every option is valid.
func applyHelloOptions(c *connection, options [][]byte) (err error) {
	var login [][]byte
	name := c.labels.name
	for len(options) > 0 && err == nil {
		switch {
		case len(options) >= 3 && isKeyword(options[0], "AUTH"):
			login, options = options[1:3], options[3:]
		case len(options) >= 2 && isKeyword(options[0], "SETNAME"):
			err, options = setLabel(&name, options[1]), options[2:]
		default:
			return fmt.Errorf("ERR unsupported or incomplete HELLO option '%s'", quoteInput(options[0]))
		}
	}
	if login != nil && err == nil {
		_, err = handleAuth(c, login)
	}
	if err == nil {
		c.labels.name = name
	}
	return err
}

func handleInfo(c *connection, arguments [][]byte) ([]byte, error) {
	server := c.server
	keyHash, counts := "unknown", server.router.GetSuccessCounts()
	if keyMap, isStored := server.router.GetKeyMap(); isStored {
		keyHash = keyMap.Hash.String()
	}
	sections := []struct{ name, fields string }{
		{"Server", "server_name:salvor\r\nredis_version:" + redisVersion + "\r\nredis_mode:cluster\r\n"},
		{"Clients", fmt.Sprintf("connected_clients:%d\r\nmaxclients:%d\r\n",
			server.getConnectionCount(), server.limits.connectionCount)},
		{"Stats", fmt.Sprintf("local_requests:%d\r\nforwarded_requests:%d\r\n", counts.Local, counts.Forwarded)},
		{"Cluster", "cluster_enabled:1\r\n"},
		{"Salvor", fmt.Sprintf("node:%s\r\npartition_count:%d\r\nkey_hash:%s\r\n", server.nodeName, server.cluster.Partitions, keyHash)},
	}
	var text []byte
	for _, section := range sections {
		if len(arguments) == 0 || slices.ContainsFunc(arguments, func(name []byte) bool {
			return isKeyword(name, section.name) || isKeyword(name, "all") || isKeyword(name, "default") ||
				isKeyword(name, "everything")
		}) {
			text = fmt.Appendf(text, "# %s\r\n%s\r\n", section.name, section.fields)
		}
	}
	return redcon.AppendBulk(nil, text), nil
}
