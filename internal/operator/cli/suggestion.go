package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// suggester formats the commands that a result suggests. They repeat the flags that selected the cluster and the
// credential, so that a pasted approval is recorded under the same operator. An empty field is omitted.
type suggester struct{ clusterFile, credentialFile string }

// formatCommand returns a salvor command line that can be pasted into a shell.
func (s suggester) formatCommand(format string, arguments ...any) string {
	line := "salvor " + fmt.Sprintf(format, arguments...)
	if s.clusterFile != "" {
		line += " --" + clusterFlag + " " + quoteArgument(s.clusterFile)
	}
	if s.credentialFile != "" {
		line += " --" + credentialFlag + " " + quoteArgument(s.credentialFile)
	}
	return line
}

// formatApproval returns the command that approves the loss report of partition.
func (s suggester) formatApproval(partition *api.PartitionDiagnosis) string {
	return s.formatCommand("recover --partition %d --accept-loss %s", partition.ID, quoteArgument(partition.Loss.Token))
}

func (s suggester) printNextCommand(output io.Writer, format string, arguments ...any) {
	fmt.Fprintf(output, "\nNext: %s\n", s.formatCommand(format, arguments...))
}

func quoteArgument(argument string) string {
	const safeCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+=:,./@"
	if argument != "" && strings.Trim(argument, safeCharacters) == "" {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}
