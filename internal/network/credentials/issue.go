package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// DefaultValidity is the lifetime of the authority, and of a certificate unless Issue is given another.
const DefaultValidity = 10 * 365 * 24 * time.Hour

const maxConcurrentWrites = 128

// Create fills the cluster's credentials directory, which must not exist: the authority, the RESP password, a
// credential for each process, and one named after each of the roles client, reader and operator.
func Create(cluster *config.Cluster) error {
	directory := cluster.GetCredentialsDirectory()
	if err := os.Mkdir(directory, 0o700); err != nil {
		return fmt.Errorf("create the credentials directory: %w", err)
	}
	if err := createFiles(cluster); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

func createFiles(cluster *config.Cluster) error {
	certificate, key, err := newAuthority(cluster)
	if err != nil {
		return err
	}
	_, err = IssuePassword(cluster, string(RoleClient), "")
	if err := errors.Join(err, writeNewFile(getPath(cluster, AuthorityFile), certificate, 0o644),
		writeNewFile(getPath(cluster, authorityKeyFile), key, 0o600)); err != nil {
		return err
	}
	var identities []Identity
	for _, role := range []Role{RoleClient, RoleReader, RoleOperator} {
		identities = append(identities, Identity{Role: role, Name: string(role)})
	}
	for _, meta := range cluster.Metas {
		identities = append(identities, Identity{Role: RoleMeta, Name: meta.Name})
	}
	for _, node := range cluster.Nodes {
		identities = append(identities, Identity{Role: RoleNode, Name: node.Name})
	}
	return Issue(cluster, DefaultValidity, identities...)
}

// Issue writes a new credential for each identity to GetFile. A node or member must be in the cluster file.
// The credentials expire after validity, or with the authority if that is earlier.
func Issue(cluster *config.Cluster, validity time.Duration, identities ...Identity) error {
	return issueCredentials(cluster, validity, identities, writeNewFile)
}

// Renew is Issue that replaces existing files, unless they have another role or other limits.
func Renew(cluster *config.Cluster, validity time.Duration, identities ...Identity) error {
	for _, identity := range identities {
		if leaf, err := readLeaf(GetFile(cluster, identity.Name)); err == nil && getIdentity(leaf) != identity {
			return fmt.Errorf("%s identifies %s, expected %s", GetFile(cluster, identity.Name), getIdentity(leaf), identity)
		}
	}
	return issueCredentials(cluster, validity, identities, replaceFile)
}

// fileWriter is writeNewFile or replaceFile.
type fileWriter func(path string, data []byte, mode os.FileMode) error

func issueCredentials(cluster *config.Cluster, validity time.Duration, identities []Identity, write fileWriter) error {
	authority, err := loadSigner(cluster, authorityKeyFile)
	if err != nil {
		return err
	}
	if expiry := authority.Leaf.NotAfter; !time.Now().Before(expiry) {
		return fmt.Errorf("the certificate authority expired at %s: move %s away, and run 'salvor issue authority'",
			expiry.Format(time.RFC3339), cluster.GetCredentialsDirectory())
	}
	templates := make(map[string]*x509.Certificate)
	for _, identity := range identities {
		template, err := newLeafTemplate(cluster, identity, validity)
		if err != nil {
			return err
		}
		if template.NotAfter.After(authority.Leaf.NotAfter) {
			template.NotAfter = authority.Leaf.NotAfter
		}
		templates[GetFile(cluster, identity.Name)] = template
	}
	if err := logIssues(cluster, templates); err != nil {
		return err
	}
	return writeCredentials(templates, authority, write)
}

// writeCredentials signs each template, and writes it to the path that is its key.
func writeCredentials(templates map[string]*x509.Certificate, authority *tls.Certificate, write fileWriter) error {
	// A directory of hundreds of files would otherwise wait for as many syncs in turn.
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for path, template := range templates {
		writes.Go(func() error {
			certificate, key, err := signCertificate(template, authority)
			if err == nil {
				err = write(path, slices.Concat(certificate, encodeCertificates(authority.Certificate[1:]...), key), 0o600)
			}
			if err != nil {
				return fmt.Errorf("issue the credential of %s: %w", getIdentity(template), err)
			}
			return nil
		})
	}
	return writes.Wait()
}

// newTemplate is valid from 1970, because a machine may return from a power cut with a reset clock.
func newTemplate(cluster *config.Cluster, subject pkix.Name, validity time.Duration) *x509.Certificate {
	subject.Organization, subject.SerialNumber = []string{cluster.ID}, strconv.FormatInt(time.Now().UnixNano(), 10)
	return &x509.Certificate{Subject: subject, NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(validity), BasicConstraintsValid: true}
}

func newLeafTemplate(cluster *config.Cluster, identity Identity, validity time.Duration) (*x509.Certificate, error) {
	if err := config.ValidateName(identity.Name); err != nil {
		return nil, err
	}
	template := newTemplate(cluster, pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{identity.getUnit()}}, validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if !identity.Role.isProcess() {
		return template, nil
	}
	var addresses []string
	if id, found := cluster.FindNode(identity.Name); found && identity.Role == RoleNode {
		addresses = []string{cluster.Nodes[id].Address, cluster.Nodes[id].ClientAddress}
	} else if index, found := cluster.FindMeta(identity.Name); found && identity.Role == RoleMeta {
		addresses = []string{cluster.Metas[index].Address, cluster.Metas[index].AdminAddress}
	} else {
		return nil, fmt.Errorf("the cluster file has no %s; add it first", identity)
	}
	template.ExtKeyUsage, template.DNSNames = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth), []string{ServerName}
	previousHost := ""
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // The cluster is valid.
		switch ip := net.ParseIP(host); {
		case host == previousHost:
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
		previousHost = host
	}
	return template, nil
}

// signCertificate generates a key, and returns it and its certificate in PEM. A nil authority self-signs.
func signCertificate(template *x509.Certificate, authority *tls.Certificate) (certificate, key []byte, err error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, publicKey, authority.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificates(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}
