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
)

var clusterFile = os.Getenv("SALVOR_CLUSTER")

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireResult[Result any](result Result, err error) Result {
	requireSuccess(err)
	return result
}

func main() {
	log.SetFlags(0)
	commands := map[string]func(directory string, arguments []string){
		"generate": generateTables, "seed": seedPartitions, "install": installTables, "evict": evictFiles, "load": runLoad,
	}
	if len(os.Args) < 3 || commands[os.Args[1]] == nil {
		log.Fatal("usage: dataset generate|seed|install|evict|load DIRECTORY [FLAG...]")
	}
	log.SetPrefix("dataset " + os.Args[1] + ": ")
	commands[os.Args[1]](os.Args[2], os.Args[3:])
}
