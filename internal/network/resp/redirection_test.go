package resp

import (
	"slices"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
)

// ioredis resends a redirected command on a new connection. An equal command on the old one is a new command.
func TestNoCommandOnARedirectedKeyRunsOnTheOldConnection(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialBeforeMove("ioredis", listOwnedKeys())
	client.sendInput("SET foo locked\n")
	client.requireLines("-MOVED 12182 .*")
	for _, line := range []string{"SET foo locked", "SET foo unlocked", "GET foo", "MGET bar foo", "DEL bar foo"} {
		client.sendInput("%s\n", line)
		client.requireLines("-TRYAGAIN: request not applied: .*")
	}
	client.sendInput("SET {foo}:other foo\n")
	client.requireLines(`\+OK`)

	replacement := f.dialWithKeys("ioredis", []string{"foo"})
	replacement.sendInput("SET foo locked\n")
	replacement.requireLines(`\+OK`)
}

func TestRedirectedCommandReservesEachOfItsKeys(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialBeforeMove("ioredis", listOwnedKeys())
	client.sendInput("DEL foo bar\n")
	client.requireLines("-MOVED 12182 .*")
	client.sendInput("SET bar value\n")
	client.requireLines("-TRYAGAIN: request not applied: .*")
}

func TestOnlyIORedisThatReplacesItsConnectionIsRedirected(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	for version, expected := range map[string]string{`""`: ":0", "5.11.0": ":0", "6.1.9": ":0", "6.10.0": "-MOVED .*", "7.0.0": "-MOVED .*"} {
		client := f.dialBeforeMove("ioredis", listOwnedKeys())
		client.sendInput("CLIENT SETINFO LIB-VER %s\n", version)
		client.requireLines(`\+OK`)
		client.sendInput("EXISTS foo\n")
		client.requireLines(expected)
	}
}

// Only the standalone client of ioredis sends this handshake.
func TestIORedisWithNotificationsIsNotRedirected(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialBeforeMove("ioredis", listOwnedKeys())
	client.sendInput("HELLO 3\nCLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip\n")
	client.requireLines(append(slices.Repeat([]string{".*"}, 26), `\+OK`)...)
	client.sendInput("EXISTS foo\n")
	client.requireLines(":0")
}

// ioredis replaces its connection only if the host in MOVED equals the one in CLUSTER SLOTS.
func TestRedirectionHasTheIPv6HostOfTheSlotMap(t *testing.T) {
	t.Parallel()
	cluster := routertest.Start(t, 6)
	cluster.Config.Nodes[0].ClientAddress = "[::1]:4"
	f := startServer(t, cluster, defaultLimits)
	slotClient := f.newRedisClient()
	routertest.WaitUntil(t, func() bool { return len(slotClient.ClusterShards(t.Context()).Val()) == 3 })
	client := f.dialBeforeMove("ioredis", listOwnedKeys())
	client.sendInput("EXISTS foo\n")
	client.requireLines("-MOVED 12182 ::1:4")
}
