package main

import (
	"flag"
	"log"
	"math"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func generateTables(directory string, arguments []string) {
	flags := flag.NewFlagSet("generate", flag.ExitOnError)
	megabytes := flags.Float64("megabytes", 0, "size of each partition")
	isShared := flags.Bool("shared", false, "give every partition all keys, in shared extents; the file system must support reflinks")
	hasOptionalRun := flags.Bool("merge-due", false, "also write the run that install -merge-due needs")
	isMerged := flags.Bool("merged", false, "write only the oldest run, which has no garbage")
	must.Succeed(flags.Parse(arguments))

	cluster := must.Get(config.Load(clusterFile))
	partitionCount := cluster.Partitions
	keyIndexes := make([][]uint32, partitionCount)
	if *isShared {
		keyIndexes = keyIndexes[:1]
	}
	runs, keyCount := generated.PlanRuns(*megabytes*1e6, *hasOptionalRun)
	if *isMerged {
		runs, keyCount = generated.PlanMergedRun(*megabytes * 1e6)
	}
	if keyCount *= float64(len(keyIndexes)); *megabytes < 1 || keyCount > math.MaxUint32 {
		log.Fatalf("-megabytes is %v, expected at least 1, and at most %d keys in all", *megabytes, uint32(math.MaxUint32))
	}
	data := &generated.Dataset{KeyCount: uint32(keyCount), Runs: runs}
	for index := range data.KeyCount {
		partition := model.KeyMap{Hash: cluster.KeyHash, PartitionCount: len(keyIndexes)}.FindPartition(data.FormatKey(index))
		keyIndexes[partition] = append(keyIndexes[partition], index)
	}

	manifests := data.WriteTables(directory, keyIndexes)
	if *isShared {
		manifests = cloneTables(directory, manifests[0], partitionCount)
	}
	generated.SaveFile(directory, datasetFile, data)
	generated.SaveFile(directory, manifestsFile, manifests)
}
