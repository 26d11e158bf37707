// Command salvor runs and operates a Salvor cluster.
package main

import (
	"os"

	"github.com/pinecrest-freight/salvor/internal/operator/cli"
)

func main() { os.Exit(cli.Main()) }
