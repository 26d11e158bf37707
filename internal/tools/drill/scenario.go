// Package drill runs fault scenarios on a fresh local cluster under load, measures the recovery as
// clients see it, and checks the history. docs/reference/drills.md describes the scenario format.
package drill

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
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
	// Archive gives the cluster one, in its directory.
	Archive bool `yaml:"archive,omitempty"`
	// TLS gives the cluster credentials, whatever the Options.
	TLS bool `yaml:"tls,omitempty"`
	// Seed, if nonzero, is the command's default.
	Seed uint64 `yaml:"seed,omitempty"`
	// Timeout bounds the start of the cluster, and each step that waits for the cluster.
	Timeout time.Duration `yaml:"timeout"`
	Steps   []step        `yaml:"steps"`

	// text is the file's content, in which errors are located.
	text []byte
}

// ClusterSpec describes a scenario's cluster. A zero field, other than Settings.MarkHolders, has the default of `salvor local up`.
type ClusterSpec struct {
	Nodes      int             `yaml:"nodes"`
	Racks      int             `yaml:"racks"`
	Zones      int             `yaml:"zones,omitempty"`
	Hosts      int             `yaml:"hosts,omitempty"`
	Partitions int             `yaml:"partitions"`
	KeyHash    *model.KeyHash  `yaml:"key_hash,omitempty"`
	Metas      int             `yaml:"metas"`
	Recovery   string          `yaml:"recovery"`
	Settings   config.Settings `yaml:"settings"`
}

func (c ClusterSpec) buildOptions() local.Options {
	c.Settings.MarkHolders = c.Settings.MarkHolders.ToOverride()
	return local.Options{
		Nodes: c.Nodes, Racks: c.Racks, Zones: min(c.Zones, cmp.Or(c.Racks, c.Zones)), Partitions: c.Partitions, Metas: c.Metas, Recovery: c.Recovery, Settings: c.Settings,
		KeyHash: c.KeyHash, Hosts: c.Hosts,
	}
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
		text, err = config.ReadFile(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w %q: expected a YAML file or one of %s", ErrUnknownScenario, name, strings.Join(ListBuiltIns(), ", "))
	} else if err != nil {
		return nil, err
	}
	return parseScenario(name, text)
}

func newScenario(name string) *Scenario {
	cluster := ClusterSpec{Settings: config.Settings{MarkHolders: model.DefaultHolderCount}}
	return &Scenario{Name: name, Version: scenarioVersion, Cluster: cluster, Load: load.DefaultWorkload(), Timeout: time.Minute}
}

func parseScenario(name string, text []byte) (*Scenario, error) {
	scenario := newScenario(name)
	scenario.text = text
	if err := config.DecodeYAML(name, text, scenario); err != nil {
		return nil, err
	}
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

func (s *Scenario) locateError(cause error, path ...any) error {
	return config.LocateError(s.Name, s.text, cause, path...)
}

func (s *Scenario) validate() error {
	switch {
	case s.Version != scenarioVersion:
		return s.locateError(fmt.Errorf("expected %d, found %d", scenarioVersion, s.Version), "version")
	case s.Timeout <= 0:
		return s.locateError(fmt.Errorf("expected a positive duration, found %v", s.Timeout), "timeout")
	case len(s.Steps) == 0:
		return s.locateError(errors.New("the scenario has no steps"), "steps")
	}
	if err := s.Cluster.buildOptions().Validate(); err != nil {
		return s.locateError(err, "cluster")
	}
	if err := s.Load.Validate(); err != nil {
		return s.locateError(err, "load")
	}
	hasProbe := false
	for index, current := range s.Steps {
		err := current.validate()
		switch {
		case err != nil:
		case current.startsProbes() && hasProbe:
			err = errors.New("a scenario has at most one probe or power_return step")
		case current.ApproveLosses != nil && slices.ContainsFunc(s.Steps, step.startsProbes):
			err = errors.New("a scenario with a probe step cannot approve losses, which would count as recoveries")
		case !hasProbe && current.needsProbe():
			err = errors.New("this step requires an earlier probe step")
		}
		if err != nil {
			return s.locateError(err, "steps", index)
		}
		hasProbe = hasProbe || current.startsProbes()
	}
	return nil
}

// checkTargets requires that each target names processes of cluster, or an earlier selection.
func (s *Scenario) checkTargets(cluster *local.Cluster) error {
	drillTargets := []string{targetStopped, targetRunning, targetLeader}
	for index, current := range s.Steps {
		if _, err := cluster.ResolveTargets(local.ExcludeNames(current.listTargets(), drillTargets)...); err != nil {
			return s.locateError(err, "steps", index)
		}
		if current.Select != nil {
			drillTargets = append(drillTargets, current.Select.Name)
		}
	}
	return nil
}
