package model

import (
	"fmt"
	"runtime/debug"
	"sync"
)

//msgp:vartuple Software

// ClusterVersion numbers the sets of entry kinds, fields and file formats that a cluster may use. A program uses those
// of a version only once Definition.Version has reached it, so the previous program can run beside it until then.
// Version 1 predates the stored definition, and is only read.
type ClusterVersion uint8

// The cluster versions in which this program can run.
const (
	MinClusterVersion ClusterVersion = 2
	MaxClusterVersion ClusterVersion = 3
)

// Software identifies the program of one process.
type Software struct {
	// Build is the module version.
	Build    string
	Min, Max ClusterVersion
}

// CheckVersion returns an error unless the program can run in a cluster of the given version.
func (s Software) CheckVersion(version ClusterVersion) error {
	if version < s.Min || version > s.Max {
		return fmt.Errorf("the cluster has version %d, and program %s supports versions %d to %d", version, s.Build, s.Min, s.Max)
	}
	return nil
}

// GetSoftware describes the running program. Build is what the Go toolchain recorded: a tag, or a pseudo-version.
var GetSoftware = sync.OnceValue(func() Software {
	info, _ := debug.ReadBuildInfo() // Every binary that is built in module mode has it.
	return Software{Build: info.Main.Version, Min: MinClusterVersion, Max: MaxClusterVersion}
})

// HasVersion reports whether the cluster may use the entry kinds, fields and formats of version. The receiver may be nil.
func (d *Definition) HasVersion(version ClusterVersion) bool { return d != nil && d.Version >= version }
