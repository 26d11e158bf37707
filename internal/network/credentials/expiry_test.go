package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func TestNoCertificateOutlivesItsAuthority(t *testing.T) {
	cluster := config.NewCluster(1)
	cluster.Credentials = t.TempDir()
	replaceAuthority := func(validity time.Duration) time.Time {
		template := newTemplate(cluster, pkix.Name{CommonName: "authority"}, validity)
		template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
		certificate, key, err := signCertificate(template, nil)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(cluster.Credentials, AuthorityFile), certificate, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(cluster.Credentials, authorityKeyFile), key, 0o600))
		return template.NotAfter.Truncate(time.Second)
	}
	issueOperator := func(name string, validity time.Duration) time.Time {
		require.NoError(t, Issue(cluster, validity, Identity{Role: RoleOperator, Name: name}))
		credential, err := Load(cluster, GetFile(cluster, name), RoleOperator)
		require.NoError(t, err)
		require.Equal(t, credential.GetPolicy().certificate.Leaf.NotAfter, credential.GetExpiryTime())
		return credential.GetExpiryTime()
	}
	authorityExpiry := replaceAuthority(24 * time.Hour)
	require.WithinDuration(t, authorityExpiry, issueOperator("long", DefaultValidity), 0)
	require.True(t, issueOperator("short", time.Hour).Before(authorityExpiry))

	replaceAuthority(-time.Hour)
	require.ErrorContains(t, Issue(cluster, time.Hour, Identity{Role: RoleOperator, Name: "late"}), "the certificate authority expired")
	require.NoFileExists(t, GetFile(cluster, "late"))
}
