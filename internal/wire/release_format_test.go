package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/releaseformat"
)

func TestMessagesKeepTheirReleasedFields(t *testing.T) {
	require.NoError(t, releaseformat.CheckTypes(messageTypes...))
}
