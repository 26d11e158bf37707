package resp

// handshake describes the first commands of a connection, which identify a library that sends no name, or has not sent it yet.
type handshake struct {
	hasEnded, isLowerCase bool
	// endsWithReadyCheck means that the first command after the setup was the lower-case INFO of ioredis.
	endsWithReadyCheck bool
	// defersSubscription means that the request for notifications takes effect when the handshake ends.
	defersSubscription bool
}

// noteHandshakeCommand takes a command of spec, with its name as sent and argumentCount further arguments.
func (c *connection) noteHandshakeCommand(spec *commandSpec, name []byte, argumentCount int) {
	if c.handshake.hasEnded {
		return
	}
	switch spec.name {
	case "HELLO", "AUTH", "SELECT", "CLIENT", "READONLY":
		c.handshake.isLowerCase = c.hasLowerCaseCommand
	default:
		c.handshake.hasEnded, c.handshake.endsWithReadyCheck = true, string(name) == "info" && argumentCount == 0
		if c.handshake.defersSubscription {
			c.subscribeToSlots()
		}
	}
}
