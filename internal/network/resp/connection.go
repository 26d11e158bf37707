package resp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

const (
	// maxArgumentCount and maxCommandBytes bound one command.
	maxArgumentCount = 1 << 16
	maxCommandBytes  = 16 << 20
	// argumentOverhead is the memory counted for each argument, beyond its bytes.
	argumentOverhead = 128
	// unrefusedBytes is the start of a command, which is read even without memory, so that MULTI is always recognized.
	unrefusedBytes = 512
	// lingerTimeout is how long a closing connection discards input.
	lingerTimeout = 200 * time.Millisecond
)

var (
	errPaused    = errors.New("the node was paused after the command arrived")
	errAbandoned = errors.New("the client closed the connection while the command waited")
)

func newRefusal(cause error) error { return fmt.Errorf("TRYAGAIN command not applied: %w", cause) }

// connection reads the commands of one client. Only its own goroutine uses it.
type connection struct {
	session
	server *Server
	// socket is client, or TLS above it.
	socket net.Conn
	client *clientSocket
	id     int64
	port   portKind
	// acceptedAt is the clock reading at the start of the connection.
	acceptedAt   time.Duration
	redirections redirectionSet
	parser       *parser
	pipeline     *pipeline
	// readDeadline is zero between commands, and is set by the first read inside one.
	readDeadline time.Time
	isInCommand  bool
	// execDeadline ends awaitsExecAfterPause. It is zero until the first command after a pause.
	execDeadline time.Time
	// lastArrivalTime is that of the previous command, or zero.
	lastArrivalTime time.Duration
	// lastCursor is that of the last SCAN reply. It outlasts its eviction from the cursorTable.
	lastCursor storedCursor
	// quitting ends the connection after the current command.
	quitting bool
}

func newConnection(server *Server, socket net.Conn, client *clientSocket, id int64, port portKind) *connection {
	c := &connection{
		session: newSession(server), server: server, socket: socket, client: client, id: id, pipeline: newPipeline(server, socket, client),
		port: port, acceptedAt: server.readClock(),
	}
	c.parser = newParser(c)
	return c
}

// Read is the parser's source. It applies readDeadline only when the read buffer is empty.
func (c *connection) Read(buffer []byte) (int, error) {
	c.pipeline.uncorkRequests()
	c.pipeline.setCorked(false)
	if !c.authenticated {
		c.readDeadline = c.authenticationDeadline
	} else if c.isInCommand && c.readDeadline.IsZero() {
		c.readDeadline = time.Now().Add(c.server.limits.clientTimeout)
	}
	_ = c.socket.SetReadDeadline(c.readDeadline)
	// This check follows the call above, which may have replaced the deadline that Server.Close or a pause set.
	count, err := 0, cmp.Or(c.server.readCtx.Err(), c.client.period.Err())
	if err == nil {
		count, err = c.socket.Read(buffer)
	}
	for count == 0 && isInterruption(err) && c.awaitsExecAfterPause() {
		deadline := cmp.Or(c.execDeadline, c.readDeadline)
		_ = c.socket.SetReadDeadline(deadline)
		if c.server.readCtx.Err() != nil || !deadline.IsZero() && !time.Now().Before(deadline) {
			break
		}
		count, err = c.socket.Read(buffer)
	}
	return count, err
}

// isInterruption reports whether err may be the effect of a pause on a read.
func isInterruption(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, os.ErrDeadlineExceeded)
}

// awaitsExecAfterPause reports whether a connection with watches outlasts a pause, to fail their transaction. Libraries
// would reconnect, and send it without the watches. None of its commands on keys starts meanwhile.
func (c *connection) awaitsExecAfterPause() bool {
	return c.transaction.Watches != nil && c.server.pauses.getPeriod() != c.client.period &&
		(c.execDeadline.IsZero() || time.Now().Before(c.execDeadline))
}

