package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const (
	// ratePerClient is the rate above which another client is opened by default.
	ratePerClient  = 100_000
	maxClientCount = 256
)

// Options configures a Session.
type Options struct {
	// CredentialFile is that of the Go client, or empty for the default.
	CredentialFile string
	Workload       Workload
	// Seed selects the sequence of operations. Values are unique to the session whatever the seed.
	Seed uint64
	// Keyspace is a part of each key's name. The default is random, so that sessions share no key. Sessions
	// that share a keyspace can be checked only together.
	Keyspace string
	// Protocol is ProtocolGo by default.
	Protocol string
	// ClientCount is the number of clients, each with its own goroutine. The default follows the rate.
	ClientCount int
	// History receives the history, and must not be buffered. With nil, nothing is recorded.
	History io.Writer
}

// Validate returns an error that names an option outside its range.
func (o Options) Validate() error {
	if o.ClientCount < 0 || o.ClientCount > maxClientCount {
		return fmt.Errorf("client count is %d, expected 0 to %d", o.ClientCount, maxClientCount)
	}
	if len(o.Keyspace) > maxKeyspaceLength {
		return fmt.Errorf("keyspace has %d bytes, expected at most %d", len(o.Keyspace), maxKeyspaceLength)
	}
	return o.Workload.Validate()
}

// Session is one writer of one history. Its methods are safe for concurrent use; Run is called once.
type Session struct {
	workload  Workload
	seed      uint64
	keyPrefix string
	stores    []store
	// writer is nil without a history.
	writer     *history.Writer
	writerID   uint64
	lastNumber atomic.Uint64
	// writtenKeys has one bit for each key index that was sent a write.
	writtenKeys     []atomic.Uint64
	conditionalKeys []conditionalKey
	// parcels is nil without a ParcelShare.
	parcels    *parcels
	statistics *statistics
	// backlog is nil unless failed writes are retained.
	backlog atomic.Pointer[Backlog]
}

// Open connects to the cluster, and writes the history's header.
func Open(ctx context.Context, clusterFile string, options Options) (*Session, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	var stores []store
	for range cmp.Or(options.ClientCount, min(1+(options.Workload.Rate-1)/ratePerClient, maxClientCount)) {
		opened, err := openStore(ctx, cmp.Or(options.Protocol, ProtocolGo), clusterFile, options.CredentialFile, cluster)
		if err != nil {
			return nil, errors.Join(err, closeStores(stores))
		}
		stores = append(stores, opened)
	}
	if options.History != nil || options.Workload.ParcelShare > 0 {
		if cluster.KeyHash, err = fetchKeyHash(ctx, stores[0]); err != nil {
			return nil, errors.Join(err, closeStores(stores))
		}
	}
	session, err := newSession(stores, cluster, options)
	if err != nil {
		return nil, errors.Join(err, closeStores(stores))
	}
	return session, nil
}

func newSession(stores []store, cluster *config.Cluster, options Options) (*Session, error) {
	keyspace := cmp.Or(options.Keyspace, fmt.Sprintf("%012x", rand.Uint64N(1<<48)))
	session := &Session{
		workload: options.Workload, seed: options.Seed, stores: stores, writerID: rand.Uint64() | 1,
		keyPrefix:   "parcel:" + keyspace + ":",
		writtenKeys: make([]atomic.Uint64, (options.Workload.KeyCount+63)/64),
		statistics:  newStatistics(len(stores)),
	}
	if options.Workload.ParcelShare > 0 {
		if cluster.Partitions > 1 && cluster.GetKeyMap().Hash == model.KeyHashCRC32 {
			return nil, fmt.Errorf("a parcel share needs hash tags, which have no effect under the cluster's key hash %v", model.KeyHashCRC32)
		}
		session.parcels = &parcels{keyspace, make([]atomic.Uint32, options.Workload.KeyCount)}
	}
	session.conditionalKeys = newConditionalKeys(options.Workload, session.keyPrefix)
	if options.History != nil {
		writer, err := history.NewWriter(options.History, cluster.ID, cluster.GetKeyMap())
		if err != nil {
			return nil, err
		}
		session.writer, session.writerID = writer, writer.GetID()
	}
	return session, nil
}

// Close closes the clients. No other method may be running.
func (s *Session) Close() error { return closeStores(s.stores) }

func closeStores(stores []store) error {
	var failures []error
	for _, opened := range stores {
		failures = append(failures, opened.Close())
	}
	return errors.Join(failures...)
}

// FormatKey returns the key with the given index. A lower index is busier.
func (s *Session) FormatKey(index int) string { return s.keyPrefix + strconv.Itoa(index) }

func (s *Session) markWritten(index int) {
	if word, bit := &s.writtenKeys[index/64], uint64(1)<<(index%64); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

// ListWrittenKeys returns the keys to which Run or Fill may have sent a write.
func (s *Session) ListWrittenKeys() []string {
	var keys []string
	for index := range s.workload.KeyCount {
		if s.writtenKeys[index/64].Load()>>(index%64)&1 != 0 {
			keys = append(keys, s.FormatKey(index))
		}
	}
	for index := range s.conditionalKeys {
		keys = append(keys, s.conditionalKeys[index].name)
	}
	return append(keys, s.parcels.listKeys()...)
}

// Submit sends one request through the session's protocol, outside its workload and history.
func (s *Session) Submit(request client.Request, done func(client.Result)) {
	s.stores[0].Submit(request, done)
}
