package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// credentialTimeout bounds the wait of one request. The lookup continues, and a later request uses its result.
	credentialTimeout = 30 * time.Second
	// lookupInterval is the age of a lookup, finished or hung, at which a request starts the next.
	lookupInterval = 5 * time.Minute
)

var errNoCredentials = errors.New("no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE; " +
	"if the profile has a credential_process, that has failed")

// lookUpCredentials reads the environment or the shared file, and never an instance metadata service. It cannot be canceled, and
// lasts as long as the profile's credential_process.
func lookUpCredentials() credentials.Value {
	var profile credentials.Provider = &credentials.FileAWSCredentials{}
	if command := findCredentialProcess(); command != "" {
		profile = credentialProcess(command)
	}
	chain := credentials.Chain{Providers: []credentials.Provider{&credentials.EnvAWS{}, profile}}
	value, _ := credentials.New(&chain).GetWithContext(nil) // A chain reports a failure as anonymous credentials.
	return value
}

// credentialCache runs lookups in the background. As the S3 client's credentials.Provider, it never blocks.
type credentialCache struct {
	lookUp func() credentials.Value

	mutex sync.Mutex
	value credentials.Value
	// isUsable is cleared by a failed request, and set by a successful lookup.
	isUsable bool
	// lookupDone is nil unless the last lookup, which started at lookupTime, is running.
	lookupDone chan struct{}
	lookupTime time.Time
}

// waitForCredentials returns at once if the cached credentials are usable.
func (c *credentialCache) waitForCredentials(ctx context.Context) (credentials.Value, error) {
	if lookupDone := c.maybeStartLookup(); lookupDone != nil {
		ctx, cancel := context.WithTimeout(ctx, c.getLookupTimeout())
		defer cancel()
		select {
		case <-lookupDone:
		case <-ctx.Done():
			if value := c.getValue(); isUnexpired(value) {
				return value, nil
			}
			return credentials.Value{}, fmt.Errorf("wait up to %v for the S3 credentials of the AWS profile or its credential_process: %w", credentialTimeout, ctx.Err())
		}
	}
	value := c.getValue()
	if value.SignerType.IsAnonymous() {
		return value, errNoCredentials
	}
	return value, nil
}

func isUnexpired(value credentials.Value) bool {
	return value.AccessKeyID != "" && (value.Expiration.IsZero() || time.Until(value.Expiration) > 0)
}

// getLookupTimeout lets a hung lookup delay the requests only once, while the last credentials can serve them.
func (c *credentialCache) getLookupTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isUnexpired(c.value) {
		return credentialTimeout - time.Since(c.lookupTime)
	}
	return credentialTimeout
}

// maybeStartLookup returns nil unless the caller must wait for the running lookup.
func (c *credentialCache) maybeStartLookup() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	mustWait := !c.isUsable || !c.value.Expiration.IsZero() && time.Until(c.value.Expiration) < requestTimeout
	if mustWait && c.lookupDone == nil || time.Since(c.lookupTime) > lookupInterval {
		c.lookupDone, c.lookupTime = make(chan struct{}), time.Now()
		go c.runLookup(c.lookupDone)
	}
	if !mustWait {
		return nil
	}
	return c.lookupDone
}

func (c *credentialCache) runLookup(done chan struct{}) {
	defer close(done)
	value := c.lookUp()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value.SignerType.IsAnonymous() && time.Until(c.value.Expiration) > 0 {
		value = c.value // The credential_process has failed, and its last result is still valid.
	}
	if c.value, c.isUsable = value, !value.SignerType.IsAnonymous(); c.lookupDone == done {
		c.lookupDone = nil
	}
}

func (c *credentialCache) invalidateValue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUsable = false
}

func (c *credentialCache) getValue() credentials.Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.value
}

func (c *credentialCache) Retrieve() (credentials.Value, error) { return c.getValue(), nil }

func (c *credentialCache) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return c.getValue(), nil
}

func (c *credentialCache) IsExpired() bool { return true }
