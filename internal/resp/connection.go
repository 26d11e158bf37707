package resp

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// maxArgumentCount and maxCommandBytes bound one command.
	maxArgumentCount = 1 << 16
	maxCommandBytes  = 16 << 20
	// argumentOverhead is the memory counted for each argument, beyond its bytes.
	argumentOverhead = 128
	// lingerTimeout is how long a closing connection discards input.
	lingerTimeout = 200 * time.Millisecond
)

// connection reads the commands of one client. Only its own goroutine uses it.
type connection struct {
	server   *Server
	socket   net.Conn
	id       int64
	parser   *parser
	pipeline *pipeline
	// protocol is the RESP version: 2 or 3.
	protocol int
	// readDeadline is zero between commands.
	readDeadline time.Time
	// quitting ends the connection after the current command.
	quitting bool
	// Until authenticated is set, every read ends at authenticationDeadline, and commandCount is limited.
	authenticated          bool
	authenticationDeadline time.Time
	commandCount           int
}

func newConnection(server *Server, socket net.Conn, id int64) *connection {
	c := &connection{server: server, socket: socket, id: id, pipeline: newPipeline(server, socket), protocol: 2}
	c.authenticated, c.authenticationDeadline = server.endpoint.Credential == nil, time.Now().Add(server.limits.clientTimeout)
	c.parser = newParser(c)
	return c
}

// Read is the parser's source. It applies readDeadline only when the read buffer is empty.
func (c *connection) Read(buffer []byte) (int, error) {
	if !c.authenticated {
		c.readDeadline = c.authenticationDeadline
	}
	_ = c.socket.SetReadDeadline(c.readDeadline)
	// This check follows the call above, which may have replaced the deadline that Server.Close set.
	if err := c.server.readCtx.Err(); err != nil {
		return 0, err
	}
	return c.socket.Read(buffer)
}

func (c *connection) serveCommands() {
	var err error
	for err == nil && !c.quitting && c.pipeline.waitForCapacity() {
		err = c.serveCommand()
		c.commandCount++
		if !c.authenticated && c.commandCount >= maxUnauthenticatedCommands {
			break
		}
	}
	if errors.Is(err, errProtocol) {
		c.pipeline.addReply(&command{}, redcon.AppendError(nil, err.Error()))
	}
	c.pipeline.waitUntilDrained()
	closeGracefully(c.socket)
}

// serveCommand reads and starts one command. An error ends the connection.
func (c *connection) serveCommand() error {
	c.readDeadline = time.Time{}
	if err := c.parser.waitForInput(); err != nil {
		return err
	}
	command := &command{arrivalTime: time.Now(), protocol: c.protocol}
	c.readDeadline = command.arrivalTime.Add(c.server.limits.clientTimeout)
	argumentCount, err := c.parser.startCommand()
	if err != nil || argumentCount == 0 {
		return err
	}
	refusal, err := c.readArguments(command, argumentCount)
	switch {
	case err != nil:
		c.pipeline.memory.addBytes(-command.heldBytes)
		return err
	case refusal != nil:
		c.pipeline.addReply(command, redcon.AppendError(nil, refusal.Error()))
		return c.parser.discardCommand()
	case command.spec.handle == nil:
		c.pipeline.addKeyCommand(command)
	default:
		reply, err := command.spec.handle(c, command.arguments)
		if err != nil {
			reply = redcon.AppendError(nil, err.Error())
		}
		c.pipeline.addReply(command, reply)
	}
	return nil
}

// readArguments fills command. It stops with a refusal as soon as a name, count or length is not acceptable.
func (c *connection) readArguments(command *command, argumentCount int) (refusal, err error) {
	name, refusal, err := c.readArgument(command, "command name", proto.MaxKeySize)
	if refusal != nil || err != nil {
		return refusal, err
	}
	if isHTTP(name) {
		return nil, fmt.Errorf("%w: this port does not serve HTTP", errProtocol)
	}
	if command.spec, refusal = findCommand(name, argumentCount-1); refusal != nil {
		return refusal, nil
	}
	if !c.authenticated && !command.spec.isPublic {
		return errNoAuth, nil
	}
	command.arguments = make([][]byte, 0, min(argumentCount-1, 16))
	for position := 1; position < argumentCount; position++ {
		description, limit := command.spec.getArgumentLimit(position)
		argument, refusal, err := c.readArgument(command, description, limit)
		if refusal != nil || err != nil {
			return refusal, err
		}
		command.arguments = append(command.arguments, argument)
	}
	return nil, nil
}

func (c *connection) readArgument(command *command, description string, limit int) (argument []byte, refusal, err error) {
	length, err := c.parser.readLength()
	size := length + argumentOverhead
	switch {
	case err != nil:
		return nil, nil, err
	case length > limit:
		return nil, fmt.Errorf("ERR %s has %d bytes, limit is %d", description, length, limit), nil
	case command.heldBytes+size > maxCommandBytes:
		return nil, fmt.Errorf("ERR command is larger than the limit of %d bytes", maxCommandBytes), nil
	case !c.pipeline.memory.reserveBytes(size):
		return nil, errNoMemory, nil
	}
	command.heldBytes += size
	argument, err = c.parser.readArgument()
	return argument, nil, err
}

// isHTTP detects a browser's request, whose body would otherwise run as inline commands.
func isHTTP(name []byte) bool { return string(name) == "POST" || string(name) == "Host:" }

// closeGracefully discards input before it closes socket: a close with unread input resets the connection,
// and the client would lose the last replies.
func closeGracefully(socket net.Conn) {
	if halfCloser, canHalfClose := socket.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite()
	}
	_ = socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, socket)
	_ = socket.Close()
}
