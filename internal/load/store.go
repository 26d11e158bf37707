package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/credentials"
	"github.com/pinecrest-freight/salvor/internal/history"
)

// Protocols.
const (
	// ProtocolGo is the Go client, which routes directly.
	ProtocolGo = "go"
	// ProtocolRESP sends to any node, which forwards.
	ProtocolRESP = "resp"
)

// store has the contract of client.Client.
type store interface {
	Submit(request client.Request, done func(client.Result))
	Close() error
}

func openStore(ctx context.Context, protocol, clusterFile, credentialFile string, cluster *config.Cluster) (store, error) {
	switch protocol {
	case ProtocolGo:
		return client.Open(ctx, clusterFile, client.WithCredential(credentialFile))
	case ProtocolRESP:
		var addresses []string
		for _, node := range cluster.Nodes {
			addresses = append(addresses, node.ClientAddress)
		}
		tlsConfig, password, err := credentials.LoadRESPClient(cluster)
		if err != nil {
			return nil, err
		}
		return newRESPStore(addresses, tlsConfig, password), nil
	}
	return nil, fmt.Errorf("protocol is %q, expected %s or %s", protocol, ProtocolGo, ProtocolRESP)
}

// Prefixes under which errors are counted, besides those of errorClasses.
const (
	// PrefixTimeout is an operation that failed after the whole timeout.
	PrefixTimeout = "TIMEOUT"
	// PrefixCorrupt is a get whose value failed verification.
	PrefixCorrupt = "CORRUPT"
)

type errorClass struct {
	err    error
	prefix string
	// outcome is that of a write.
	outcome history.Outcome
}

// errorClasses begins with the class of an error that matches no other.
var errorClasses = []errorClass{
	{client.ErrUnknown, "UNKNOWN", history.Unknown},
	{client.ErrUnavailable, "UNAVAILABLE", history.Failed},
	{client.ErrReadOnly, "READONLY", history.Failed},
	{client.ErrTryAgain, "TRYAGAIN", history.Failed},
	{client.ErrDamaged, "DAMAGED", history.Failed},
	{client.ErrInvalid, "ERR", history.Failed},
}

func classifyError(err error) errorClass {
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return class
		}
	}
	return errorClasses[0]
}
