// Package drill runs fault scenarios on a fresh local cluster under load, measures the recovery as
// clients see it, and checks the history. docs/drills.md describes the scenario format.
package drill

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/load"
)

const scenarioVersion = 1

//go:embed scenarios/*.yaml
var builtInFiles embed.FS

// ErrUnknownScenario means that a name is neither a built-in scenario nor a file.
var ErrUnknownScenario = errors.New("unknown scenario")

// Scenario is the content of a scenario file.
type Scenario struct {
	Name    string        `yaml:"-"`
	Version int           `yaml:"version"`
	Cluster ClusterSpec   `yaml:"cluster"`
	Load    load.Workload `yaml:"load"`
	// Timeout bounds the start of the cluster, and each step that waits for the cluster.
	Timeout time.Duration `yaml:"timeout"`
	Steps   []step        `yaml:"steps"`
}

// ClusterSpec describes a scenario's cluster. A zero field has the default of `salvor local up`.
type ClusterSpec struct {
	Nodes      int             `yaml:"nodes"`
	Racks      int             `yaml:"racks"`
	Partitions int             `yaml:"partitions"`
	Metas      int             `yaml:"metas"`
	Recovery   string          `yaml:"recovery"`
	Settings   config.Settings `yaml:"settings"`
}

// ListBuiltIns returns the names of the built-in scenarios.
func ListBuiltIns() []string {
	entries, _ := builtInFiles.ReadDir("scenarios") // The directory is embedded.
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".yaml"))
	}
	return names
}

// LoadScenario returns the built-in scenario with the given name, or else reads the file of that name.
func LoadScenario(name string) (*Scenario, error) {
	text, err := builtInFiles.ReadFile("scenarios/" + name + ".yaml")
	if err != nil {
		text, err = os.ReadFile(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w %q: expected a YAML file or one of %s", ErrUnknownScenario, name, strings.Join(ListBuiltIns(), ", "))
	} else if err != nil {
		return nil, err
	}
	return parseScenario(name, text)
}

func newScenario(name string) *Scenario {
	return &Scenario{Name: name, Version: scenarioVersion, Load: load.DefaultWorkload(), Timeout: time.Minute}
}

func parseScenario(name string, text []byte) (*Scenario, error) {
	scenario := newScenario(name)
	if err := config.DecodeYAML(name, text, scenario); err != nil {
		return nil, err
	}
	if err := scenario.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return scenario, nil
}

func (s *Scenario) validate() error {
	switch {
	case s.Version != scenarioVersion:
		return fmt.Errorf("version is %d, expected %d", s.Version, scenarioVersion)
	case s.Timeout <= 0:
		return fmt.Errorf("timeout is %v, expected a positive duration", s.Timeout)
	case len(s.Steps) == 0:
		return errors.New("the scenario has no steps")
	}
	if err := s.Load.Validate(); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	hasProbe := false
	for index, current := range s.Steps {
		err := current.validate()
		switch {
		case err != nil:
		case current.Probe != nil && hasProbe:
			err = errors.New("a scenario has at most one probe step")
		case !hasProbe && current.needsProbe():
			err = errors.New("this step requires an earlier probe step")
		}
		if err != nil {
			return fmt.Errorf("steps[%d]: %w", index, err)
		}
		hasProbe = hasProbe || current.Probe != nil
	}
	return nil
}

// validate requires exactly one action, and validates its parameters.
func (s step) validate() error {
	var actions []any
	for _, field := range reflect.ValueOf(s).Fields() {
		if !field.IsZero() {
			actions = append(actions, field.Interface())
		}
	}
	if len(actions) != 1 {
		return fmt.Errorf("found %d actions, expected one; an action without parameters is written as `fill: {}`", len(actions))
	}
	if parameters, ok := actions[0].(interface{ validate() error }); ok {
		return parameters.validate()
	}
	return nil
}

// String returns the step as one line of a scenario file.
func (s step) String() string {
	var node yaml.Node
	_ = node.Encode(s) // Every field of a step can be encoded.
	node.Style = yaml.FlowStyle
	text, _ := yaml.Marshal(&node)
	return strings.TrimSuffix(strings.TrimPrefix(strings.Join(strings.Fields(string(text)), " "), "{"), "}")
}
