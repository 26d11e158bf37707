package resp

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNodeRepeatsADepartureUnderANewID(t *testing.T) {
	sockettest.Run(t, testNodeRepeatsADepartureUnderANewID)
}

func testNodeRepeatsADepartureUnderANewID(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialServer()
	client.sendInput("HELLO 3\nCLIENT MAINT_NOTIFICATIONS ON\nGET key\n")
	client.requireLines("%7")
	client.requireLines(append(slices.Repeat([]string{".*"}, 25), `\+OK`, "_")...)
	f.cluster.SetRoutes([]wire.Route{{Partition: 1}, {Partition: 4}})
	var ids []string
	for range 2 {
		client.requireLines(">3", `\+SMIGRATED`)
		id, err := client.reader.ReadString('\n')
		require.NoError(t, err)
		ids = append(ids, id)
		client.requireLines(`\*2`)
		for _, owner := range []string{"127.0.0.1:4", "127.0.0.1:6"} {
			client.requireLines(`\*3`, `\$11`, "127.0.0.1:5", `\$11`, owner, `\$\d+`, `[-,\d]+`)
		}
	}
	require.NotEqual(t, ids[0], ids[1])
}

func TestRepetitionsOfADepartureEndAtTheLastTickOrTheReturn(t *testing.T) {
	t.Parallel()
	before := &topology{nodes: []router.NodeState{{IsServing: true}, {IsServing: true}}, owners: slotMap{0, 1}}
	after := &topology{nodes: []router.NodeState{{IsServing: true}, {}}, owners: slotMap{0, 0}}
	departures := departureAges{}
	departures.recordChange(before, after)
	ticksByPush := map[string]int{string(listMigrations(before, after)[0].appendPush(nil, proxyPort)): 0}
	for tick := 1; tick <= 4*lastRepetitionTick; tick++ {
		if repetitions := departures.listRepetitions(after); len(repetitions) > 0 {
			ticksByPush[string(repetitions[0].appendPush(nil, proxyPort))] = tick
		}
		departures.recordChange(after, after)
	}
	require.Equal(t, []int{0, 4, 8}, slices.Sorted(maps.Values(ticksByPush)))

	departures.recordChange(before, after)
	departures.recordChange(after, before)
	require.Empty(t, departures.listRepetitions(before))
}
