package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

const (
	maxPipelineLength = 64
	maxQueueLength    = 1 << 20
)

// submitFunc starts an operation, and does not wait for its outcome.
type submitFunc func(*operation)

func openClient(name, target string) (submitFunc, error) {
	switch name {
	case "go":
		return openGoClient(target)
	case "cluster":
		return openClusterClient(target)
	case "valkey":
		return startWorkers(redis.NewClient(&redis.Options{Addr: target, PoolSize: 2 * *workerCount}), true), nil
	}
	return nil, fmt.Errorf("-client is %q, expected go, cluster or valkey", name)
}

func openGoClient(clusterFile string) (submitFunc, error) {
	store, err := client.Open(context.Background(), clusterFile)
	return func(next *operation) {
		request := client.Request{Operation: client.OperationSet, Key: next.key, Value: next.value}
		if next.value == nil {
			request.Operation = client.OperationGet
		}
		store.Submit(request, func(result client.Result) { next.recordOutcome(result.Value, result.Err) })
	}, err
}

func openClusterClient(clusterFile string) (submitFunc, error) {
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	tlsConfig, password, err := credentials.LoadRESPClient(cluster)
	if err != nil {
		return nil, err
	}
	return startWorkers(redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{cluster.Nodes[0].ClientAddress}, TLSConfig: tlsConfig, Password: password, PoolSize: 2 * *workerCount,
	}), false), nil
}

// startWorkers keeps reads out of the pipelines of writes, whose latency they would otherwise have.
func startWorkers(store redis.UniversalClient, sendsWaitAOF bool) submitFunc {
	reads, writes := startQueue(store, sendsWaitAOF), startQueue(store, sendsWaitAOF)
	return func(next *operation) {
		if next.value == nil {
			reads <- next
		} else {
			writes <- next
		}
	}
}

func startQueue(store redis.UniversalClient, sendsWaitAOF bool) chan<- *operation {
	queue := make(chan *operation, maxQueueLength)
	for range *workerCount {
		go func() {
			for {
				sendPipeline(store.Pipeline(), receiveBatch(queue), sendsWaitAOF)
			}
		}()
	}
	return queue
}

// receiveBatch returns several operations only if they have found no idle worker.
func receiveBatch(queue <-chan *operation) []*operation {
	batch := []*operation{<-queue}
	for len(batch) < maxPipelineLength {
		select {
		case next := <-queue:
			batch = append(batch, next)
		default:
			return batch
		}
	}
	return batch
}

func sendPipeline(pipeline redis.Pipeliner, batch []*operation, sendsWaitAOF bool) {
	ctx, commands := context.Background(), make([]redis.Cmder, len(batch))
	for index, next := range batch {
		if next.value == nil {
			commands[index] = pipeline.Get(ctx, string(next.key))
		} else {
			commands[index] = pipeline.Set(ctx, string(next.key), next.value, 0)
		}
	}
	wait := redis.NewCmd(ctx, "WAITAOF", 1, 2, 0)
	if sendsWaitAOF && slices.ContainsFunc(batch, func(next *operation) bool { return next.value != nil }) {
		_ = pipeline.Process(ctx, wait)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	for index, next := range batch {
		switch command, isRead := commands[index].(*redis.StringCmd); {
		case !isRead:
			next.recordOutcome(nil, cmp.Or(commands[index].Err(), wait.Err()))
		case errors.Is(command.Err(), redis.Nil):
			next.recordOutcome(nil, nil)
		default:
			next.recordOutcome(command.Bytes())
		}
	}
}
