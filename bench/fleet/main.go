// Command fleet runs the main job on separate machines or on one, and prints where the time goes.
//
//	fleet plan [FLAG...] PLAN                  writes a cluster file, credentials and a schedule to the new directory PLAN
//	fleet prepare PLAN INDEX WORK              generates the files of machine INDEX in the directory WORK, unless they exist
//	fleet run PLAN INDEX WORK OUTPUT START     follows the schedule from START, in Unix seconds, and records into the directory OUTPUT
//	fleet report PLAN DIRECTORY...             prints the tables from all records under these directories, also during a run
//	fleet local [FLAG...] DIRECTORY            does all of that on this machine, with the flags of plan
//	fleet salvor [FLAG...] ARGUMENT...         is the program salvor, with an emulated disk if the flags name one
//
// Every machine needs this program, a copy of PLAN and a synchronized clock. The machines exchange no commands. To end a run early,
// send SIGTERM to the last machine, wait for its check of the history, and then send it to the others.
package main

import (
	"context"
	"flag"
	"log"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/bench/internal/emulated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	command, arguments := "", os.Args[min(2, len(os.Args)):]
	if len(os.Args) > 1 {
		command = os.Args[1]
	}
	switch {
	case command == "plan":
		log.Printf("the plan needs %d machines", len(createPlan(arguments).Machines))
	case command == "prepare" && len(arguments) == 3:
		loadPlan(arguments[0]).prepareMachine(must.Get(strconv.Atoi(arguments[1])), arguments[2])
	case command == "run" && len(arguments) == 5:
		startTime := time.Unix(must.Get(strconv.ParseInt(arguments[4], 10, 64)), 0)
		runMachine(ctx, loadPlan(arguments[0]), must.Get(strconv.Atoi(arguments[1])), arguments[2], arguments[3], startTime)
	case command == "report" && len(arguments) >= 2:
		printReport(os.Stdout, loadPlan(arguments[0]), readRecords(arguments[1:]))
	case command == "local":
		runLocally(ctx, createPlan(arguments))
	case command == "salvor":
		os.Exit(runSalvor(ctx, arguments))
	default:
		log.Fatal("usage: fleet plan|prepare|run|report|local|salvor ARGUMENT...; see 'go doc ./bench/fleet' and 'fleet plan -help'")
	}
}

// newCommand returns a child process of this program. It gets SIGTERM when ctx ends, and SIGKILL when this process exits.
func newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, must.Get(os.Executable()), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

func runSalvor(ctx context.Context, arguments []string) int {
	flags := flag.NewFlagSet("salvor", flag.ExitOnError)
	templateDirectory := flags.String("template", "", "emulate the tables of the template in this directory")
	scratchPath := flags.String("scratch", "", "file that receives the writes to emulated tables")
	diskSize := flags.Int64("disk-size", 0, "emulated capacity in bytes")
	profilePort := flags.String("profile-port", "", "serve /debug/pprof on this loopback port")
	must.Succeed(flags.Parse(arguments))
	if *profilePort != "" {
		go func() { log.Print(http.ListenAndServe(net.JoinHostPort(loopbackHost, *profilePort), nil)) }()
	}
	if *templateDirectory != "" {
		ctx = cli.WithFileSystemWrapper(ctx, func(base vfs.FS) vfs.FS {
			return emulated.NewDisk(base, emulated.OpenTemplate(*templateDirectory), *scratchPath, *diskSize)
		})
	}
	return cli.Run(ctx, flags.Args(), os.Stdout, os.Stderr)
}

// runLocally keeps the records and the logs in the plan's directory.
func runLocally(ctx context.Context, plan *plan) {
	if !plan.IsLocal {
		log.Fatal("local takes no -hosts")
	}
	workDirectory, outputDirectory := filepath.Join(plan.directory, "work"), filepath.Join(plan.directory, "output")
	for index := range plan.Machines {
		plan.prepareMachine(index, workDirectory)
	}
	start := strconv.FormatInt(time.Now().Unix()+2, 10)
	machines, ctx := errgroup.WithContext(ctx)
	for index := range plan.Machines {
		command := newCommand(ctx, "run", plan.directory, strconv.Itoa(index), workDirectory, outputDirectory, start)
		command.Stderr = os.Stderr
		machines.Go(command.Run)
	}
	must.Succeed(machines.Wait())
	must.Succeed(os.RemoveAll(workDirectory))
	printReport(os.Stdout, plan, readRecords([]string{outputDirectory}))
}
