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
		reflect.TypeFor[model.DigestedManifest](), reflect.TypeFor[model.Notice](), reflect.TypeFor[model.Quarantined](), reflect.TypeFor[wire.NodeView](),
	))
}

func TestCheckValueFindsUnreleasedContent(t *testing.T) {
	type Nested struct{ Released, Appended int }
	type Message struct{ Items []Nested }
	type Unreleased struct{}
	getLayouts()["releaseformat.Nested"], getLayouts()["releaseformat.Message"] = []string{"Released:int"}, []string{"Items:[]releaseformat.Nested"}

	require.NoError(t, CheckValue(&Message{Items: []Nested{{Released: 1}}}))
	require.ErrorContains(t, CheckValue(&Message{Items: []Nested{{Appended: 1}}}), "releaseformat.Nested.Appended")
	require.ErrorContains(t, CheckValue(&Unreleased{}), "releaseformat.Unreleased")
}
