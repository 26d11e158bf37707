package credentials

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// AuthorityID is the start of the identifier of an authority's key, in hexadecimal.
type AuthorityID string

func formatAuthorityID(keyID []byte) AuthorityID { return AuthorityID(fmt.Sprintf("%.6x", keyID)) }

func listAuthorityIDs(authorities []*x509.Certificate) (ids []AuthorityID) {
	for _, authority := range authorities {
		ids = append(ids, formatAuthorityID(authority.SubjectKeyId))
	}
	return ids
}

// ListAuthorities returns the trusted authorities, the oldest first.
func (p *Policy) ListAuthorities() []AuthorityID { return listAuthorityIDs(p.authorities) }

// GetIssuer returns the authority of the presented certificate.
func (p *Policy) GetIssuer() AuthorityID { return formatAuthorityID(p.certificate.Leaf.AuthorityKeyId) }

// ReadAuthorityIDs returns the authorities in AuthorityFile, the oldest first.
func ReadAuthorityIDs(cluster *config.Cluster) ([]AuthorityID, error) {
	authorities, err := readAuthorities(cluster)
	return listAuthorityIDs(authorities), err
}

func readAuthorityFile(cluster *config.Cluster) ([]byte, error) {
	data, err := readTextFile(getPath(cluster, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	return data, nil
}

func parseAuthorities(cluster *config.Cluster, data []byte) ([]*x509.Certificate, error) {
	authorities := parseCertificates(data)
	if len(authorities) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", getPath(cluster, AuthorityFile))
	}
	return authorities, nil
}

func readAuthorities(cluster *config.Cluster) ([]*x509.Certificate, error) {
	data, err := readAuthorityFile(cluster)
	if err != nil {
		return nil, err
	}
	return parseAuthorities(cluster, data)
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// loadSigner returns the authority whose key is in keyFile. Its Certificate ends with its cross-certificate, if it has one.
func loadSigner(cluster *config.Cluster, keyFile string) (*tls.Certificate, error) {
	authorities, authoritiesErr := readAuthorities(cluster)
	key, keyErr := readTextFile(getPath(cluster, keyFile))
	for _, authority := range authorities {
		if signer, err := tls.X509KeyPair(append(encodeCertificates(authority.Raw), key...), key); err == nil {
			return &signer, nil
		}
	}
	return nil, fmt.Errorf("load the certificate authority: %w",
		cmp.Or(authoritiesErr, keyErr, fmt.Errorf("%s is the key of no certificate in %s", keyFile, AuthorityFile)))
}

// newAuthority returns a self-signed certificate and its key. Its path length leaves room for one cross-certificate.
func newAuthority(cluster *config.Cluster) (certificate, key []byte, err error) {
	template := newTemplate(cluster, pkix.Name{CommonName: "Salvor certificate authority"}, DefaultValidity)
	template.IsCA, template.MaxPathLen, template.KeyUsage = true, 1, x509.KeyUsageCertSign
	return signCertificate(template, nil)
}

// AddAuthority is the first step of a rotation: it appends a new authority to AuthorityFile. The current one
// cross-signs it, so that a client which has only the current one will accept the new certificates.
func AddAuthority(cluster *config.Cluster) error {
	current, err := loadSigner(cluster, authorityKeyFile)
	if err != nil {
		return err
	}
	if authorities, _ := readAuthorities(cluster); len(authorities) > 1 {
		return fmt.Errorf("%s has %d authorities already: finish that rotation first", AuthorityFile, len(authorities))
	}
	certificate, key, err := newAuthority(cluster)
	if err != nil {
		return err
	}
	if added := parseCertificates(certificate)[0]; !current.Leaf.MaxPathLenZero {
		cross, err := x509.CreateCertificate(rand.Reader, added, current.Leaf, added.PublicKey, current.PrivateKey)
		if err != nil {
			return err
		}
		key = append(key, encodeCertificates(cross)...)
	}
	if err := replaceFile(getPath(cluster, nextAuthorityKeyFile), key, 0o600); err != nil {
		return err
	}
	return replaceFile(getPath(cluster, AuthorityFile), append(encodeCertificates(current.Leaf.Raw), certificate...), 0o644)
}

// SwitchAuthority is the second step: the added authority becomes the one that signs, and replaces every credential in
// the directory that another has signed. A rerun completes an interrupted call. It returns the replaced files.
func SwitchAuthority(cluster *config.Cluster) (paths []string, err error) {
	if _, err = loadSigner(cluster, nextAuthorityKeyFile); err == nil {
		err = renameDurably(getPath(cluster, nextAuthorityKeyFile), getPath(cluster, authorityKeyFile))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	authorities, signer, err := loadRotation(cluster)
	entries, listErr := os.ReadDir(cluster.GetCredentialsDirectory())
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	templates := make(map[string]*x509.Certificate)
	for _, entry := range entries {
		path := getPath(cluster, entry.Name())
		if !strings.HasSuffix(path, credentialSuffix) {
			continue
		}
		leaf, err := readLeaf(path)
		if err != nil {
			return nil, err
		}
		if template := newSuccessorTemplate(leaf, authorities[:len(authorities)-1], signer.Leaf); template != nil {
			templates[path], paths = template, append(paths, path)
		}
	}
	return paths, writeCredentials(templates, signer, replaceFile)
}

// newSuccessorTemplate returns nil unless one of former has signed leaf. The successor keeps the issue time, so that
// it is revoked if leaf is, and keeps an expiry that was chosen.
func newSuccessorTemplate(leaf *x509.Certificate, former []*x509.Certificate, next *x509.Certificate) *x509.Certificate {
	index := slices.IndexFunc(former, func(authority *x509.Certificate) bool { return leaf.CheckSignatureFrom(authority) == nil })
	if index < 0 || leaf.IsCA {
		return nil
	}
	template := *leaf
	template.SerialNumber, template.PublicKey = nil, nil
	template.NotBefore = time.Unix(1, 0) // Any other certificate has 0, so this marks a successor.
	if !leaf.NotAfter.Before(former[index].NotAfter) {
		template.NotAfter = next.NotAfter
	}
	return &template
}

// hasValidPredecessor reports whether leaf is the successor of a certificate whose authority is not yet retired.
func hasValidPredecessor(cluster *config.Cluster, leaf *x509.Certificate) bool {
	authorities, _ := readAuthorities(cluster) // Without that file, no command reaches the cluster.
	if len(authorities) < 2 {
		return false
	}
	newest := authorities[len(authorities)-1]
	return leaf.CheckSignatureFrom(newest) == nil && leaf.NotBefore.Unix() > 0
}

// RetireAuthority is the last step: it removes every authority but the one that signs from AuthorityFile.
func RetireAuthority(cluster *config.Cluster) error {
	_, signer, err := loadRotation(cluster)
	if err != nil {
		return err
	}
	return replaceFile(getPath(cluster, AuthorityFile), encodeCertificates(signer.Leaf.Raw), 0o644)
}

// loadRotation fails unless there are several authorities, of which the last signs.
func loadRotation(cluster *config.Cluster) ([]*x509.Certificate, *tls.Certificate, error) {
	authorities, authoritiesErr := readAuthorities(cluster)
	signer, err := loadSigner(cluster, authorityKeyFile)
	switch err = cmp.Or(authoritiesErr, err); {
	case err != nil:
	case len(authorities) == 1:
		err = fmt.Errorf("%s has one authority: run 'salvor authority add' first", AuthorityFile)
	case !bytes.Equal(signer.Leaf.Raw, authorities[len(authorities)-1].Raw):
		err = fmt.Errorf("%s is still the key of the old authority: run 'salvor authority switch' where %s is", authorityKeyFile, nextAuthorityKeyFile)
	}
	return authorities, signer, err
}
