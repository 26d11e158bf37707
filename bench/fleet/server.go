package main

import (
	"context"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/bench/internal/emulated"
	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// finalReadSeconds is how long the servers outlast the load, for the final reads of the history.
const finalReadSeconds = 10

// server is the node or the member of one machine.
type server struct {
	*agent
	sharedMemoryDirectory string
	// process is nil while it is stopped.
	process *exec.Cmd
}

func (a *agent) getDataDirectory() string { return filepath.Join(a.directory, "data") }

func (a *agent) runServer(ctx context.Context) {
	s, schedule := &server{agent: a, sharedMemoryDirectory: must.Get(os.MkdirTemp("/dev/shm", "fleet-"))}, a.plan.Schedule
	defer os.RemoveAll(s.sharedMemoryDirectory)
	defer s.stopProcess(syscall.SIGKILL)
	if a.isNode() {
		a.measureBareLimits(ctx)
	}
	if !a.sleepUntil(ctx, schedule.ServerStart) {
		return
	}
	s.startProcess()
	if schedule.Install > 0 {
		s.restartWithTables(ctx)
	}
	if a.isNode() && schedule.BareCopy > 0 {
		for step, rate := range bareCopyRates {
			start := schedule.BareCopy + float64(step)*schedule.BareCopyDuration
			a.sendToPeers(ctx, a.listNextNodes(1), rate*1e6, start, start+schedule.BareCopyDuration)
		}
	}
	if a.isNode() && a.Role != roleSurviving && a.sleepUntil(ctx, schedule.Fault) {
		must.Succeed(s.process.Process.Signal(syscall.SIGSTOP)) // Its peers get no reset, as in a power cut.
		if returnSeconds := map[role]float64{roleReturning: schedule.Return, roleLate: schedule.LateReturn}[a.Role]; returnSeconds > 0 {
			s.rebootAt(ctx, returnSeconds)
		}
	}
	a.sleepUntil(ctx, schedule.End+finalReadSeconds)
}

func (s *server) startProcess() {
	arguments := []string{"salvor", "-profile-port", strconv.Itoa(s.Port + profilePortOffset)}
	if s.isNode() && s.plan.DiskSize > 0 {
		arguments = append(arguments, "-template", s.templateDirectory, "-scratch", s.scratchPath, "-disk-size", strconv.FormatInt(s.plan.DiskSize, 10))
	}
	if s.isNode() {
		arguments = append(arguments, "node", "--shared-memory-dir", s.sharedMemoryDirectory)
	} else {
		arguments = append(arguments, "meta")
	}
	arguments = append(arguments, "--cluster", s.plan.getClusterFile(), "--name", s.Name, "--data-dir", s.getDataDirectory())
	if !s.plan.IsLocal {
		arguments = append(arguments, "--listen", "0.0.0.0")
	}
	logFile := must.Get(os.OpenFile(filepath.Join(s.outputDirectory, s.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer logFile.Close()
	s.process = newCommand(context.Background(), arguments...)
	s.process.Stderr = logFile
	must.Succeed(s.process.Start())
	s.serverPID.Store(int64(s.process.Process.Pid))
}

// stopProcess reports a server that had failed by itself.
func (s *server) stopProcess(signal syscall.Signal) {
	if s.process == nil {
		return
	}
	s.serverPID.Store(0)
	must.Succeed(s.process.Process.Signal(signal))
	if err := s.process.Wait(); err != nil && s.process.ProcessState.Sys().(syscall.WaitStatus).Signal() != signal {
		log.Fatalf("the server failed, see %s.log: %v", s.Name, err)
	}
	s.process = nil
}

// rebootAt starts a frozen node again without its shared memory and its page cache. It keeps its unsynced writes.
func (s *server) rebootAt(ctx context.Context, seconds float64) {
	if !s.sleepUntil(ctx, seconds-s.plan.Schedule.LoadInterval*2) {
		return
	}
	s.stopProcess(syscall.SIGKILL)
	must.Succeed(os.RemoveAll(s.sharedMemoryDirectory))
	must.Succeed(os.Mkdir(s.sharedMemoryDirectory, 0o700))
	s.syncDisk()
	must.Succeed(filepath.WalkDir(s.getDataDirectory(), func(path string, _ fs.DirEntry, err error) error {
		must.Succeed(err)
		file := must.Get(os.Open(path))
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
	if s.sleepUntil(ctx, seconds) {
		s.startProcess()
	}
}

func (s *server) syncDisk() {
	directory := must.Get(os.Open(s.directory))
	defer directory.Close()
	must.Succeed(unix.Syncfs(int(directory.Fd())))
}

// restartWithTables stops the members first. No failover then appends an entry, so the copies of a partition end at one position,
// and their nodes compute the same manifest.
func (s *server) restartWithTables(ctx context.Context) {
	schedule, stopSeconds := s.plan.Schedule, s.plan.Schedule.Install
	if s.isNode() {
		stopSeconds++
	}
	if !s.sleepUntil(ctx, stopSeconds) {
		return
	}
	s.stopProcess(syscall.SIGTERM)
	if s.isNode() {
		s.installTables()
		s.requireBefore(schedule.Restart, "the installation of the tables")
	}
	if s.sleepUntil(ctx, schedule.Restart) {
		s.startProcess()
	}
}

func (s *server) installTables() {
	template, manifests := emulated.OpenTemplate(s.templateDirectory), make([]model.Manifest, s.plan.PartitionCount)
	node := generated.ScanNode(s.getDataDirectory(), manifests)
	var builders errgroup.Group
	builders.SetLimit(runtime.GOMAXPROCS(0))
	for _, partition := range node.ListPartitions() {
		builders.Go(func() error {
			generated.SetTables(&manifests[partition], template.ListTables(partition))
			return nil
		})
	}
	must.Succeed(builders.Wait())
	installTable := emulated.InstallEmulatedTable
	if s.plan.DiskSize == 0 {
		installTable = template.InstallRealTable
	}
	node.InstallManifests(manifests, func(partition int, file *model.TableFile) error { return installTable(node.Directory, partition, file) })
	s.syncDisk()
}
