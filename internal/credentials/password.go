package credentials

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/config"
)

// createPassword needs no slow hash, because the password has 130 random bits.
func createPassword(directory string) error {
	password := rand.Text()
	return errors.Join(writeNewFile(filepath.Join(directory, PasswordFile), []byte(password+"\n"), 0o600),
		writeNewFile(filepath.Join(directory, PasswordDigestsFile), fmt.Appendf(nil, "%x\n", sha256.Sum256([]byte(password))), 0o644))
}

// ReadPassword returns the RESP password in the cluster's credentials directory.
func ReadPassword(cluster *config.Cluster) (string, error) {
	data, err := readSecret(filepath.Join(cluster.GetCredentialsDirectory(), PasswordFile))
	return strings.TrimSpace(string(data)), err
}

func readPasswordDigests(cluster *config.Cluster) (digests [][]byte, err error) {
	path := filepath.Join(cluster.GetCredentialsDirectory(), PasswordDigestsFile)
	data, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the RESP password digests: %w", err)
	}
	for index, text := range strings.Fields(string(data)) {
		digest, err := hex.DecodeString(text)
		if err != nil || len(digest) != sha256.Size {
			return nil, fmt.Errorf("%s: entry %d is not a hexadecimal SHA-256", path, index+1)
		}
		digests = append(digests, digest)
	}
	return digests, nil
}

// AcceptsPassword reports, in constant time, whether a node accepts password.
func (c *Credential) AcceptsPassword(password []byte) bool {
	actual, matchCount := sha256.Sum256(password), 0
	for _, expected := range c.passwordDigests {
		matchCount += subtle.ConstantTimeCompare(actual[:], expected)
	}
	return matchCount > 0
}
