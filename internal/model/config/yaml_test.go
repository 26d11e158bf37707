package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type testCommon struct {
	Seed uint64 `yaml:"seed"`
}

type testDocument struct {
	Common  testCommon           `yaml:",inline"`
	Share   float64              `yaml:"share,omitempty"`
	Torn    bool                 `yaml:"torn"`
	Limits  map[string]*ByteSize `yaml:"limits"`
	Steps   []testDocument
	Ignored int `yaml:"-"`
}

func TestDecodeYAMLFillsEveryKindOfField(t *testing.T) {
	var actual testDocument
	require.NoError(t, DecodeYAML("s.yaml", []byte("seed: 7\nlimits: {n0: 1KiB}\nsteps: [&step {share: 0.5, torn: true}, *step]"), &actual))
	step := testDocument{Share: 0.5, Torn: true}
	require.Equal(t, testDocument{
		Common: testCommon{Seed: 7},
		Limits: map[string]*ByteSize{"n0": new(ByteSize(1024))},
		Steps:  []testDocument{step, step},
	}, actual)
}

func TestDecodeYAMLRefusesInvalidValues(t *testing.T) {
	for text, expected := range map[string]string{
		"ignored: 1":               `s.yaml:1: unknown field "ignored"`,
		"seed: -1":                 "s.yaml:1: seed: expected a non-negative decimal integer",
		"steps:\n- torn: maybe":    `s.yaml:2: steps[0].torn: expected a value of type bool, found "maybe"`,
		"limits:\n  n0: large":     "s.yaml:2: limits.n0: expected a size",
		"steps: {seed: 1}":         "s.yaml:1: steps: expected a list, found a mapping",
		"&loop {steps: [*loop]}":   "the document exceeds",
		"limits: {n0: 1B, n0: 2B}": `s.yaml:1: limits: field "n0" is already set`,
	} {
		require.ErrorContains(t, DecodeYAML("s.yaml", []byte(text), &testDocument{}), expected)
	}
}
