package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/config"
)

// operation is the context of one run of an operator command.
type operation struct {
	*cobra.Command
	suggester
	arguments []string
	cluster   *config.Cluster
	client    *admin.Client
}

// newOperatorCommand completes command with --cluster, --credential, and a RunE that connects and calls run.
func newOperatorCommand(command *cobra.Command, run func(operation) error) *cobra.Command {
	addClusterFlag(command)
	credentialFile := command.Flags().String(credentialFlag, "",
		"operator or reader credential `FILE` (default $"+credentialVariable+", or operator.pem in the credentials directory)")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		client, err := admin.OpenClient(cluster, cmp.Or(*credentialFile, os.Getenv(credentialVariable)))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w\nCopy that file to this machine. --%s FILE or %s selects another operator or reader credential",
				err, credentialFlag, credentialVariable)
		} else if err != nil {
			return err
		}
		suggest := suggester{command.Flag(clusterFlag).Value.String(), *credentialFile}
		return run(operation{command, suggest, arguments, cluster, client})
	}
	return command
}
