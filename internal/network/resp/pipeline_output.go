package resp

import (
	"slices"
	"sync"
	"time"
)

func (p *pipeline) startLinger() {
	if p.lingerTimer == nil {
		p.lingerTimer = time.AfterFunc(lingerTime, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.startFlush()
		})
	} else if !p.isLingering {
		p.lingerTimer.Reset(lingerTime)
	}
	p.isLingering = true
}

func (p *pipeline) setCorked(corked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.corked != corked {
		p.corked = corked
		p.startFlush()
	}
}

func (p *pipeline) startFlush() {
	if p.isLingering {
		p.isLingering = false
		p.lingerTimer.Stop()
	}
	if len(p.output) > 0 && !p.flushing && !p.corked {
		p.flushing = true
		if p.caller == callerSuccess && len(p.output) <= lingerSize {
			p.server.replies.addPipeline(p)
		} else {
			go p.flushOutput()
		}
	}
}

// flushOutput runs on a goroutine of its own, and waits for a slow client.
func (p *pipeline) flushOutput() {
	err := p.client.drainOutput()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishWrite(nil, err)
	for isFirst := true; len(p.output) > 0 && !p.corked && (isFirst || !p.isLingering); isFirst = false {
		output := p.output
		p.output, p.spareOutput, p.writingBytes = p.spareOutput, nil, len(output)
		p.mutex.Unlock()
		err := p.writeOutput(output)
		p.mutex.Lock()
		p.finishWrite(output, err)
	}
	p.flushing = false
}

// flushWithoutWaiting is flushOutput for a goroutine that must not block. It leaves all but one small write to that.
func (p *pipeline) flushWithoutWaiting() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if output := p.output; len(output) <= lingerSize && !p.corked {
		p.output, p.spareOutput, p.writingBytes = p.spareOutput, nil, len(output)
		p.mutex.Unlock()
		_, err := p.socket.Write(output)
		p.mutex.Lock()
		p.finishWrite(output, err)
	}
	if p.flushing = !p.client.isOutputSent() || len(p.output) > 0 && !p.isLingering; p.flushing {
		go p.flushOutput()
	}
}

func (p *pipeline) finishWrite(output []byte, err error) {
	if err != nil && !p.broken {
		p.broken = true
		go func() { _ = p.socket.Close() }() // It waits for the end of a read.
	}
	if output != nil && cap(output) <= lingerSize {
		p.spareOutput = output[:0]
	}
	p.memory.addBytes(-len(output))
	p.writingBytes -= len(output)
	p.progress.Signal()
}

func (p *pipeline) writeOutput(output []byte) error {
	for chunk := range slices.Chunk(output, writeSize) {
		if _, err := p.socket.Write(chunk); err != nil {
			return err
		} else if err := p.client.drainOutput(); err != nil {
			return err
		}
	}
	return nil
}

// replyQueue holds the pipelines whose output a callerSuccess has left for the end of its batch.
type replyQueue struct {
	mutex     sync.Mutex
	pipelines []*pipeline
}

func (q *replyQueue) addPipeline(p *pipeline) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pipelines = append(q.pipelines, p)
}

func (q *replyQueue) flushPipelines() {
	q.mutex.Lock()
	pipelines := q.pipelines
	q.pipelines = nil
	q.mutex.Unlock()
	for _, p := range pipelines {
		p.flushWithoutWaiting()
	}
}
