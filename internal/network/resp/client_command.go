package resp

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tidwall/redcon"
)

const simpleOK = redcon.SimpleString("OK")

// clientLabels is what a client has said of itself.
type clientLabels struct{ name, libraryName, libraryVersion string }

var clientSubcommands = []subcommand{
	{"ID", 0, 0, func(c *connection, _ [][]byte) (any, error) { return int(c.id), nil }},
	{"SETNAME", 1, 1, func(c *connection, arguments [][]byte) (any, error) {
		return simpleOK, setLabel(&c.labels.name, arguments[0])
	}},
	{"GETNAME", 0, 0, getClientName},
	{"SETINFO", 2, 2, setLibraryLabel},
	{"INFO", 0, 0, describeClient},
	{"MAINT_NOTIFICATIONS", 1, 3, setSlotNotifications},
}

func setLabel(label *string, value []byte) error {
	if bytes.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return errors.New("ERR Client names cannot contain spaces, newlines or special characters")
	}
	*label = string(value)
	return nil
}

func getClientName(c *connection, _ [][]byte) (any, error) {
	if c.labels.name == "" {
		return nil, nil
	}
	return c.labels.name, nil
}

func setLibraryLabel(c *connection, arguments [][]byte) (any, error) {
	switch {
	case isKeyword(arguments[0], "LIB-NAME"):
		err := setLabel(&c.labels.libraryName, arguments[1])
		if c.isRedisPy() { // A health check can end its handshake before its request for notifications.
			c.server.slotNotifier.removeSubscriber(c.pipeline)
		}
		return simpleOK, err
	case isKeyword(arguments[0], "LIB-VER"):
		return simpleOK, setLabel(&c.labels.libraryVersion, arguments[1])
	}
	return nil, fmt.Errorf("ERR unknown attribute '%s': expected LIB-NAME or LIB-VER", quoteInput(arguments[0]))
}

func describeClient(c *connection, _ [][]byte) (any, error) {
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 user=default resp=%d lib-name=%s lib-ver=%s\n",
		c.id, c.client.RemoteAddr(), c.client.LocalAddr(), c.labels.name, c.protocol, c.labels.libraryName, c.labels.libraryVersion), nil
}
