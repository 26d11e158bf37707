package credentials

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// The release before limits accepts a password by its SHA-256, and a certificate whose OU is a role.
func TestProgramWithoutLimitsRefusesLimitedCredentials(t *testing.T) {
	cluster := config.NewCluster(1)
	cluster.Credentials = filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, Create(cluster))
	path, err := IssuePassword(cluster, "viewer", "ro")
	require.NoError(t, err)
	password, err := readPasswordFile(path)
	require.NoError(t, err)
	digests, err := os.ReadFile(getPath(cluster, PasswordDigestsFile))
	require.NoError(t, err)
	require.Regexp(t, `^([0-9a-f]{64}\n){2}$`, string(digests))
	require.NotContains(t, string(digests), fmt.Sprintf("%x", sha256.Sum256([]byte(password))))

	identity := Identity{Role: RoleClient, Name: "viewer", Limits: "ro"}
	require.NoError(t, Issue(cluster, time.Hour, identity))
	require.ErrorContains(t, Renew(cluster, time.Hour, Identity{Role: RoleClient, Name: "viewer"}), "read-only: true")
	require.NoError(t, AddAuthority(cluster))
	_, err = SwitchAuthority(cluster)
	require.NoError(t, err)
	leaf, err := readLeaf(GetFile(cluster, "viewer"))
	require.NoError(t, err)
	require.Equal(t, []string{"client:ro"}, leaf.Subject.OrganizationalUnit)
	require.Equal(t, identity, getIdentity(leaf))
}

func FuzzLimits(f *testing.F) {
	f.Add("b:", "d", "c:1", "rw.")
	f.Add("a", "ab", "aa", "rw")
	f.Fuzz(func(t *testing.T, first, second, key, text string) {
		if limits := DecodeLimits(text); text != "" {
			require.Error(t, limits.CheckAccess(nil, true), "%q permits a write of every key", text)
		}
		encoded, err := EncodeLimits([]string{first, second}, false)
		if err != nil {
			return
		}
		hasPrefix := func(key string) bool {
			return key[:min(len(key), len(first))] == first || key[:min(len(key), len(second))] == second
		}
		limits := DecodeLimits(encoded)
		require.Equal(t, hasPrefix(key), limits.CheckAccess([]byte(key), true) == nil)
		next, exists := limits.SeekKey([]byte(key))
		require.Equal(t, hasPrefix(key) || key < max(first, second), exists)
		for _, permitted := range []string{first, second} {
			require.False(t, key <= permitted && permitted < string(next), "SeekKey(%q) skips %q", key, permitted)
		}
		require.Equal(t, exists, hasPrefix(string(next)))
	})
}
