// Command dataset fills the stopped nodes of a local cluster with generated tables, and sends loads whose answers it checks.
// bench/dataset.sh calls it. The cluster file is $SALVOR_CLUSTER.
//
//	dataset generate DIRECTORY FLAG...   writes the tables of every partition to DIRECTORY
//	dataset seed DIRECTORY               writes to each running partition until it acknowledges, which install needs
//	dataset install DIRECTORY FLAG...    replaces the content of every replica by those tables
//	dataset evict DIRECTORY              removes the files of DIRECTORY from the page cache
//	dataset load DIRECTORY FLAG...       sends an open-loop load, and prints its latency and its cost
package main

import (
	"log"
	"os"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
)

// These files in the data set's directory hold a generated.Dataset, a [][]model.TableFile by partition, and a []uint16 by key index.
const datasetFile, manifestsFile, writeCountsFile = "dataset.gob", "manifests.gob", "write_counts.gob"

var clusterFile = os.Getenv("SALVOR_CLUSTER")

func main() {
	log.SetFlags(0)
	commands := map[string]func(directory string, arguments []string){
		"generate": generateTables, "install": installTables, "evict": evictFiles, "load": runLoad,
		"seed": func(string, []string) { generated.SeedPartitions(clusterFile) },
	}
	if len(os.Args) < 3 || commands[os.Args[1]] == nil {
		log.Fatal("usage: dataset generate|seed|install|evict|load DIRECTORY [FLAG...]")
	}
	log.SetPrefix("dataset " + os.Args[1] + ": ")
	commands[os.Args[1]](os.Args[2], os.Args[3:])
}
