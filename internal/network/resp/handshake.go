package resp

// handshake describes the first commands of a connection, which identify a library that sends no name, or has not sent it yet.
type handshake struct {
	hasEnded, isLowerCase bool
	// defersSubscription means that the request for notifications takes effect when the handshake ends.
	defersSubscription bool
}

// noteHandshakeCommand takes a command of spec.
func (c *connection) noteHandshakeCommand(spec *commandSpec) {
	if c.handshake.hasEnded {
		return
	}
	switch spec.name {
	case "HELLO", "AUTH", "SELECT", "CLIENT", "READONLY":
		c.handshake.isLowerCase = c.hasLowerCaseCommand
	default:
		c.handshake.hasEnded = true
		if c.handshake.defersSubscription {
			c.subscribeToSlots()
		}
	}
}
