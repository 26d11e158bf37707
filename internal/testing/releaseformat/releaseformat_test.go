package releaseformat

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestStoredStructuresKeepTheirReleasedFields(t *testing.T) {
	require.NoError(t, CheckTypes(
		reflect.TypeFor[metastate.State](), reflect.TypeFor[metastate.Command](), reflect.TypeFor[model.Identity](),
		reflect.TypeFor[model.LogHeader](), reflect.TypeFor[model.Manifest](), reflect.TypeFor[archive.LogHeader](),
	))
}

func TestCheckValueFindsUnreleasedContent(t *testing.T) {
	require.NoError(t, CheckValue(&metastate.Command{Registrations: []wire.Register{{MinLastRunEnd: 1}}, EndedRuns: []metastate.EndedRun{}}))
	require.ErrorContains(t, CheckValue(&metastate.Command{Registrations: []wire.Register{{IsReadOnly: true}}}), "wire.Register.IsReadOnly")
	require.ErrorContains(t, CheckValue(&wire.HolderPing{}), "wire.HolderPing")
}
