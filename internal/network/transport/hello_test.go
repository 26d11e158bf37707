package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestHellosMatchWhenTheirVersionRangesOverlap(t *testing.T) {
	listener := hello{software: model.Software{Min: 3, Max: 4}, channel: ChannelLive}
	for software, isAccepted := range map[model.Software]bool{
		{Min: 1, Max: 1}: false, {Build: "a", Min: 2, Max: 2}: false, {Build: "b", Min: 2, Max: 3}: true,
		{Build: "c", Min: 4, Max: 5}: true, {Build: "d", Min: 5, Max: 6}: false,
	} {
		var buffer bytes.Buffer
		require.NoError(t, writeHello(&buffer, hello{software: software, channel: ChannelLive}))
		dialer, err := readHello(&buffer)
		require.NoError(t, err)
		require.Equal(t, software, dialer.software)
		require.Equal(t, isAccepted, compareHellos(dialer, listener) == nil, "%+v", software)
	}
}
