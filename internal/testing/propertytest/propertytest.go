// Package propertytest runs property tests with a fixed seed, so that their verdict depends only on the source.
// The flag -rapid.seed or the variable RAPID_SEED selects another seed, and the value 0 a random one.
package propertytest

import (
	"flag"
	"os"
	"strconv"

	"pgregory.net/rapid"
)

const defaultSeed = "1"

// init runs before the command line is parsed, so -rapid.seed overrides defaultSeed.
func init() {
	if _, isSet := os.LookupEnv("RAPID_SEED"); isSet {
		return
	}
	if err := flag.Set("rapid.seed", defaultSeed); err != nil {
		panic(err)
	}
}

// Check fails t if property fails for a generated input. Tests call it instead of rapid.Check.
func Check(t rapid.TB, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, property)
}

// CheckMultiple is Check with factor times as many cases. A loop over Check would repeat the same ones. t must not be parallel.
func CheckMultiple(t rapid.TB, factor int, property func(*rapid.T)) {
	t.Helper()
	checks := flag.Lookup("rapid.checks").Value
	count := checks.(flag.Getter).Get().(int)
	setCount := func(value int) { _ = checks.Set(strconv.Itoa(value)) } // Every integer is valid.
	setCount(factor * count)
	defer setCount(count)
	rapid.Check(t, property)
}
