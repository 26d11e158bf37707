package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/fault"
)

func TestScrubRestoresTheSecondCopyOfTheLastFrame(t *testing.T) {
	disk := createFiles(t)
	for range 2 {
		destroySectors(t, disk.FS(), logFileName, -1, 1)
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		s := loadValidStorage(t, disk)
		require.EqualValues(t, 5, s.log.getLast().Index)
		for _, expected := range []bool{true, false} {
			isRewritten, err := s.log.scrubFile()
			require.NoError(t, err)
			require.Equal(t, expected, isRewritten)
		}
	}
}
