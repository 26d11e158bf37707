package objectstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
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

var errNoCredentials = errors.New("no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")

// s3Store keeps the objects below a prefix of a bucket.
type s3Store struct {
	ctx         context.Context
	location    model.ArchiveLocation
	credentials *credentials.Credentials
	getClient   func() (*minio.Core, error)
}

// newS3Store takes credentials from the environment or the shared file. It never asks an instance metadata service.
func newS3Store(ctx context.Context, location model.ArchiveLocation, connectionCount int, urlErr error) *s3Store {
	s := &s3Store{ctx: ctx, location: location}
	s.credentials = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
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
			Creds: s.credentials, Secure: endpoint.Scheme == "https", MaxRetries: 2, Transport: transport,
			Region: cmp.Or(location.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		})
	})
	return s
}

func (s *s3Store) getKey(name string) string { return path.Join(s.location.Path, name) }

func getTransferTimeout(size int64) time.Duration {
	return requestTimeout + time.Duration(size/minTransferRate)*time.Second
}

// runRequest translates the error of request, and removes the credentials that a server may have quoted in it.
func (s *s3Store) runRequest(timeout time.Duration, request func(context.Context, *minio.Core) error) error {
	client, err := s.getClient()
	if err != nil {
		return err
	}
	secrets, err := s.credentials.GetWithContext(client.CredContext())
	if err != nil || secrets.SignerType.IsAnonymous() {
		return errNoCredentials
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	err = request(ctx, client)
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil || archive.IsDamage(err):
		return err
	case code == minio.NoSuchKey:
		return archive.ErrNotFound
	case code == minio.InvalidRange:
		return archive.ErrCorrupt
	}
	s.credentials.Expire() // The file may have new ones.
	text := err.Error()
	for _, secret := range []string{secrets.SessionToken, secrets.SecretAccessKey, secrets.AccessKeyID} {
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

func (s *s3Store) ReadAt(name string, buffer []byte, offset int64) error {
	size := int64(len(buffer))
	return s.runRequest(getTransferTimeout(size), func(ctx context.Context, client *minio.Core) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+size-1); err != nil {
			return err
		}
		body, info, _, err := client.GetObject(ctx, s.location.Bucket, s.getKey(name), options)
		if err != nil {
			return err
		}
		defer body.Close()
		if info.Size >= 0 && info.Size < size {
			return archive.ErrCorrupt
		}
		_, err = io.ReadFull(body, buffer)
		return err
	})
}

func (s *s3Store) List(directory string) (objects []archive.Object, err error) {
	err = s.runRequest(listingTimeout, func(ctx context.Context, client *minio.Core) error {
		for info := range client.ListObjectsIter(ctx, s.location.Bucket, minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/"}) {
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
