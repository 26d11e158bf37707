package holder

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxQueuedSize bounds the requests that await the disk. The leader repeats those that are dropped.
	maxQueuedSize = 32 << 20
	// maxBatchSize is the size after which a frame takes no further request.
	maxBatchSize = 2 << 20
	// reserveRetryInterval is the period at which a disk that lacks the space for the reserve, or has a local error, is checked again.
	reserveRetryInterval = 2 * time.Second
	// scrubInterval is the period at which every segment is read, so that a snapshot replaces a damaged one.
	scrubInterval = time.Hour
)

// Host is the node. No method blocks or calls back into the Holder.
type Host interface {
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work, done func())
	SendMeta(message wire.Message)
	// ReportWriteError takes the failure of a write.
	ReportWriteError(err error)
}

// Options configures a Holder.
type Options struct {
	// FS is the node's data directory.
	FS  vfs.FS
	Run model.RunID
	// LogSize is the setting log_size.
	LogSize int64
	// MinNewest is a Summary.Newest that the node has recorded elsewhere. Files that lack it were deleted or replaced.
	MinNewest model.Revision
	// Owner is what the node knows of its cluster.
	Owner Owner
}

// Summary describes what a Holder has synced.
type Summary struct {
	// Confirmed is the newest revision that is known to be confirmed. Data before Base may have been deleted.
	Confirmed, Base model.Revision
	// Newest is the newest revision of an entry or a snapshot.
	Newest model.Revision
	// Loss is as in wire.HeldLogListing, and NeedsSnapshot as in wire.HoldReply.
	Loss          string
	NeedsSnapshot bool
	// Origin is that of the catalog's Owner, or 0.
	Origin uint64
	// LocalErr is a failure of a write that needs an operator. It lasts until the files work again.
	LocalErr error
}

// job is one step of disk work: the requests of one frame, or else run, which returns the rest of the step for the event loop.
type job struct {
	requests []*wire.HoldRequest
	size     int
	// read is the request that run answers, or nil.
	read *wire.HeldLogRequest
	run  func() (finish func())
}

// Holder runs the leader's requests on the disk, in their order. Its methods belong to the node's event loop.
type Holder struct {
	host    Host
	store   *store
	summary Summary
	// queue starts with the running job, if there is any.
	queue              []*job
	queuedSize         int
	reserveAt, scrubAt time.Duration
}

// Open reads the end of the log. It blocks, and changes no file.
func Open(host Host, options Options) (*Holder, error) {
	opened, err := openStore(options)
	if err == nil {
		err = opened.checkOwner(options.Owner)
	}
	if err != nil {
		return nil, err
	}
	if required := options.MinNewest; required.IsAfter(opened.catalog.Newest) {
		opened.noteLoss(fmt.Sprintf("the directory %s lacks entry %d of term %d, which it has had", Directory, required.Index, required.Term))
		opened.catalog.Newest = required
	}
	return &Holder{host: host, store: opened, summary: opened.getSummary()}, nil
}

// GetSummary returns the state after the last finished request.
func (h *Holder) GetSummary() Summary { return h.summary }

// HandleHoldRequest syncs the content of request, and then answers it.
func (h *Holder) HandleHoldRequest(request *wire.HoldRequest) {
	if h.queuedSize > maxQueuedSize {
		return
	}
	size := request.Msgsize()
	h.queuedSize += size
	if last := len(h.queue) - 1; last > 0 && h.queue[last].requests != nil && h.queue[last].size < maxBatchSize {
		h.queue[last].requests, h.queue[last].size = append(h.queue[last].requests, request), h.queue[last].size+size
		return
	}
	added := &job{requests: []*wire.HoldRequest{request}, size: size}
	added.run = func() func() {
		err := h.store.runWrite(func() error { return h.store.writeRequests(added.requests) })
		return func() { h.answerRequests(added.requests, err) }
	}
	h.addJob(added)
}

func (h *Holder) answerRequests(requests []*wire.HoldRequest, err error) {
	if err != nil {
		h.host.SendMeta(&wire.HoldReply{Run: requests[0].Run, Failure: err.Error()})
		h.host.ReportWriteError(err)
		return
	}
	for _, request := range requests {
		reply := &wire.HoldReply{Run: request.Run, Base: h.summary.Base, NeedsSnapshot: h.summary.NeedsSnapshot}
		if count := len(request.Entries); count > 0 {
			reply.After, reply.Through = request.Entries[0].Previous, request.Entries[count-1].Revision
		}
		if chunk := request.Chunk; chunk != nil {
			reply.Snapshot, reply.ChunkOffset, reply.ChunkEnd = chunk.Snapshot, chunk.Offset, chunk.Offset+uint64(len(chunk.Data))
		}
		h.host.SendMeta(reply)
	}
}

// HandleReadRequest answers request once every earlier one is finished. It ignores the repetition of one that is not answered yet.
func (h *Holder) HandleReadRequest(request *wire.HeldLogRequest) {
	if slices.ContainsFunc(h.queue, func(queued *job) bool { return reflect.DeepEqual(queued.read, request) }) {
		return
	}
	h.addJob(&job{read: request, run: func() func() {
		reply := h.store.answerRead(request)
		return func() { h.host.SendMeta(reply) }
	}})
}

// Tick starts the maintenance that is due. mayHold is set if the node would accept a request, for which it then reserves space.
func (h *Holder) Tick(now time.Duration, mayHold bool) {
	switch {
	case len(h.queue) > 0:
	case h.scrubAt == 0:
		h.scrubAt = now + scrubInterval
	case mayHold && now >= h.reserveAt && (h.store.lacksReserve() || h.summary.LocalErr != nil):
		h.reserveAt = now + reserveRetryInterval
		h.addMaintenance(func() error { return h.store.runWrite(h.store.storeReserve) })
	case now >= h.scrubAt:
		h.scrubAt = now + scrubInterval
		if h.addMaintenance(h.store.scrubSegments); mayHold {
			h.addMaintenance(h.store.repairCatalog)
		}
	}
}

func (h *Holder) addMaintenance(work func() error) {
	h.addJob(&job{run: func() func() {
		if err := work(); err != nil {
			return func() { h.host.ReportWriteError(err) }
		}
		return func() {}
	}})
}

func (h *Holder) addJob(added *job) {
	if h.queue = append(h.queue, added); len(h.queue) == 1 {
		h.startJob()
	}
}

func (h *Holder) startJob() {
	running := h.queue[0]
	var finish func()
	h.host.Go(func() { finish = running.run() }, func() {
		h.queue[0] = nil
		h.queue, h.queuedSize, h.summary = h.queue[1:], h.queuedSize-running.size, h.store.getSummary()
		if len(h.queue) > 0 {
			h.startJob()
		}
		finish()
	})
}

// ListLog returns what the data directory fileSystem holds. It changes no file.
func ListLog(fileSystem vfs.FS) (*wire.HeldLogListing, error) {
	opened, err := openStore(Options{FS: fileSystem})
	if err != nil {
		return nil, err
	}
	return opened.listLog()
}
