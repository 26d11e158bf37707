package resp

import (
	"fmt"
	"slices"

	"github.com/tidwall/redcon"
)

// redisVersion is the version of Redis whose protocol the server follows. Some clients require one.
const redisVersion = "7.0.0"

func handlePing(_ *connection, arguments [][]byte) ([]byte, error) {
	if len(arguments) == 0 {
		return redcon.AppendString(nil, "PONG"), nil
	}
	return redcon.AppendBulk(nil, arguments[0]), nil
}

func handleQuit(c *connection, _ [][]byte) ([]byte, error) {
	c.quitting = true
	return redcon.AppendOK(nil), nil
}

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
	fields := []any{
		"server", "salvor", "version", redisVersion, "proto", redcon.SimpleInt(c.protocol), "id", redcon.SimpleInt(c.id),
		"mode", "standalone", "role", "master", "modules", []string{},
	}
	reply := redcon.AppendArray(nil, len(fields))
	if c.protocol == 3 {
		reply = fmt.Appendf(nil, "%%%d\r\n", len(fields)/2)
	}
	for _, field := range fields {
		reply = redcon.AppendAny(reply, field)
	}
	return reply, nil
}

// applyHelloOptions authenticates only if every option is valid.
func applyHelloOptions(c *connection, options [][]byte) (err error) {
	var login [][]byte
	for len(options) > 0 {
		switch {
		case len(options) >= 3 && isKeyword(options[0], "AUTH"):
			login, options = options[1:3], options[3:]
		case len(options) >= 2 && isKeyword(options[0], "SETNAME"):
			options = options[2:]
		default:
			return fmt.Errorf("ERR unsupported or incomplete HELLO option '%s'", quoteInput(options[0]))
		}
	}
	if login != nil {
		_, err = handleAuth(c, login)
	}
	return err
}

func handleInfo(c *connection, arguments [][]byte) ([]byte, error) {
	server := c.server
	sections := []struct{ name, fields string }{
		{"Server", "server_name:salvor\r\nredis_version:" + redisVersion + "\r\nredis_mode:standalone\r\n"},
		{"Clients", fmt.Sprintf("connected_clients:%d\r\nmaxclients:%d\r\n",
			server.getConnectionCount(), server.limits.connectionCount)},
		{"Salvor", fmt.Sprintf("node:%s\r\npartition_count:%d\r\n", server.nodeName, server.cluster.Partitions)},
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
