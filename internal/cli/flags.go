package cli

import (
	"cmp"
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	clusterFlag        = "cluster"
	clusterVariable    = "SALVOR_CLUSTER"
	credentialFlag     = "credential"
	credentialVariable = "SALVOR_CREDENTIAL"
)

// addClusterFlag adds --cluster, which loadCluster reads.
func addClusterFlag(command *cobra.Command) {
	command.Flags().String(clusterFlag, "", "cluster `FILE` (default $"+clusterVariable+")")
}

// loadCluster reads the cluster file that --cluster or SALVOR_CLUSTER names.
func loadCluster(command *cobra.Command) (*config.Cluster, error) {
	path := cmp.Or(command.Flag(clusterFlag).Value.String(), os.Getenv(clusterVariable))
	if path == "" {
		return nil, newUsageError("no cluster file: pass --%s FILE or set %s", clusterFlag, clusterVariable)
	}
	return config.Load(path)
}

// parsedFlag is a flag value with its own parser. The value stays nil unless the flag is given.
type parsedFlag[Value any] struct {
	value *Value
	text  string
	parse func(string) (Value, error)
}

// addParsedFlag adds a flag that may be given once, since a repeat would silently override the first value.
func addParsedFlag[Value any](command *cobra.Command, name, usage string, parse func(string) (Value, error)) *parsedFlag[Value] {
	flag := &parsedFlag[Value]{parse: parse}
	command.Flags().Var(flag, name, usage)
	return flag
}

func (f *parsedFlag[Value]) String() string { return f.text }

func (f *parsedFlag[Value]) Type() string { return "value" }

func (f *parsedFlag[Value]) Set(text string) error {
	if f.value != nil {
		return errors.New("the flag is given twice, and takes one value")
	}
	value, err := f.parse(text)
	if err == nil {
		f.value, f.text = &value, text
	}
	return err
}

// getOrDefault returns the flag's value, or fallback if it was not given.
func (f *parsedFlag[Value]) getOrDefault(fallback Value) Value { return *cmp.Or(f.value, &fallback) }

// Parsers for addParsedFlag.

func parsePartition(text string) (proto.PartitionID, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, errors.New("expected the number of one partition")
	}
	return proto.PartitionID(number), nil
}

func parseCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return 0, errors.New("expected a positive integer")
	}
	return count, nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return 0, errors.New("expected a duration such as 500ms, 30s or 5m")
	}
	return duration, nil
}

func parseByteSize(text string) (int64, error) {
	var size config.ByteSize
	err := size.UnmarshalText([]byte(text))
	return int64(size), err
}

// newChoiceParser returns a parser that accepts exactly the given words.
func newChoiceParser[Word ~string](choices ...Word) func(string) (Word, error) {
	return func(text string) (Word, error) {
		for _, choice := range choices {
			if string(choice) == text {
				return choice, nil
			}
		}
		return "", errors.New("expected one of: " + formatList(choices, len(choices)))
	}
}

// requireFlags makes the absence of any of the flags a usage error.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
