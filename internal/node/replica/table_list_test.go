package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestValuesLeaveRoomInTheManifestForDeletes(t *testing.T) {
	r, key := newPrimary(t), strings.Repeat("k", model.MaxKeySize)
	files := []model.TableFile(nil)
	for r.CheckSpace().Status == wire.StatusOK {
		files = append(files, model.TableFile{SmallestKey: key, LargestKey: key})
		r.log.manifest = &model.Manifest{Files: files}
		require.Less(t, len(files), 300)
	}
	require.Contains(t, r.CheckSpace().Detail, "too many tables")
	require.Greater(t, len(files), 240)
	// A full merge of a quarter of newer runs stores those twice.
	_, err := owner{r.Replica}.AppendInstall(&model.Manifest{Files: append(files, files[:len(files)/4]...)})
	require.NoError(t, err)
}
