package drill

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// step has exactly one field that is not zero.
type step struct {
	Phase  string        `yaml:"phase,omitempty"`
	Sleep  time.Duration `yaml:"sleep,omitempty"`
	Fill   *struct{}     `yaml:"fill,omitempty"`
	Select *selectStep   `yaml:"select,omitempty"`

	Start        *startStep       `yaml:"start,omitempty"`
	Stop         targets          `yaml:"stop,omitempty"`
	Kill         targets          `yaml:"kill,omitempty"`
	PowerCut     *powerCutStep    `yaml:"power_cut,omitempty"`
	Pause        targets          `yaml:"pause,omitempty"`
	Resume       targets          `yaml:"resume,omitempty"`
	Isolate      *isolateStep     `yaml:"isolate,omitempty"`
	Heal         targets          `yaml:"heal,omitempty"`
	Wipe         targets          `yaml:"wipe,omitempty"`
	SaveImage    targets          `yaml:"save_image,omitempty"`
	RestoreImage targets          `yaml:"restore_image,omitempty"`
	Corrupt      *corruptStep     `yaml:"corrupt,omitempty"`
	BadSectors   *badSectorsStep  `yaml:"bad_sectors,omitempty"`
	DiskFail     targets          `yaml:"disk_fail,omitempty"`
	Limit        *limitStep       `yaml:"limit,omitempty"`
	ShiftClock   *shiftClockStep  `yaml:"shift_clock,omitempty"`
	Overload     *overloadStep    `yaml:"overload,omitempty"`
	Roll         *rollStep        `yaml:"roll,omitempty"`
	Outage       *outageStep      `yaml:"outage,omitempty"`
	PowerReturn  *powerReturnStep `yaml:"power_return,omitempty"`
	Archive      archiveAction    `yaml:"archive,omitempty"`
	Chaos        *chaosStep       `yaml:"chaos,omitempty"`

	Preload      *preloadStep `yaml:"preload,omitempty"`
	Decommission targets      `yaml:"decommission,omitempty"`
	PauseRebuild *struct{}    `yaml:"pause_rebuild,omitempty"`
	Rebuild      *rebuildStep `yaml:"rebuild,omitempty"`

	Recover       *struct{}     `yaml:"recover,omitempty"`
	ApproveLosses *approveStep  `yaml:"approve_losses,omitempty"`
	Checkpoint    *struct{}     `yaml:"checkpoint,omitempty"`
	Scrub         *scrubStep    `yaml:"scrub,omitempty"`
	Probe         *struct{}     `yaml:"probe,omitempty"`
	Watch         targets       `yaml:"watch,omitempty"`
	Wait          waitCondition `yaml:"wait,omitempty"`
	Expect        *expectStep   `yaml:"expect,omitempty"`
}

// listActions returns the fields that are not zero.
func (s step) listActions() (actions []reflect.Value) {
	for _, field := range reflect.ValueOf(s).Fields() {
		if !field.IsZero() {
			actions = append(actions, field)
		}
	}
	return actions
}

// validate requires exactly one action, and validates its parameters.
func (s step) validate() error {
	actions := s.listActions()
	if len(actions) != 1 {
		return fmt.Errorf("found %d actions, expected one; an action without parameters is written as `fill: {}`", len(actions))
	}
	if parameters, ok := actions[0].Interface().(interface{ validate() error }); ok {
		return parameters.validate()
	}
	return checkAtLeast("sleep", s.Sleep, 0)
}

// listTargets returns every target that a valid step names.
func (s step) listTargets() targets {
	action := reflect.Indirect(s.listActions()[0])
	all, _ := action.Interface().(targets)
	if action.Kind() == reflect.Struct {
		for _, parameter := range action.Fields() {
			names, _ := parameter.Interface().(targets)
			all = append(all, names...)
		}
	}
	return all
}

// String returns the step as one line of a scenario file.
func (s step) String() string {
	var node yaml.Node
	_ = node.Encode(s) // Every field of a step can be encoded.
	node.Style = yaml.FlowStyle
	text, _ := yaml.Marshal(&node)
	return strings.TrimSuffix(strings.TrimPrefix(strings.Join(strings.Fields(string(text)), " "), "{"), "}")
}

func (s step) startsProbes() bool { return s.Probe != nil || s.PowerReturn != nil }

func (s step) needsProbe() bool {
	return s.Wait == waitWritable || s.Expect != nil && s.Expect.MaxTimeToWritable != 0
}

// targets holds the targets of `salvor local`, the names of selections, and the names below.
type targets []string

// Targets that depend on the state of the drill.
const (
	// targetStopped is the processes that the drill has stopped, in that order.
	targetStopped = "stopped"
	// targetRunning is the other storage nodes.
	targetRunning = "running"
	// targetLeader is the metadata leader.
	targetLeader = "leader"
)

func (t targets) validate() error {
	if len(t) == 0 {
		return errors.New("expected at least one target")
	}
	return nil
}

func checkShare(name string, share float64) error {
	if !(share >= 0 && share <= 1) {
		return fmt.Errorf("%s is %v, expected 0 to 1", name, share)
	}
	return nil
}

func checkAtLeast[Number ~int | ~int64](name string, value, minimum Number) error {
	if value < minimum {
		return fmt.Errorf("%s is %v, expected at least %v", name, value, minimum)
	}
	return nil
}

// selectStep names random racks: more than RackShare of all, which hold every copy of DeadShare of the partitions.
type selectStep struct {
	Name      string  `yaml:"name"`
	RackShare float64 `yaml:"rack_share,omitempty"`
	DeadShare float64 `yaml:"dead_share,omitempty"`
}

