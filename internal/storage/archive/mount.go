package archive

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A node without the mount of a directory store reaches its own disk under the same path, and no request fails.
//
// Invariant: an upload counts only if its directory has the cluster's descriptor, or a probe of another machine. So no node starts
// an archive on its own disk. A nonce tells apart two directories that both have a descriptor.

// nonceLifetime exceeds the duration of a comparison of the nodes' directories.
const nonceLifetime = time.Minute

// ErrNotMounted refuses an upload to a directory that is not known to be shared.
var ErrNotMounted = errors.New("the directory has no archive of this cluster, and no node of another machine has written to it; " +
	"check that the shared directory is mounted")

// probeKey tells that a node has reached a directory without a descriptor.
type probeKey struct{ Node, RackHash uint64 }

// nonceKey is unique to one comparison of the nodes' directories.
type nonceKey struct{ Node, Nonce uint64 }

func (probeKey) getKind() string { return ".probe" }
func (nonceKey) getKind() string { return ".nonce" }

func (a *Archive) getMountDirectory() string { return a.cluster + "/mounts" }

// MountOwner is the node that uploads through a guarded store.
type MountOwner struct {
	Node model.NodeID
	Rack string
	// IsOnlyRack reports whether every node is known to be in Rack. Otherwise a node of Rack may be on the same machine. Workers call it.
	IsOnlyRack func() bool
}

type guardedStore struct {
	Store
	archive *Archive
	owner   MountOwner
}

// GuardMount returns store with uploads that fail with ErrNotMounted unless it is the shared directory of the named cluster.
func GuardMount(store Store, cluster string, owner MountOwner) Store {
	return &guardedStore{store, New(store, cluster, 1), owner}
}

func (s *guardedStore) Put(name string, content *io.SectionReader) error {
	if err := s.checkMount(); err != nil {
		return err
	} else if err := s.Store.Put(name, content); err != nil {
		return err
	}
	return s.checkMount() // The mount may have ended before the object was created.
}

func (s *guardedStore) checkMount() error {
	descriptors, err := ListClusters(s.Store)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if slices.ContainsFunc(descriptors, func(found Descriptor) bool { return found.Cluster == s.archive.cluster }) {
		return nil
	}
	directory, own := s.archive.getMountDirectory(), probeKey{uint64(s.owner.Node), xxh3.HashString(s.owner.Rack)}
	if err := s.archive.putObject(formatName(directory, own), encodeEnvelope(&LogHeader{})); err != nil {
		return err
	}
	objects, err := listObjects(s.Store, directory)
	if err == nil && !slices.ContainsFunc(selectObjects[probeKey](objects), func(probe keyedObject[probeKey]) bool {
		return probe.key.Node != own.Node && (probe.key.RackHash != own.RackHash || s.owner.IsOnlyRack())
	}) {
		return ErrNotMounted
	}
	return err
}

// PutNonce stores an object that only a reader of the same store can find, and deletes the older ones of node.
func (a *Archive) PutNonce(node model.NodeID, nonce uint64) (name string, err error) {
	name = formatName(a.getMountDirectory(), nonceKey{uint64(node), nonce})
	if err := a.putObject(name, encodeEnvelope(&LogHeader{})); err != nil {
		return "", err
	}
	objects, err := listObjects(a.store, a.getMountDirectory())
	stored, _ := (&listing{objects: objects}).findObject(name)
	var expired []string
	for _, other := range selectObjects[nonceKey](objects) {
		if other.key.Node == uint64(node) && time.Duration(stored.StoredAt-other.StoredAt).Abs() > nonceLifetime {
			expired = append(expired, other.Name)
		}
	}
	_ = a.deleteObjects(expired) // The next call repeats it.
	return name, err
}

// HasNonce reports whether the store has the result of a PutNonce.
func (a *Archive) HasNonce(name string) (bool, error) {
	if !isValidName[nonceKey](name) {
		return false, errors.New("the name is not that of a nonce")
	}
	err := a.store.ReadAt(name, make([]byte, 1), 0)
	if errors.Is(err, ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	err = ignoreDamage(err)
	return err == nil, wrapError("read", name, err)
}