func (c *connection) serveCommands() {
	defer context.AfterFunc(c.client.period, func() { c.pipeline.stopWrites(errPaused) })()
	var err error
	for err == nil && !c.quitting && c.pipeline.waitForCapacity() {
		err = c.serveCommand()
		c.paceRefusals()
		if !c.authenticated {
			c.unauthenticatedCount++
			c.quitting = c.quitting || c.unauthenticatedCount >= maxUnauthenticatedCommands
		}
	}
	c.endTransaction()
	c.server.slotNotifier.removeSubscriber(c.pipeline)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		c.client.presence.hasInputEnded.Store(true)
	}
	if errors.Is(err, errProtocol) || errors.Is(err, errAbandoned) {
		c.pipeline.addReply(&command{}, redcon.AppendError(nil, err.Error()))
	}
	// The delay lets a client that has only shut down its sending side receive its replies.
	defer time.AfterFunc(c.lastArrivalTime+c.server.limits.getLateAge()-c.server.readClock(), func() {
		if c.client.isAbandoned(0) {
			c.pipeline.stopWrites(errAbandoned)
		}
	}).Stop()
	c.pipeline.waitUntilDrained()
	closeGracefully(c.socket)
}

// serveCommand reads and starts one command. An error ends the connection.
func (c *connection) serveCommand() error {
	if c.lastArrivalTime != 0 && c.server.readClock()-c.lastArrivalTime >= c.server.limits.getLateAge() {
		c.pipeline.uncorkRequests()
		c.client.waitForReset() // The pipeline was full for long enough that the client may have timed out.
	}
	c.readDeadline, c.isInCommand = time.Time{}, false
	isBuffered := c.parser.reader.Buffered() > 0
	if err := c.parser.waitForInput(); err != nil {
		return err
	}
	command := &command{protocol: uint8(c.protocol), arrivedWithPrevious: isBuffered}
	c.isInCommand = true
	argumentCount, err := c.parser.startCommand()
	if err != nil || argumentCount == 0 {
		return err
	}
	refusal, err := c.readArguments(command, argumentCount)
	if err == nil {
		err = c.noteArrival(command)
	}
	command.resendRule, command.mayHaveSuccessor = c.getResendRule(), refusal != nil || isBuffered || c.parser.reader.Buffered() > 0
	if err == nil && refusal == nil && c.limits != nil && command.spec.shared != nil {
		refusal = c.checkKeys(command.iterateKeys(), command.spec.operation.IsWrite())
	}
	if err != nil {
		c.pipeline.memory.addBytes(-command.heldBytes)
		return err
	}
	var reply []byte
	if refusal == nil {
		reply, refusal = c.startCommand(command)
	}
	if refusal != nil {
		reply = c.refuseCommand(command, refusal)
	}
	if reply != nil {
		command.precedesExec = c.transaction.phase == multiQueuing && c.parser.reader.Buffered() > 0
		c.pipeline.addReply(command, reply)
	}
	return c.parser.discardCommand()
}

// startCommand returns the reply or the refusal of command, or neither if it has added its operations to the pipeline.
func (c *connection) startCommand(command *command) (reply []byte, refusal error) {
	switch spec := command.spec; {
	case c.transaction.phase != multiNone && spec.scope < scopeTransactionEnd:
		return c.queueCommand(command)
	case spec.handle != nil:
		if spec.name != "MULTI" {
			c.pipeline.uncorkRequests()
		}
		return spec.handle(c, command.arguments)
	case spec.shared == nil:
		reply, refusal = c.planExec(command)
	default:
		if refusal = c.checkSlot(command, command.arguments[0]); refusal == nil {
			refusal = c.planCommand(command)
		}
	}
	if size := command.heldBytes; reply == nil && refusal == nil && errors.Is(c.pipeline.addKeyCommand(command), router.ErrOverloaded) {
		c.pipeline.refusedBytes += size
	}
	return reply, refusal
}

// refuseCommand returns the reply for refusal, and lets no command that depends on the refused one run.
func (c *connection) refuseCommand(command *command, refusal error) []byte {
	c.pipeline.uncorkRequests()
	reply, phase := redcon.AppendError(nil, refusal.Error()), c.transaction.phase
	if phase == multiQueuing {
		c.transaction.phase = multiAborted
	}
	if command.spec != nil && command.spec.noteRefusal != nil {
		command.spec.noteRefusal(c, command.arguments)
	}
	if c.transaction.phase == multiRefused && phase != multiRefused {
		return c.adaptMultiRefusal(reply)
	}
	return reply
}

