package cli

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// parsedFlag is a flag value with its own parser. The value stays nil unless the flag is given.
type parsedFlag[Value any] struct {
	value *Value
	text  string
	parse func(string) (Value, error)
}

// addParsedFlag adds a flag whose value parse computes.
func addParsedFlag[Value any](command *cobra.Command, name, usage string, parse func(string) (Value, error)) *parsedFlag[Value] {
	flag := &parsedFlag[Value]{parse: parse}
	command.Flags().Var(flag, name, usage)
	return flag
}

// addChoiceFlag adds a flag that accepts, and completes, exactly the given words.
func addChoiceFlag(command *cobra.Command, name, usage string, choices ...string) *parsedFlag[string] {
	flag := addParsedFlag(command, name, usage, func(text string) (string, error) {
		if !slices.Contains(choices, text) {
			return "", errors.New("expected one of: " + formatFullList(choices))
		}
		return text, nil
	})
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
	return flag
}

func (f *parsedFlag[Value]) String() string { return f.text }

func (f *parsedFlag[Value]) Type() string { return "value" }

func (f *parsedFlag[Value]) Set(text string) error {
	value, err := f.parse(text)
	if err == nil {
		f.value, f.text = &value, text
	}
	return err
}

// getOrDefault returns the flag's value, or fallback if it was not given.
func (f *parsedFlag[Value]) getOrDefault(fallback Value) Value { return *cmp.Or(f.value, &fallback) }

func parsePartition(text string) (model.PartitionID, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, errors.New("expected the number of one partition")
	}
	return model.PartitionID(number), nil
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
