package server

import "sync"

// maxIdleWorkerCount covers the table reads that a node runs at once.
const maxIdleWorkerCount = 32

// workerGroup is a sync.WaitGroup that reuses its goroutines, because a table read outgrows the stack of a new one.
type workerGroup struct {
	running sync.WaitGroup
	mutex   sync.Mutex
	// idle holds a channel to each worker that awaits a task, the most recently used one last.
	idle []chan func()
}

// Go runs task at once on another goroutine.
func (g *workerGroup) Go(task func()) {
	g.running.Add(1)
	var worker chan func()
	g.mutex.Lock()
	if last := len(g.idle) - 1; last >= 0 {
		worker, g.idle = g.idle[last], g.idle[:last]
	}
	g.mutex.Unlock()
	if worker == nil {
		worker = make(chan func(), 1)
		go g.runTasks(worker)
	}
	worker <- task
}

func (g *workerGroup) runTasks(tasks chan func()) {
	for task := range tasks {
		task()
		g.mutex.Lock()
		if len(g.idle) < maxIdleWorkerCount {
			g.idle = append(g.idle, tasks)
		} else {
			close(tasks)
		}
		g.mutex.Unlock()
		g.running.Done()
	}
}

// Wait returns once every task has ended, and ends the workers.
func (g *workerGroup) Wait() {
	g.running.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, worker := range g.idle {
		close(worker)
	}
	g.idle = nil
}
