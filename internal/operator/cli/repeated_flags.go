package cli

import (
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// recordedValue is a flag that takes one value, and remembers every value that it was given.
type recordedValue struct {
	pflag.Value
	texts []string
}

func (v *recordedValue) Set(text string) error {
	v.texts = append(v.texts, text)
	return v.Value.Set(text)
}

// recordFlagValues prepares the flags that command defines for checkRepeatedFlags.
func recordFlagValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			flag.Value = &recordedValue{Value: flag.Value}
		}
	})
}

// checkRepeatedFlags refuses a flag whose last value would silently override an earlier one. A switch may be repeated
// with the same value. Set cannot make this check, because shell completion parses a command line twice.
func checkRepeatedFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		value, isRecorded := flag.Value.(*recordedValue)
		if isRecorded && len(value.texts) > 1 && (value.Type() != "bool" || len(slices.Compact(slices.Clone(value.texts))) > 1) {
			err = newUsageError("--%s is given twice, and takes one value: found %q", flag.Name, value.texts)
		}
	})
	return err
}
