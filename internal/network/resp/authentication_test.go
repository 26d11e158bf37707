package resp

import (
	"bufio"
	"crypto/tls"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

type secureFixture struct {
	t                 *testing.T
	address, password string
	authorityFile     string
	tlsConfig         *tls.Config
}

// startSecureServer has no nodes behind it, so only commands without keys succeed.
func startSecureServer(t *testing.T, limits limits) *secureFixture {
	cluster := credentialstest.NewCluster(t)
	listener := porttest.OpenListener(t)
	server := newTestServer(t, cluster,
		&transport.Endpoint{ClusterID: cluster.ID, Name: "n0", Credential: credentialstest.Load(t, cluster, "n0")}, limits, clock.Now)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	f := &secureFixture{
		t: t, address: listener.Addr().String(), authorityFile: filepath.Join(cluster.GetCredentialsDirectory(), credentials.AuthorityFile),
	}
	var err error
	f.tlsConfig, f.password, err = credentials.LoadRESPClient(cluster)
	require.NoError(t, err)
	f.tlsConfig.ServerName = "127.0.0.1"
	return f
}

func (f *secureFixture) dialServer() *rawClient {
	plain, err := sockettest.Dial(f.t.Context(), f.address)
	require.NoError(f.t, err)
	socket := tls.Client(plain, f.tlsConfig)
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(routertest.Timeout)))
	f.t.Cleanup(func() { _ = socket.Close() })
	return &rawClient{t: f.t, socket: socket, reader: bufio.NewReader(socket)}
}

func TestCommandsAreRefusedUntilAuthSucceeds(t *testing.T) {
	sockettest.Run(t, testCommandsAreRefusedUntilAuthSucceeds)
}

func testCommandsAreRefusedUntilAuthSucceeds(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	client := f.dialServer()
	client.sendInput("SET key value\r\nPING\r\nINFO\r\nHELLO 3\r\nAUTH wrong\r\nAUTH ada %s\r\nHELLO 3 AUTH default wrong\r\nGET key\r\n",
		f.password)
	client.requireLines("-NOAUTH .*", "-NOAUTH .*", "-NOAUTH .*", "-NOAUTH .*",
		"-WRONGPASS .*", "-WRONGPASS .*", "-WRONGPASS .*", "-NOAUTH .*")
	client.sendInput("AUTH %s\r\nPING\r\n", f.password)
	client.requireLines(`\+OK`, `\+PONG`)
}

func TestUnauthenticatedConnectionIsLimitedInCommands(t *testing.T) {
	sockettest.Run(t, testUnauthenticatedConnectionIsLimitedInCommands)
}

func testUnauthenticatedConnectionIsLimitedInCommands(t *testing.T) {
	client := startSecureServer(t, defaultLimits).dialServer()
	client.sendInput("%s", strings.Repeat("AUTH wrong\r\n", 2*maxUnauthenticatedCommands))
	replies, err := io.ReadAll(client.reader)
	require.NoError(t, err)
	require.Equal(t, maxUnauthenticatedCommands, strings.Count(string(replies), "WRONGPASS"))
}

// The refusal precedes the end of the command, so the node holds none of its further arguments.
func TestUnauthenticatedCommandIsLimitedInMemory(t *testing.T) {
	sockettest.Run(t, testUnauthenticatedCommandIsLimitedInMemory)
}

func testUnauthenticatedCommandIsLimitedInMemory(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	argument := "$4096\r\n" + strings.Repeat("k", 4096) + "\r\n"
	for _, name := range []string{"WATCH", "CLIENT", "HELLO"} {
		client := f.dialServer()
		client.sendInput("*4000\r\n$%d\r\n%s\r\n%s", len(name), name, strings.Repeat(argument, 5))
		client.requireLines("-(NOAUTH|ERR wrong number) .*")
	}
}

func TestPlaintextAndSilentClientsAreDisconnected(t *testing.T) {
	sockettest.Run(t, testPlaintextAndSilentClientsAreDisconnected)
}

func testPlaintextAndSilentClientsAreDisconnected(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	for _, input := range []string{"", "AUTH " + f.password + "\r\nPING\r\n"} {
		socket, err := sockettest.Dial(t.Context(), f.address)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(routertest.Timeout)))
		_, err = io.WriteString(socket, input)
		require.NoError(t, err)
		start := time.Now()
		replies, err := io.ReadAll(socket)
		require.LessOrEqual(t, time.Since(start), defaultLimits.clientTimeout+lingerTimeout)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NotContains(t, string(replies), "OK")
	}
}

func TestStockClientsAuthenticateOverTLS(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	for _, protocol := range []int{2, 3} {
		client := redis.NewClient(&redis.Options{
			Addr: f.address, Protocol: protocol, Password: f.password, TLSConfig: &tls.Config{RootCAs: f.tlsConfig.RootCAs},
		})
		require.Equal(t, "PONG", client.Ping(t.Context()).Val())
		require.NoError(t, client.Close())
	}
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	command := exec.CommandContext(t.Context(), "redis-cli", "--tls", "--cacert", f.authorityFile, "-u", "redis://"+f.address, "PING")
	command.Env = append(os.Environ(), "REDISCLI_AUTH="+f.password)
	output, err := command.CombinedOutput()
	require.NoError(t, err)
	require.Equal(t, "PONG\n", string(output))
}
