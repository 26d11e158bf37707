package load

import (
	"context"
	"fmt"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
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
	SubmitTransaction(transaction client.Transaction, done func(client.TransactionResult))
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

// fetchKeyHash returns the stored key hash of the cluster behind a result of openStore.
func fetchKeyHash(ctx context.Context, opened store) (model.KeyHash, error) {
	if direct, isDirect := opened.(*client.Client); isDirect {
		return model.ParseKeyHash(direct.KeyHash())
	}
	return opened.(*respStore).fetchKeyHash(ctx)
}
