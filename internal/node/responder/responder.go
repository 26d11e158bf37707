// Package responder bounds the client requests that a node has accepted and not answered, and collects the responses of a
// batch of events into one message for each connection.
package responder

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxPendingBytes bounds the size of the pending requests.
	maxPendingBytes = 32 << 20
	// maxPendingCount bounds their number to a fraction of a second of work. With a third of it, the log and the
	// network idle whenever clients halve their windows (journal/overload.md).
	maxPendingCount = 48 << 10
	// Requests above largeRequestSize leave half of maxPendingBytes to smaller ones.
	largeRequestSize = 64 << 10
	// RequestOverhead approximates the memory of a pending request besides its key and value.
	RequestOverhead = 256
	// maxBatchSize is the payload size at which a message is sent before Flush.
	maxBatchSize = 1 << 20
)

// Driver is the part of node.Driver that a Responder uses.
type Driver interface {
	Now() time.Duration
	SendClient(connection uint64, message wire.Message)
	IsCongested(connection uint64) bool
}

// responseBatch is the next message to one client connection.
type responseBatch struct {
	connection uint64
	message    wire.ResponseBatch
	size       int
}

// Responder has the pending requests and the unsent responses of one node.
type Responder struct {
	driver                     Driver
	pendingBytes, pendingCount int
	// batches is reused: its first len(indexes) elements have content, and indexes maps connections to them.
	batches []responseBatch
	indexes map[uint64]int
}

// New returns a Responder without requests.
func New(driver Driver) *Responder { return &Responder{driver: driver, indexes: make(map[uint64]int)} }

// AddRequest counts a request of size bytes until its Respond.
func (r *Responder) AddRequest(size int) {
	r.pendingBytes += size
	r.pendingCount++
}

// AddBytes enlarges a pending request by size bytes.
func (r *Responder) AddBytes(size int) { r.pendingBytes += size }

// GetPendingBytes returns the size of the pending requests.
func (r *Responder) GetPendingBytes() int { return r.pendingBytes }

// IsOverloaded reports whether the newest pending request, of size bytes, exceeds a limit.
func (r *Responder) IsOverloaded(size int) bool {
	return r.pendingCount > maxPendingCount || r.pendingBytes > maxPendingBytes ||
		size > largeRequestSize && r.pendingBytes > maxPendingBytes/2
}

// Respond ends the pending request id of connection, which counts as size bytes.
func (r *Responder) Respond(connection, id uint64, size int, response *wire.Response) {
	r.pendingBytes -= size
	r.pendingCount--
	batch := r.getBatch(connection)
	if batch.size >= maxBatchSize {
		r.sendBatch(batch)
	}
	if len(response.Value) > RequestOverhead && r.driver.IsCongested(connection) {
		status := wire.StatusTryAgain
		if response.Decree != 0 {
			status = wire.StatusUnknown // The write is applied, and its retry gets the value.
		}
		*response = wire.Response{Status: status, Detail: "the client's connection is congested"}
	}
	response.ID = id
	batch.message.Responses = append(batch.message.Responses, *response)
	batch.size += len(response.Value) + len(response.Keys)*model.MaxKeySize + len(response.Detail) + 32
}

// SendClock sends connection a message that has only the time.
func (r *Responder) SendClock(connection uint64) { r.sendBatch(&responseBatch{connection: connection}) }

// Flush sends the responses since the last call.
func (r *Responder) Flush() {
	for index := range len(r.indexes) {
		r.sendBatch(&r.batches[index])
		delete(r.indexes, r.batches[index].connection)
	}
}

func (r *Responder) getBatch(connection uint64) *responseBatch {
	index, found := r.indexes[connection]
	if !found {
		if index = len(r.indexes); index == len(r.batches) {
			r.batches = append(r.batches, responseBatch{})
		}
		r.indexes[connection], r.batches[index].connection = index, connection
	}
	return &r.batches[index]
}

func (r *Responder) sendBatch(batch *responseBatch) {
	batch.message.Time = int64(r.driver.Now())
	r.driver.SendClient(batch.connection, &batch.message)
	batch.message.Responses, batch.size = slices.Delete(batch.message.Responses, 0, len(batch.message.Responses)), 0
}
