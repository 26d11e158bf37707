package local

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// Files in a cluster's directory that change what the fake processes do.
const (
	crashFile = "crash-n1"
	deadFile  = "dead-until-recovered"
)

// TestMain lets the test binary run as a fake server, or as a launcher that is killed.
func TestMain(m *testing.M) {
	roles := map[string]func() error{
		"node": runFakeServer, "meta": runFakeServer, "launcher": runFakeLauncher, "bootstrap": func() error { return nil },
	}
	if len(os.Args) < 2 || roles[os.Args[1]] == nil {
		os.Exit(m.Run())
	}
	if err := roles[os.Args[1]](); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runFakeLauncher() error {
	cluster, err := Create(os.Args[2], Options{Foreground: true})
	if err == nil {
		err = cluster.Start(TargetAll)
	}
	if err == nil {
		err = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	return err
}

// runFakeServer writes one synced and one unsynced file, logs "ready", and waits for SIGTERM.
func runFakeServer() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	flags := flag.NewFlagSet("", flag.ContinueOnError)
	clusterFile, name := flags.String("cluster", "", ""), flags.String("name", "", "")
	dataDirectory, faultDirectory := flags.String("data-dir", "", ""), flags.String("fault-dir", "", "")
	sharedMemoryDirectory := flags.String("shared-memory-dir", "", "")
	if err := flags.Parse(os.Args[2:]); err != nil {
		return err
	}
	cluster, err := config.Load(*clusterFile)
	if err != nil {
		return err
	}
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(*clusterFile), name))
		return err == nil
	}
	if *name == "n1" && hasFile(crashFile) {
		return fmt.Errorf("injected start-up failure")
	}
	if err := writeFakeFiles(*dataDirectory, *faultDirectory); err != nil {
		return err
	}
	if index, isMeta := cluster.FindMeta(*name); isMeta {
		go serveFakeLeader(cluster, index, hasFile(crashFile) || hasFile(deadFile))
	} else if err := os.MkdirAll(*sharedMemoryDirectory, 0o700); err != nil {
		return err
	}
	fmt.Println("ready GOMAXPROCS=" + os.Getenv("GOMAXPROCS"))
	<-ctx.Done()
	fmt.Println("stopped gracefully")
	return nil
}

func writeFakeFiles(dataDirectory, faultDirectory string) error {
	layer, err := fault.Open(dataDirectory, faultDirectory)
	if err != nil {
		return err
	}
	data := make([]byte, 64*vfs.SectorSize)
	for index := range data {
		data[index] = 1
	}
	if err := vfs.WriteAtomic(layer.FS(), "synced", data); err != nil {
		return err
	}
	_, err = layer.FS().Create("unsynced")
	return err
}

func serveFakeLeader(cluster *config.Cluster, index int, startsDead bool) {
	var isRecovered atomic.Bool
	address := cluster.Metas[index].AdminAddress
	fmt.Println(http.ListenAndServe(address, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := api.Status{Leader: cluster.Metas[index].Name, Partitions: api.PartitionCounts{Healthy: cluster.Partitions}}
		status.Recovery = cluster.Recovery
		if request.URL.Path == api.PathRecover {
			isRecovered.Store(true)
			_ = json.NewEncoder(writer).Encode(api.Recovery{})
			return
		}
		if startsDead && !isRecovered.Load() {
			status.Partitions = api.PartitionCounts{Dead: cluster.Partitions}
		}
		_ = json.NewEncoder(writer).Encode(status)
	})))
}