func (s *selectStep) validate() error {
	if s.Name == "" {
		return errors.New("expected a name for the selection")
	}
	return cmp.Or(checkShare("rack_share", s.RackShare), checkShare("dead_share", s.DeadShare))
}

// startStep starts the targets in Waves groups of racks, Gap apart. The last ExceptRacks racks stay stopped.
type startStep struct {
	Targets     targets       `yaml:"targets"`
	Waves       int           `yaml:"waves,omitempty"`
	Gap         time.Duration `yaml:"gap,omitempty"`
	ExceptRacks int           `yaml:"except_racks,omitempty"`
}

func (s *startStep) validate() error {
	return cmp.Or(s.Targets.validate(), checkAtLeast("waves", s.Waves, 0), checkAtLeast("gap", s.Gap, 0),
		checkAtLeast("except_racks", s.ExceptRacks, 0))
}

type powerCutStep struct {
	Targets    targets       `yaml:"targets"`
	Torn       bool          `yaml:"torn,omitempty"`
	LoseSynced time.Duration `yaml:"lose_synced,omitempty"`
}

func (s *powerCutStep) validate() error {
	return cmp.Or(s.Targets.validate(), fault.PowerCut{LoseSynced: s.LoseSynced}.Validate())
}

type isolateStep struct {
	Targets targets `yaml:"targets"`
	From    targets `yaml:"from,omitempty"`
	OneWay  bool    `yaml:"one_way,omitempty"`
}

func (s *isolateStep) validate() error { return s.Targets.validate() }

type corruptStep struct {
	Targets targets `yaml:"targets"`
	Sectors int     `yaml:"sectors"`
	Mode    string  `yaml:"mode,omitempty"`
	Files   string  `yaml:"files,omitempty"`
}

func (s *corruptStep) newCorruption(seed uint64) fault.Corruption {
	return fault.Corruption{Sectors: s.Sectors, Mode: s.Mode, Files: s.Files, Seed: seed}
}

func (s *corruptStep) validate() error {
	return cmp.Or(s.Targets.validate(), s.newCorruption(0).Validate())
}

// badSectorsStep damages up to Log and Table sectors of each stopped target, but no item on all three copies.
type badSectorsStep struct {
	Targets targets `yaml:"targets"`
	Log     int     `yaml:"log,omitempty"`
	Table   int     `yaml:"table,omitempty"`
}

func (s *badSectorsStep) validate() error {
	return cmp.Or(s.Targets.validate(), checkAtLeast("log", s.Log, 0), checkAtLeast("table", s.Table, 0))
}

// limitStep without any limit removes all limits.
type limitStep struct {
	Targets       targets          `yaml:"targets"`
	Bandwidth     *config.ByteSize `yaml:"bandwidth,omitempty"`
	DiskBandwidth *config.ByteSize `yaml:"disk_bandwidth,omitempty"`
	DiskLatency   *time.Duration   `yaml:"disk_latency,omitempty"`
	DiskFree      *config.ByteSize `yaml:"disk_free,omitempty"`
}

func (s *limitStep) validate() error {
	return cmp.Or(s.Targets.validate(), checkAtLeast("disk_latency", *cmp.Or(s.DiskLatency, new(time.Duration)), 0))
}

// shiftClockStep without an offset corrects the wall clocks.
type shiftClockStep struct {
	Targets targets       `yaml:"targets"`
	Offset  time.Duration `yaml:"offset,omitempty"`
}

func (s *shiftClockStep) validate() error { return s.Targets.validate() }

// rollStep takes a rack down every Gap, and restarts the rack that is down longest once RacksDown are down.
type rollStep struct {
	RacksDown int           `yaml:"racks_down"`
	Gap       time.Duration `yaml:"gap"`
}

func (s *rollStep) validate() error {
	return cmp.Or(checkAtLeast("racks_down", s.RacksDown, 1), checkAtLeast("gap", s.Gap, 0))
}

type chaosStep struct {
	Rounds int `yaml:"rounds"`
}

func (s *chaosStep) validate() error { return checkAtLeast("rounds", s.Rounds, 1) }

// approveStep with UntilHealthy also approves the losses that the copying of survivors reveals. With NoEmptyRestart it fails
// after the approval of a report that restarts a partition empty.
type approveStep struct {
	UntilHealthy   bool `yaml:"until_healthy,omitempty"`
	NoEmptyRestart bool `yaml:"no_empty_restart,omitempty"`
}

// scrubStep fails on a block that cannot be repaired, and with Clean on any bad block.
type scrubStep struct {
	Clean bool `yaml:"clean,omitempty"`
}

type waitCondition string

const (
	// waitWritable waits until each probed partition with two usable copies has acknowledged a write.
	waitWritable waitCondition = "writable"
	// waitHealthy waits until every partition has acknowledged a write, and has three replicas.
	waitHealthy waitCondition = "healthy"
)

func (c waitCondition) validate() error {
	if c != waitWritable && c != waitHealthy {
		return fmt.Errorf("wait is %q, expected %s or %s", c, waitWritable, waitHealthy)
	}
	return nil
}

type expectStep struct {
	MinDead           int           `yaml:"min_dead,omitempty"`
	MinDeadShare      float64       `yaml:"min_dead_share,omitempty"`
	MaxTimeToWritable time.Duration `yaml:"max_time_to_writable,omitempty"`
}

func (s *expectStep) validate() error {
	if *s == (expectStep{}) {
		return errors.New("expected min_dead, min_dead_share or max_time_to_writable")
	}
	return cmp.Or(checkAtLeast("min_dead", s.MinDead, 0), checkShare("min_dead_share", s.MinDeadShare),
		checkAtLeast("max_time_to_writable", s.MaxTimeToWritable, 0))
}

func newStartStep(names ...string) step { return step{Start: &startStep{Targets: names}} }
