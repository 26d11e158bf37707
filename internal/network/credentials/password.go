package credentials

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A password with limits is limitedPasswordPrefix, the random text, a period and the result of EncodeLimits.
const limitedPasswordPrefix = "salvor-limited-"

// PasswordDigest is the digest of a RESP password. No slow hash is needed, because a password has 130 random bits.
type PasswordDigest [sha256.Size]byte

// HashPassword returns the SHA-256 of password or, if that has limits, its SHA-512/256. A node that could not enforce
// the limits computes only the former, and so refuses the password.
func HashPassword(password []byte) PasswordDigest {
	if bytes.HasPrefix(password, []byte(limitedPasswordPrefix)) {
		return sha512.Sum512_256(password)
	}
	return sha256.Sum256(password)
}

// GetPasswordLimits returns the limits of an accepted password, which its digest covers.
func GetPasswordLimits(password []byte) *Limits {
	rest, isLimited := strings.CutPrefix(string(password), limitedPasswordPrefix)
	if !isLimited {
		return nil
	}
	_, encoded, _ := strings.Cut(rest, ".")
	return DecodeLimits(encoded)
}

func (d PasswordDigest) newRevocation() wire.Revocation {
	return wire.Revocation{Subject: passwordSubjectPrefix + hex.EncodeToString(d[:])}
}

// IssuePassword writes a new RESP password to NAME.password, whose path it returns, and appends its digest to
// PasswordDigestsFile. limits is the result of EncodeLimits.
func IssuePassword(cluster *config.Cluster, name, limits string) (path string, err error) {
	if err := config.ValidateName(name); err != nil {
		return "", err
	}
	path, password := getPath(cluster, name+passwordSuffix), rand.Text()
	if limits != "" {
		password = limitedPasswordPrefix + password + "." + limits
	}
	if err := writeNewFile(path, []byte(password+"\n"), 0o600); err != nil {
		return "", err
	}
	return path, appendLines(getPath(cluster, PasswordDigestsFile), fmt.Appendf(nil, "%x\n", HashPassword([]byte(password))), 0o644)
}

// ReadPassword returns the default RESP password in the cluster's credentials directory.
func ReadPassword(cluster *config.Cluster) (string, error) {
	return readPasswordFile(getPath(cluster, PasswordFile))
}

func readPasswordFile(path string) (string, error) {
	data, err := readSecret(path)
	return strings.TrimSpace(string(data)), err
}

func parsePasswordDigests(text string) (digests []PasswordDigest, err error) {
	for index, field := range strings.Fields(text) {
		digest, err := hex.DecodeString(field)
		if err != nil || len(digest) != sha256.Size {
			return nil, fmt.Errorf("entry %d is not a hexadecimal SHA-256", index+1)
		}
		digests = append(digests, PasswordDigest(digest))
	}
	return digests, nil
}

// AcceptsPassword reports whether a node accepts password now.
func (c *Credential) AcceptsPassword(password []byte) bool {
	return c.GetPolicy().AcceptsDigest(HashPassword(password))
}

// AcceptsDigest reports whether a node accepts the password with digest. Its time reveals no accepted digest.
func (p *Policy) AcceptsDigest(digest PasswordDigest) bool {
	matchCount := 0
	for _, expected := range p.passwordDigests {
		matchCount += subtle.ConstantTimeCompare(digest[:], expected[:])
	}
	return matchCount > 0 && !p.HasRevocation(digest.newRevocation())
}
