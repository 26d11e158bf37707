package objectstore

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestCredentialProcessRunsWithAnyArguments(t *testing.T) {
	directory := t.TempDir()
	script := []byte("#!/bin/sh\nprintf '{\"Version\": 1, \"AccessKeyId\": \"key%s\", \"SecretAccessKey\": \"secret\"}' \"$1\"\n")
	for _, name := range []string{"helper", "my helper"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), script, 0o700))
	}
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(variable, "")
	}
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(directory, "absent"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(directory, "credentials"))
	for command, expectedKey := range map[string]string{
		directory + "/helper":             "key",
		directory + "/helper 1":           "key1",
		directory + `/helper "1 2" 3`:     "key1 2",
		`"` + directory + `/my helper"`:   "key",
		`"` + directory + `/my helper" 1`: "key1",
		directory + `/helper "unmatched`:  "",
		directory + "/absent":             "",
		directory + "/helper\naws_access_key_id = static\naws_secret_access_key = secret": "static",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "credentials"), []byte("[default]\ncredential_process = "+command+"\n"), 0o600))
		require.Equal(t, expectedKey, lookUpCredentials().AccessKeyID, command)
	}
}

func TestHungLookupLeavesValidCredentialsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasAnswered atomic.Bool
		cache := &credentialCache{lookUp: func() credentials.Value {
			if hasAnswered.Swap(true) {
				<-t.Context().Done()
			}
			return credentials.Value{AccessKeyID: "key", SignerType: credentials.SignatureV4, Expiration: time.Now().Add(time.Hour)}
		}}
		startedAt := time.Now()
		for range 5 {
			value, err := cache.waitForCredentials(t.Context())
			require.NoError(t, err)
			require.Equal(t, "key", value.AccessKeyID)
			cache.invalidateValue()
		}
		require.Equal(t, credentialTimeout, time.Since(startedAt))
		time.Sleep(time.Hour)
		_, err := cache.waitForCredentials(t.Context())
		require.ErrorContains(t, err, "credential_process")
	})
}
