package sim

import (
	"fmt"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/testing/releaseformat"
)

// FirstReleaseSeed is the lowest seed whose schedule starts at the cluster version of the last release.
const FirstReleaseSeed = 1 << 32

// checkReleaseFormat requires that the last release can decode value, unless the upgrade has been finalized.
func (c *Cluster) checkReleaseFormat(value any) {
	if c.permitsNewFormats {
		return
	}
	if err := releaseformat.CheckValue(value); err != nil {
		c.checkError(fmt.Errorf("%T before the finalization: %w", value, err))
	}
}

// checkCommandFormat applies checkReleaseFormat to the last committed command, and to the state that it has produced.
func (c *Cluster) checkCommandFormat(encoded []byte) {
	state := c.GetState()
	if c.permitsNewFormats = c.permitsNewFormats || state.Definition.HasVersion(releaseformat.Version+1); c.permitsNewFormats {
		return
	}
	var command metastate.Command
	c.checkError(command.Decode(encoded))
	c.checkReleaseFormat(&command)
	c.checkReleaseFormat(state)
}
