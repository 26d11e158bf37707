package promises

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// worker sends one command at a time, so that a command can depend on the previous reply.
type worker struct {
	*cluster
	random    *rand.Rand
	isStopped func() bool
	node      string
	socket    *connection
}

// startWorkers repeats runStep in workerCount goroutines, with random delays of up to maxDelay, until c.stopLoad is called.
func (c *cluster) startWorkers(workerCount int, maxDelay time.Duration, runStep func(*worker)) {
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range workerCount {
		w := &worker{cluster: c, random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), isStopped: isStopped.Load}
		workers.Go(func() {
			defer w.closeConnection()
			for ; !w.isStopped(); time.Sleep(time.Duration(w.random.Int64N(int64(maxDelay)))) {
				runStep(w)
			}
		})
	}
	stopOtherLoad := c.stopLoad
	c.stopLoad = func() { isStopped.Store(true); stopOtherLoad(); workers.Wait() }
}

func (w *worker) closeConnection() {
	if w.socket != nil {
		w.socket.Close()
		w.socket = nil
	}
}

// executeCommand stores the node, the times and the outcome of command in op. After an error the worker selects another node.
func (w *worker) executeCommand(op *operation, command ...string) (result reply) {
	var err error
	if w.socket == nil {
		w.node = w.nodes[w.random.IntN(len(w.nodes))]
		w.socket, err = dialNode(w.addresses[w.node])
	}
	op.Node, op.Pipeline, op.Call = w.node, w.pipelineCount.Add(1), w.getTime()
	if err != nil {
		op.Return, op.Outcome, op.Error = op.Call, refused, connectionError+" "+err.Error()
		return result
	}
	if err = w.socket.sendCommands(replyTimeout, command); err == nil {
		result, err = w.socket.readReply()
	}
	op.Return, op.Outcome, op.Error = w.getTime(), succeeded, ""
	if err != nil || result.Type == '-' {
		applyReply(op, result, err)
		w.closeConnection()
	}
	return result
}

// requireReplies repeats each of commands, which must be idempotent, until its reply is no error. It records nothing.
func (c *cluster) requireReplies(commands [][]string) (replies []reply) {
	c.t.Helper()
	for batch := range slices.Chunk(commands, 500) {
		c.waitUntil(batch[0][0]+" succeeds on every key", func() (bool, any) {
			socket, err := dialNode(c.addresses[c.chooseNode()])
			if err != nil {
				return false, err
			}
			defer socket.Close()
			// Each reply is read before a repetition, so that no abandoned write can take effect later.
			results := make([]reply, len(batch))
			err = socket.sendCommands(30*time.Second, batch...)
			for index := 0; index < len(batch) && err == nil; index++ {
				results[index], err = socket.readReply()
			}
			if err != nil {
				return false, err
			}
			for _, result := range results {
				if result.Type == '-' {
					return false, []string{batch[0][1], result.Text}
				}
				replies, batch = append(replies, result), batch[1:]
			}
			return true, nil
		})
	}
	return replies
}

// newCommands returns the command name with each of keys, followed by arguments.
func newCommands(name string, keys []string, arguments ...string) (commands [][]string) {
	for _, key := range keys {
		commands = append(commands, append([]string{name, key}, arguments...))
	}
	return commands
}