// noteArrival returns an error if the command may have waited in the socket until its client gave up. It can have
// waited for long only if the previous command was read long ago.
func (c *connection) noteArrival(command *command) error {
	command.arrivalTime = c.server.readClock()
	lateAge, sinceLast := c.server.limits.getLateAge(), command.arrivalTime-c.lastArrivalTime
	c.lastArrivalTime = command.arrivalTime
	switch isPaused := c.server.pauses.getPeriodAt(command.arrivalTime) != c.client.period; {
	case isPaused && !c.awaitsExecAfterPause():
		return errPaused
	case isPaused:
		c.execDeadline = cmp.Or(c.execDeadline, time.Now().Add(c.server.limits.requestTimeout))
	case sinceLast >= lateAge && c.client.isAbandoned(lateAge):
		return newRefusal(errAbandoned)
	case sinceLast >= lateAge:
		c.client.checkInputAge()
	}
	return nil
}

// readArguments fills command. It stops with a refusal as soon as a name, count or length is not acceptable.
func (c *connection) readArguments(command *command, argumentCount int) (refusal, err error) {
	name, refusal, err := c.readArgument(command, "command name", model.MaxKeySize)
	if refusal != nil || err != nil {
		return refusal, err
	}
	if isHTTP(name, c.parser.inline) {
		return nil, fmt.Errorf("%w: this port does not serve HTTP", errProtocol)
	}
	c.hasLowerCaseCommand = c.hasLowerCaseCommand || c.parser.inline == nil && len(name) > 0 && name[0] >= 'a'
	command.spec, refusal = findCommand(name, argumentCount-1)
	if refusal != nil && !c.authenticated && (command.spec == nil || command.spec.scope.needsAuthentication()) {
		refusal = errNoAuth
	}
	if refusal != nil {
		return refusal, nil
	}
	c.noteHandshakeCommand(command.spec)
	scopeRefusal := cmp.Or(c.recheckPassword(), c.checkScope(command.spec.scope))
	if scopeRefusal != nil && command.spec.noteRefusal == nil {
		return scopeRefusal, nil
	}
	command.words = append(slices.Grow(command.firstWords[:0], min(argumentCount, 16)), name)
	for index := range argumentCount - 1 {
		description, limit := command.spec.getArgumentLimit(index)
		argument, refusal, err := c.readArgument(command, description, limit)
		if refusal != nil || err != nil {
			return refusal, err
		}
		command.words = append(command.words, argument)
		command.arguments = command.words[1:]
	}
	return scopeRefusal, nil
}

func (c *connection) readArgument(command *command, description string, limit int) (argument []byte, refusal, err error) {
	length, err := c.parser.readLength()
	size := length + argumentOverhead
	switch {
	case err != nil:
		return nil, nil, err
	case length > limit:
		return nil, fmt.Errorf("ERR %s has %d bytes, limit is %d", description, length, limit), nil
	case !c.authenticated && command.heldBytes+size > maxUnauthenticatedBytes:
		return nil, errNoAuth, nil
	case command.argumentBytes+length > maxCommandBytes:
		return nil, fmt.Errorf("ERR command is larger than the limit of %d bytes", maxCommandBytes), nil
	case command.heldBytes+size <= unrefusedBytes:
		c.pipeline.memory.addBytes(size)
	case !c.pipeline.memory.reserveBytes(size):
		c.pipeline.refusedBytes += size
		return nil, errNoMemory, nil
	}
	command.heldBytes, command.argumentBytes = command.heldBytes+size, command.argumentBytes+length
	argument, err = c.parser.readArgument()
	return argument, nil, err
}

// isHTTP detects an HTTP request, whose body would otherwise run as inline commands. The request line of the
// method PUT is itself a valid command.
func isHTTP(name []byte, inline [][]byte) bool {
	return string(name) == "POST" || string(name) == "Host:" ||
		string(name) == "PUT" && len(inline) == 2 && bytes.HasPrefix(inline[1], []byte("HTTP/1."))
}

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
