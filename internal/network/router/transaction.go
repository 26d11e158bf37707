package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// DescribeTransaction appends the keys of transaction to keys, sets any seed, and returns its operation. It refuses keys of several partitions.
func (r *Router) DescribeTransaction(transaction *model.Transaction, keys [][]byte) ([][]byte, wire.Operation, error) {
	keys, isWrite, err := command.ListKeys(transaction, keys)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	for index := 1; index < len(keys); index++ {
		if first, key := keys[index-1], keys[index]; string(key) != string(first) && r.FindPartition(key) != r.FindPartition(first) {
			return nil, 0, fmt.Errorf("%w: %.64q is in partition %d, and %.64q in partition %d; %s",
				ErrCrossPartition, first, r.FindPartition(first), key, r.FindPartition(key), r.describeColocation())
		}
	}
	if command.NeedsSeed(transaction) {
		transaction.Seed = rand.Uint64()
	}
	if isWrite {
		return keys, wire.OperationTransaction, nil
	}
	return keys, wire.OperationQuery, nil
}

func (r *Router) describeColocation() string {
	if keyMap, _ := r.GetKeyMap(); keyMap.Hash == model.KeyHashCRC32 {
		return "hash tags have no effect under the key hash crc32"
	}
	return "give them one hash tag, as in parcel:{17}"
}

// ReadWatches returns the present version of each of keys, which must be in one partition. timeout is as in Request.
func (r *Router) ReadWatches(ctx context.Context, keys [][]byte, timeout time.Duration) ([]model.Watch, error) {
	query := &model.Transaction{Commands: [][][]byte{slices.Concat([][]byte{[]byte(command.NameVersion)}, keys)}, Protocol: 3}
	_, operation, err := r.DescribeTransaction(query, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.Execute(ctx, Request{Operation: operation, Key: keys[0], Value: model.Append(nil, query), Timeout: timeout})
	if err != nil {
		return nil, err
	}
	watches := make([]model.Watch, len(keys))
	_, rest := command.CutToken(response.Value)
	for index, key := range keys {
		var token command.Token
		token, rest = command.CutToken(rest)
		watches[index].Key = key
		if watches[index].Version, err = strconv.ParseUint(string(token.Text), 10, 64); err != nil {
			return nil, fmt.Errorf("%w: reply to %s: %w", ErrInvalid, command.NameVersion, err)
		}
	}
	return watches, nil
}
