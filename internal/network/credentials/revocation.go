package credentials

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// passwordSubjectPrefix begins the wire.Revocation.Subject of a password. No name has a colon.
const passwordSubjectPrefix = "sha256:"

func (p *Policy) isRevoked(certificate *x509.Certificate) bool {
	return p.HasRevocation(wire.Revocation{Subject: certificate.Subject.CommonName, IssuedThrough: getIssueTime(certificate)})
}

// HasRevocation reports whether the Policy refuses everything that revocation does.
func (p *Policy) HasRevocation(revocation wire.Revocation) bool {
	issuedThrough, isListed := p.revocations[revocation.Subject]
	return isListed && revocation.IssuedThrough <= issuedThrough
}

// ListRevocations returns the revocations, sorted by subject.
func (p *Policy) ListRevocations() []wire.Revocation {
	return slices.SortedStableFunc(slices.Values(p.applied), func(a, b wire.Revocation) int { return strings.Compare(a.Subject, b.Subject) })
}

// AddRevocations applies revocations that come from a file. None is ever removed.
func (c *Credential) AddRevocations(revocations ...wire.Revocation) (hasChanged bool) {
	return c.updatePolicy(func(next *Policy) (hasChanged bool) {
		for _, revocation := range revocations {
			hasChanged = next.addRevocation(revocation) || hasChanged
		}
		return hasChanged
	})
}

// addRevocation edits a copy of a published Policy, and reports whether that refuses more.
func (p *Policy) addRevocation(revocation wire.Revocation) bool {
	if p.HasRevocation(revocation) {
		return false
	}
	p.revocations = maps.Clone(p.revocations)
	p.revocations[revocation.Subject] = revocation.IssuedThrough
	p.applied = append(slices.DeleteFunc(slices.Clone(p.applied), func(known wire.Revocation) bool {
		return known.Subject == revocation.Subject && known.Author == ""
	}), revocation)
	return true
}

// FollowRevocations calls send with all revocations: before it returns if there is any, and on another goroutine after each change.
// It does not while the process lacks its stored ones.
func (c *Credential) FollowRevocations(send func([]wire.Revocation)) (stop func()) {
	stop = c.addObserver(&policyObserver{notify: func(previous, current *Policy) {
		if previous != nil && !current.lacksRevocations && len(current.applied) > 0 &&
			(previous.lacksRevocations || !maps.Equal(previous.revocations, current.revocations)) {
			go send(current.ListRevocations())
		}
	}})
	if current := c.GetPolicy(); len(current.applied) > 0 && !current.lacksRevocations {
		send(current.ListRevocations())
	}
	return stop
}

// IsRefusedBy reports whether revocation covers the credential's own certificate.
func (c *Credential) IsRefusedBy(revocation wire.Revocation) bool {
	return revocation.Subject == c.Name && getIssueTime(c.policy.Load().certificate.Leaf) <= revocation.IssuedThrough
}

// CheckOwnCertificate returns an error if the presented certificate is revoked.
func (c *Credential) CheckOwnCertificate() error {
	if policy := c.GetPolicy(); policy.isRevoked(policy.certificate.Leaf) {
		return fmt.Errorf("its certificate is revoked: run 'salvor issue %s %s --replace', and copy the file to it", c.Role, c.Name)
	}
	return nil
}

// DescribeRevocation says what revocation refuses.
func DescribeRevocation(revocation wire.Revocation) string {
	if IsPasswordRevocation(revocation) {
		return "the password " + revocation.Subject
	}
	return fmt.Sprintf("the certificates of %q issued until %s", revocation.Subject, time.Unix(0, revocation.IssuedThrough).UTC().Format(time.RFC3339))
}

// NewRevocation resolves name in the cluster's credentials directory: NAME.password or sha256:DIGEST is a password, and
// NAME.pem is every certificate of NAME so far. A bare NAME is the latter, unless only a password has that name.
// keepsCurrent spares the certificate that NAME.pem holds now.
func NewRevocation(cluster *config.Cluster, name string, keepsCurrent bool) (wire.Revocation, error) {
	if strings.HasPrefix(name, passwordSubjectPrefix) || strings.HasSuffix(name, passwordSuffix) {
		return newPasswordRevocation(cluster, name, keepsCurrent)
	}
	subject := strings.TrimSuffix(name, credentialSuffix)
	if err := config.ValidateName(subject); err != nil {
		return wire.Revocation{}, err
	}
	current, err := readLeaf(GetFile(cluster, subject))
	if err != nil && (keepsCurrent || !errors.Is(err, fs.ErrNotExist)) {
		return wire.Revocation{}, err
	}
	issueTime, isLogged := findLoggedIssueTime(cluster, subject)
	_, isNode := cluster.FindNode(subject)
	_, isMember := cluster.FindMeta(subject)
	switch {
	case current != nil && current.Subject.CommonName != subject:
		return wire.Revocation{}, fmt.Errorf("%s identifies %s: revoke that name", GetFile(cluster, subject), getIdentity(current))
	case keepsCurrent && getIssueTime(current) == 0:
		return wire.Revocation{}, fmt.Errorf("%s has no issue time: run 'salvor issue --replace' first", GetFile(cluster, subject))
	case keepsCurrent && hasValidPredecessor(cluster, current):
		return wire.Revocation{}, fmt.Errorf("%s has the issue time of the certificate that 'authority switch' replaced: run 'salvor issue --replace' first",
			GetFile(cluster, subject))
	case keepsCurrent:
		return wire.Revocation{Subject: subject, IssuedThrough: getIssueTime(current) - 1}, nil
	case current != nil:
		issueTime = max(issueTime, getIssueTime(current))
	case !isLogged && !isNode && !isMember && subject == name:
		revocation, err := newPasswordRevocation(cluster, name+passwordSuffix, false)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%s knows no credential %q. If that name is right, revoke %s%s",
				cluster.GetCredentialsDirectory(), name, name, credentialSuffix)
		}
		return revocation, err
	}
	return wire.Revocation{Subject: subject, IssuedThrough: max(issueTime, time.Now().UnixNano())}, nil
}

func newPasswordRevocation(cluster *config.Cluster, name string, keepsCurrent bool) (wire.Revocation, error) {
	if keepsCurrent {
		return wire.Revocation{}, fmt.Errorf("%s is a password, which has no earlier versions to revoke", name)
	}
	if text, isDigest := strings.CutPrefix(name, passwordSubjectPrefix); isDigest {
		digests, _ := parsePasswordDigests(text)
		if len(digests) != 1 {
			return wire.Revocation{}, fmt.Errorf("%q is not a hexadecimal SHA-256", text)
		}
		// A mistaken digest would leave the password valid. An operator's directory may lack the list.
		path := getPath(cluster, PasswordDigestsFile)
		if listed, err := readTextFile(path); err == nil && !strings.Contains(strings.ToLower(string(listed)), strings.ToLower(strings.TrimSpace(text))) {
			return wire.Revocation{}, fmt.Errorf("%s does not list %s. Save the password as NAME%s beside it and revoke that, or copy the line from a node's list",
				path, text, passwordSuffix)
		}
		return digests[0].newRevocation(), nil
	}
	password, err := readPasswordFile(getPath(cluster, name))
	return HashPassword([]byte(password)).newRevocation(), err
}
