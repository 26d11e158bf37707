// Package credentials issues and loads the certificates and the RESP password of a cluster, and builds the
// TLS configurations that use them.
//
// A credentials directory holds:
//
//	ca.crt            the certificate of the cluster's authority (public)
//	passwords.sha256  the SHA-256 of each accepted RESP password, in hexadecimal, one on each line (public)
//	ca.key            the authority's key, which only Issue reads
//	NAME.pem          the certificate and key of one process, operator, reader or client
//	client.password   the RESP password
//
// A certificate's subject is its identity: O is the cluster ID, OU the role and CN the name.
package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/config"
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

// Files of a credentials directory.
const (
	AuthorityFile       = "ca.crt"
	PasswordDigestsFile = "passwords.sha256"
	PasswordFile        = "client.password"
	authorityKeyFile    = "ca.key"
)

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func getIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = Role(units[0])
	}
	return identity
}

// Credential is one certificate with its key, and the authority that it trusts.
type Credential struct {
	Identity
	certificate tls.Certificate
	authority   *x509.CertPool
	expiryTime  time.Time
	// passwordDigests is set for a node.
	passwordDigests [][]byte
}

// GetExpiryTime returns the end of the certificate's validity, or of its authority's if that is earlier.
func (c *Credential) GetExpiryTime() time.Time { return c.expiryTime }

// GetFile returns the path of the credential name in the cluster's credentials directory.
func GetFile(cluster *config.Cluster, name string) string {
	return filepath.Join(cluster.GetCredentialsDirectory(), name+".pem")
}

// LoadProcess loads the credential of a node or metadata member. It returns nil if the cluster has no credentials.
func LoadProcess(cluster *config.Cluster, name string, role Role) (*Credential, error) {
	credential, err := loadFile(cluster, GetFile(cluster, name))
	if credential == nil {
		return nil, err
	}
	if expected := (Identity{role, name}); credential.Identity != expected {
		return nil, fmt.Errorf("%s identifies %s, expected %s", GetFile(cluster, name), credential.Identity, expected)
	}
	if role == RoleNode {
		credential.passwordDigests, err = readPasswordDigests(cluster)
	}
	return credential, err
}

// Load loads the credential in path, which must have one of roles. An empty path selects the credential that
// Create named after the first role. Load returns nil if the cluster has no credentials.
func Load(cluster *config.Cluster, path string, roles ...Role) (*Credential, error) {
	if path == "" {
		path = GetFile(cluster, string(roles[0]))
	} else if cluster.Credentials == "" {
		return nil, fmt.Errorf("credential %s is given, but the cluster file has no credentials field", path)
	}
	credential, err := loadFile(cluster, path)
	if credential != nil && !slices.Contains(roles, credential.Role) {
		return nil, fmt.Errorf("%s identifies %s, expected a role in %s", path, credential.Identity, roles)
	}
	return credential, err
}

func loadFile(cluster *config.Cluster, path string) (*Credential, error) {
	if cluster.Credentials == "" {
		return nil, nil
	}
	authority, err := readAuthority(cluster)
	if err != nil {
		return nil, err
	}
	data, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", path, err)
	}
	leaf := certificate.Leaf
	if !slices.Equal(leaf.Subject.Organization, []string{cluster.ID}) {
		return nil, fmt.Errorf("credential %s belongs to cluster %s, expected %s", path, leaf.Subject.Organization, cluster.ID)
	}
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", path, err)
	}
	first := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &Credential{Identity: getIdentity(leaf), certificate: certificate, authority: authority, expiryTime: first.NotAfter}, nil
}

func readAuthority(cluster *config.Cluster) (*x509.CertPool, error) {
	path := filepath.Join(cluster.GetCredentialsDirectory(), AuthorityFile)
	data, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return authority, nil
}

// readSecret refuses a file that every user of the machine can access.
func readSecret(path string) ([]byte, error) {
	data, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read a credential: %w", err)
	}
	information, err := os.Stat(path)
	if err == nil && information.Mode()&0o007 != 0 {
		err = errors.New(path + " is accessible to all users; run chmod 600 on it")
	}
	return data, err
}

// readTextFile omits a byte order mark.
func readTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\ufeff")), err
}
