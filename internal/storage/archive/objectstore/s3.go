package objectstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// A request may take requestTimeout, and one second more for each minTransferRate bytes.
	requestTimeout  = 10 * time.Second
	minTransferRate = 256 << 10
	// listingTimeout covers all pages of a listing, or of a deletion.
	listingTimeout = time.Minute
)

// s3Store keeps the objects below a prefix of a bucket.
type s3Store struct {
	ctx         context.Context
	location    model.ArchiveLocation
	credentials *credentialCache
	getClient   func() (*minio.Core, error)
}

// newS3Store returns a store that sends a request up to attemptCount times, with exponential backoff and jitter.
func newS3Store(ctx context.Context, location model.ArchiveLocation, connectionCount, attemptCount int, urlErr error) *s3Store {
	s := &s3Store{ctx: ctx, location: location, credentials: &credentialCache{lookUp: lookUpCredentials}}
	s.getClient = sync.OnceValues(func() (*minio.Core, error) {
		endpoint, err := model.ParseEndpoint(cmp.Or(location.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
		if err = cmp.Or(urlErr, err); err != nil {
			return nil, err
		}
		transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
		if err != nil {
			return nil, err
		}
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = connectionCount, connectionCount
		return minio.NewCore(endpoint.Host, &minio.Options{
			Creds: credentials.New(s.credentials), Secure: endpoint.Scheme == "https", MaxRetries: attemptCount, Transport: checkedTransport{transport},
			Region: cmp.Or(location.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		})
	})
	return s
}

func (s *s3Store) getKey(name string) string { return path.Join(s.location.Path, name) }

func getTransferTimeout(size int64) time.Duration {
	return requestTimeout + time.Duration(size/minTransferRate)*time.Second
}

// runRequest removes the credentials that a server may have quoted from the error of request.
func (s *s3Store) runRequest(timeout time.Duration, request func(context.Context, *minio.Core) error) error {
	client, err := s.getClient()
	if err != nil {
		return err
	}
	secrets, err := s.credentials.waitForCredentials(s.ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	if err = request(ctx, client); err == nil {
		return nil
	}
	s.credentials.invalidateValue() // The file may have new ones.
	text, newest := err.Error(), s.credentials.getValue()
	for _, secret := range []string{
		secrets.SessionToken, secrets.SecretAccessKey, secrets.AccessKeyID, newest.SessionToken, newest.SecretAccessKey, newest.AccessKeyID,
	} {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "[redacted]")
		}
	}
	return fmt.Errorf("bucket %s: %s", s.location.Bucket, text)
}

func (s *s3Store) Put(name string, content *io.SectionReader) error {
	// The server refuses content that does not match this checksum, which is cheaper than a signature of the content.
	checksum := md5.New()
	if _, err := io.Copy(checksum, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	return s.runRequest(getTransferTimeout(content.Size()), func(ctx context.Context, client *minio.Core) error {
		_, err := client.PutObject(ctx, s.location.Bucket, s.getKey(name), content, content.Size(),
			base64.StdEncoding.EncodeToString(checksum.Sum(nil)), "", minio.PutObjectOptions{DisableContentSha256: true})
		return err
	})
}

// ReadAt takes an object for absent or truncated only if a listing agrees, since a proxy can answer with any status.
func (s *s3Store) ReadAt(name string, buffer []byte, offset int64) error {
	refusal, err := s.readRange(name, buffer, offset)
	if err != nil || refusal == "" {
		return err
	}
	listed, err := s.listPrefix(path.Dir(name), s.getKey(name))
	switch index := slices.IndexFunc(listed, func(object archive.Object) bool { return object.Name == name }); {
	case err != nil:
		return err
	case index < 0:
		return archive.ErrNotFound
	case listed[index].Size < offset+int64(len(buffer)):
		return archive.ErrCorrupt
	default:
		return fmt.Errorf("bucket %s lists the object, but answers a read of %d bytes with %s", s.location.Bucket, len(buffer), refusal)
	}
}

// readRange describes, in refusal, a reply by which the range does not exist.
func (s *s3Store) readRange(name string, buffer []byte, offset int64) (refusal string, err error) {
	size := int64(len(buffer))
	err = s.runRequest(getTransferTimeout(size), func(ctx context.Context, client *minio.Core) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+size-1); err != nil {
			return err
		}
		body, info, _, err := client.GetObject(ctx, s.location.Bucket, s.getKey(name), options)
		if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey || response.Code == minio.InvalidRange {
			refusal = fmt.Sprintf("status %d", response.StatusCode)
			return nil
		} else if err != nil {
			return err
		}
		defer body.Close()
		if info.Size >= 0 && info.Size < size {
			refusal = fmt.Sprintf("%d bytes", info.Size)
			return nil
		}
		_, err = io.ReadFull(body, buffer)
		return err
	})
	return refusal, err
}

func (s *s3Store) List(directory string) ([]archive.Object, error) {
	return s.listPrefix(directory, s.getKey(directory)+"/")
}

// listPrefix returns the objects of directory whose keys start with prefix.
func (s *s3Store) listPrefix(directory, prefix string) (objects []archive.Object, err error) {
	err = s.runRequest(listingTimeout, func(ctx context.Context, client *minio.Core) error {
		for info := range client.ListObjectsIter(ctx, s.location.Bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			if info.Err != nil {
				return info.Err
			}
			if !strings.HasSuffix(info.Key, "/") {
				objects = append(objects, archive.Object{Name: directory + "/" + path.Base(info.Key), Size: info.Size, StoredAt: info.LastModified.UnixNano()})
			}
		}
		return ctx.Err() // The iterator ends silently at a timeout, and a partial listing would mislead garbage collection.
	})
	return objects, err
}

func (s *s3Store) Delete(names []string) error {
	return s.runRequest(listingTimeout, func(ctx context.Context, client *minio.Core) (err error) {
		objects := make(chan minio.ObjectInfo, len(names))
		for _, name := range names {
			objects <- minio.ObjectInfo{Key: s.getKey(name)}
		}
		close(objects)
		for failure := range client.RemoveObjects(ctx, s.location.Bucket, objects, minio.RemoveObjectsOptions{}) {
			err = cmp.Or(err, failure.Err)
		}
		return cmp.Or(err, ctx.Err())
	})
}
