package resp

import "errors"

// The reply of an applied write cannot be refused, and the size of the value that it returns is unknown. So such a write reserves
// an estimate, and the primary applies it only if the value fits. Otherwise the write is repeated with a larger reservation.

const minReservedBytes = 512

var errValueReleased = errors.New("TRYAGAIN request not applied: its partition was unavailable")

// reserveReply precedes each request of command. The first estimate is the size of the new value.
func (p *pipeline) reserveReply(command *command) error {
	if command.options == nil || !command.options.ReturnsValue || command.reservedBytes > 0 {
		return nil
	}
	return p.resizeReservation(command, command.argumentBytes)
}

// resizeReservation adds a margin to valueSize, so that a growing value causes few repetitions.
func (p *pipeline) resizeReservation(command *command, valueSize int) error {
	size := minReservedBytes + valueSize + valueSize/4
	if !p.memory.reserveBytes(size - command.reservedBytes) {
		return errNoMemory
	}
	command.reservedBytes = size
	command.options = new(*command.options) // The router may still encode an earlier attempt.
	command.options.ReturnedSizeLimit = size
	return nil
}

// resubmitWrite follows wire.VerdictValueTooLarge, after which no attempt of the earlier request is applied.
func (q *keyQueue) resubmitWrite(valueSize int) error {
	if q.first.command.options == nil {
		return errValueReleased
	}
	if err := q.pipeline.resizeReservation(q.first.command, valueSize); err != nil {
		return err
	}
	return q.submitRequest(false)
}

func (p *pipeline) releaseReservation(command *command) {
	if command.reservedBytes > 0 {
		p.memory.addBytes(-command.reservedBytes)
		command.reservedBytes = 0
	}
}
