package triage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFileRefusesEmptyReceiptColumns(t *testing.T) {
	for _, line := range []string{"parcel:17,,,", "parcel:17;;;", "parcel:17, , , ", "parcel:17,"} {
		_, err := testKeyFile.ReadQueries(strings.NewReader(line))
		require.ErrorContains(t, err, "ends in a separator", line)
	}
	queries, err := KeyFile{PartitionCount: 8, IsEscaped: true}.ReadQueries(strings.NewReader(`parcel:17\x2c`))
	require.NoError(t, err)
	require.Equal(t, "parcel:17,", string(queries[0].Key))
}
