// Package credentials issues, loads and revokes the certificates and the RESP passwords of a cluster, and builds the
// TLS configurations that use them.
//
// A credentials directory holds:
//
//	ca.crt            the certificate of the cluster's authority, or two during a rotation (public)
//	passwords.sha256  the digest of each accepted RESP password, in hexadecimal, one on each line (public)
//	ca.key            the authority's key and cross-certificate, which no server reads
//	ca.next.key       the same of an added authority, until it signs
//	issued.log        the name and issue time of each certificate
//	revoked.log       the name and latest refused issue time of each revocation, for clients and commands (public)
//	NAME.pem          the certificate and key of one process, operator, reader or client
//	NAME.password     a RESP password
//
// A certificate's subject is its identity: O is the cluster ID, OU the role with any Limits, and CN the name. Its serial number
// is the issue time.
package credentials

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Role is what a certificate permits.
type Role string

// Roles.
const (
	RoleNode Role = "node"
	RoleMeta Role = "meta"
	// RoleClient reads and writes keys.
	RoleClient Role = "client"
	// RoleReader runs the operator commands that change nothing and reveal no value, and reads metrics.
	RoleReader Role = "reader"
	// RoleOperator runs every operator command, and reads metrics.
	RoleOperator Role = "operator"
)

func (r Role) isProcess() bool { return r == RoleNode || r == RoleMeta }

// Files of a credentials directory.
const (
	AuthorityFile        = "ca.crt"
	PasswordDigestsFile  = "passwords.sha256"
	PasswordFile         = "client.password"
	RevocationLogFile    = "revoked.log"
	authorityKeyFile     = "ca.key"
	nextAuthorityKeyFile = "ca.next.key"
	issueLogFile         = "issued.log"
	credentialSuffix     = ".pem"
	passwordSuffix       = ".password"
)

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
	// Limits is the result of EncodeLimits.
	Limits string
}

func (i Identity) String() string {
	if i.Limits != "" {
		return fmt.Sprintf("%s %q (%s)", i.Role, i.Name, DecodeLimits(i.Limits))
	}
	return fmt.Sprintf("%s %q", i.Role, i.Name)
}

// getUnit returns the OU of the certificate. With limits, it is no role to a program that could not enforce them.
func (i Identity) getUnit() string { return strings.TrimSuffix(string(i.Role)+":"+i.Limits, ":") }

func getIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		role, limits, _ := strings.Cut(units[0], ":")
		identity.Role, identity.Limits = Role(role), limits
	}
	return identity
}

// Credential is one certificate with its key, and whom it trusts. It is safe for concurrent use.
type Credential struct {
	Identity
	source     fileSource
	reloads    rate.Sometimes
	policy     atomic.Pointer[Policy]
	failure    atomic.Pointer[string]
	hasMetPeer atomic.Bool

	// mutex guards observers and unproven, and orders the changes of policy.
	mutex     sync.Mutex
	observers map[*policyObserver]struct{}
	// unproven holds, by the name of their sender, the relayed revocations that await a second one.
	unproven map[string][]wire.Revocation
}

// GetExpiryTime returns the end of the certificate's validity, or of its authority's if that is earlier.
func (c *Credential) GetExpiryTime() time.Time { return c.policy.Load().expiryTime }

// GetFailure returns why the credential's files are unusable, or "".
func (c *Credential) GetFailure() string { return *c.failure.Load() }

// SetFailure sets the result of GetFailure, and reports whether that has changed.
func (c *Credential) SetFailure(failure string) (hasChanged bool) {
	return *c.failure.Swap(&failure) != failure
}

// GetFile returns the path of the credential name in the cluster's credentials directory.
func GetFile(cluster *config.Cluster, name string) string {
	return getPath(cluster, name+credentialSuffix)
}

// LoadProcess loads the credential of a node or metadata member. It returns nil if the cluster has no credentials.
func LoadProcess(cluster *config.Cluster, name string, role Role) (*Credential, error) {
	credential, err := loadCredential(fileSource{cluster, GetFile(cluster, name), role == RoleNode})
	if credential == nil {
		return nil, err
	}
	if expected := (Identity{Role: role, Name: name}); credential.Identity != expected {
		return nil, fmt.Errorf("%s identifies %s, expected %s", GetFile(cluster, name), credential.Identity, expected)
	}
	return credential, nil
}

// Load loads the credential in path, which must have one of roles. An empty path selects the credential that
// Create named after the first role. Load returns nil if the cluster has no credentials.
func Load(cluster *config.Cluster, path string, roles ...Role) (*Credential, error) {
	if path == "" {
		path = GetFile(cluster, string(roles[0]))
	} else if cluster.Credentials == "" {
		return nil, fmt.Errorf("credential %s is given, but the cluster file has no credentials field", path)
	}
	credential, err := loadCredential(fileSource{cluster: cluster, path: path})
	if credential != nil && !slices.Contains(roles, credential.Role) {
		return nil, fmt.Errorf("%s identifies %s, expected a role in %s", path, credential.Identity, roles)
	}
	return credential, err
}

func loadCredential(source fileSource) (*Credential, error) {
	if source.cluster.Credentials == "" {
		return nil, nil
	}
	contents, err := source.readContents()
	if err != nil {
		return nil, err
	}
	loaded, err := source.parseContents(contents)
	if err != nil {
		return nil, err
	}
	credential := &Credential{Identity: getIdentity(loaded.certificate.Leaf), source: source, observers: make(map[*policyObserver]struct{})}
	credential.failure.Store(new(""))
	credential.reloads.Interval = ReloadInterval
	credential.unproven = make(map[string][]wire.Revocation)
	credential.policy.Store(&Policy{files: loaded, revocations: make(map[string]int64)})
	if err := credential.applyRevocationLog(); err != nil {
		return nil, err
	}
	return credential, nil
}
