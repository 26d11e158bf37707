package resp

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The reply of an applied write cannot be refused, and the size of the value that it returns is unknown. So such a write
// reserves model.MaxValueSize before it starts. The reservations take at most half of the shared memory, and further writes
// wait for their turn, since most values are small.

func newReservationSlots(sharedBytes int64) chan struct{} {
	return make(chan struct{}, max(sharedBytes/2/model.MaxValueSize, 1))
}

// areReservationsScarce reports whether writes to an unavailable partition must leave the rest to the others.
func (s *Server) areReservationsScarce() bool {
	return 2*len(s.reservationSlots) > cap(s.reservationSlots)
}

// reserveReply blocks for up to the request timeout. The caller does not hold the mutex.
func (p *pipeline) reserveReply(command *command) error {
	select {
	case p.server.reservationSlots <- struct{}{}:
	default:
		p.setCorked(false)
		select {
		case p.server.reservationSlots <- struct{}{}:
		case <-time.After(command.arrivalTime + p.server.getRequestTimeout() - p.server.readClock()):
			return errNoMemory
		}
	}
	if command.hasReservation = p.memory.reserveBytes(model.MaxValueSize); !command.hasReservation {
		<-p.server.reservationSlots
		return errNoMemory
	}
	return nil
}

func (p *pipeline) releaseReservation(command *command) {
	if command.hasReservation {
		command.hasReservation = false
		p.memory.addBytes(-model.MaxValueSize)
		<-p.server.reservationSlots
	}
}
