package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

func TestCommandsOfRedisCLIAdminModesExist(t *testing.T) {
	client := startFixture(t).dialWithKeys("redis-py", listOwnedKeys())
	for _, command := range []string{"DBSIZE", "TYPE key", "STRLEN key"} {
		client.sendInput("%s\n", command)
		reply, err := client.reader.ReadString('\n')
		require.NoError(t, err)
		knownbug.ExpectSymptom(t, 615, strings.HasPrefix(reply, "-ERR unknown command"), command+" is refused")
	}
}
