package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

const (
	// ReloadInterval is how often a credential's files are read again.
	ReloadInterval = time.Second
	// settleDelay is how long changed files must stay the same before they apply. A copy may still be in progress.
	settleDelay = 100 * time.Millisecond
)

// fileContents is the text of the files of one Credential. Only a node has passwordDigests.
type fileContents struct{ authorities, credential, passwordDigests string }

// files is the parsed fileContents. It is immutable.
type files struct {
	contents        fileContents
	certificate     tls.Certificate
	authorities     []*x509.Certificate
	authorityPool   *x509.CertPool
	passwordDigests []PasswordDigest
	expiryTime      time.Time
}

// fileSource locates the files of one Credential.
type fileSource struct {
	cluster      *config.Cluster
	path         string
	hasPasswords bool
}

func (s fileSource) readContents() (fileContents, error) {
	authorities, err := readAuthorityFile(s.cluster)
	if err != nil {
		return fileContents{}, err
	}
	credential, err := readSecret(s.path)
	var digests []byte
	if err == nil && s.hasPasswords {
		if digests, err = readTextFile(getPath(s.cluster, PasswordDigestsFile)); err != nil {
			err = fmt.Errorf("read the RESP password digests: %w", err)
		}
	}
	return fileContents{string(authorities), string(credential), string(digests)}, err
}

func (s fileSource) parseContents(contents fileContents) (result *files, err error) {
	result = &files{contents: contents}
	if result.authorities, err = parseAuthorities(s.cluster, []byte(contents.authorities)); err != nil {
		return nil, err
	}
	result.authorityPool = newPool(result.authorities)
	if result.passwordDigests, err = parsePasswordDigests(contents.passwordDigests); err != nil {
		return nil, fmt.Errorf("%s: %w", getPath(s.cluster, PasswordDigestsFile), err)
	}
	if result.certificate, err = tls.X509KeyPair([]byte(contents.credential), []byte(contents.credential)); err != nil {
		return nil, fmt.Errorf("credential %s: %w", s.path, err)
	}
	leaf := result.certificate.Leaf
	if !slices.Equal(leaf.Subject.Organization, []string{s.cluster.ID}) {
		return nil, fmt.Errorf("credential %s belongs to cluster %s, expected %s", s.path, leaf.Subject.Organization, s.cluster.ID)
	}
	chains, err := leaf.Verify(x509.VerifyOptions{
		Roots: result.authorityPool, Intermediates: newPool(parseCertificates([]byte(contents.credential))[1:]),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", s.path, err)
	}
	result.expiryTime = computeExpiryTime(chains)
	return result, nil
}

// computeExpiryTime returns when the last of chains has an expired certificate.
func computeExpiryTime(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// Reload applies the credential's files if they have changed. With an error, the earlier ones stay in use.
// One goroutine at a time may call it.
func (c *Credential) Reload() (hasChanged bool, err error) {
	contents, err := c.source.readContents()
	if err != nil || contents == c.policy.Load().contents {
		return false, err
	}
	time.Sleep(settleDelay)
	if settled, err := c.source.readContents(); err != nil || settled != contents {
		return false, err
	}
	loaded, err := c.source.parseContents(contents)
	if err != nil {
		return false, err
	}
	if identity := getIdentity(loaded.certificate.Leaf); identity != c.Identity {
		return false, fmt.Errorf("%s identifies %s, expected %s", c.source.path, identity, c.Identity)
	}
	if err := c.source.checkTruncation(c.policy.Load().files, loaded); err != nil {
		return false, err
	}
	return c.updatePolicy(func(next *Policy) bool {
		next.files = loaded
		return true
	}), nil
}

// checkTruncation refuses the files that a stalled or failed copy leaves, and that still parse.
func (s fileSource) checkTruncation(current, next *files) error {
	if len(next.passwordDigests) == 0 && len(current.passwordDigests) > 0 {
		return fmt.Errorf("%s is empty: copy it again, or run 'salvor revoke' to refuse the last password", getPath(s.cluster, PasswordDigestsFile))
	}
	if count := strings.Count(next.contents.authorities, "-----BEGIN CERTIFICATE-----"); count > len(next.authorities) {
		return fmt.Errorf("%s has %d certificates, of which %d are valid: copy it again", getPath(s.cluster, AuthorityFile), count, len(next.authorities))
	}
	return nil
}

// ReloadIfDue keeps the credential of a client or a tool current. A server calls Reload itself, off its dials.
func (c *Credential) ReloadIfDue() {
	if !c.Role.isProcess() {
		c.reloads.Do(func() { // After an error, the earlier files may still be accepted.
			_ = c.applyRevocationLog()
			_, _ = c.Reload()
		})
	}
}
