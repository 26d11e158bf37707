package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/server"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node --name NAME --data-dir DIR",
		Short: "Run one storage node until SIGTERM or SIGINT",
		Args:  cobra.NoArgs,
	}
	flags := addProcessFlags(command)
	sharedMemoryDirectory := command.Flags().String("shared-memory-dir", "",
		"`DIR` on tmpfs for the log's high-water mark (default /dev/shm/salvor-CLUSTER_ID/NAME)")
	trustFsync := command.Flags().Bool("trust-fsync", false,
		"let this node alone prove a recovery after a power cut; only for drives with power-loss protection")
	allowsIPv6 := command.Flags().Bool("allow-ipv6-client-address", false, "accept an IPv6 literal as client_address, with which node-redis cannot fail over")
	command.Flags().Bool("prefer-latency", true, "")
	cobra.CheckErr(command.Flags().MarkDeprecated("prefer-latency", "a node always sends each message at once"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		id, exists := cluster.FindNode(flags.name)
		if !exists {
			return newUsageError("the cluster file has no node %q", flags.name)
		}
		node := cluster.Nodes[id]
		if address, err := netip.ParseAddrPort(node.ClientAddress); err == nil && address.Addr().Is6() && !*allowsIPv6 {
			return newUsageError("client_address %s is an IPv6 literal, with which node-redis keeps sending to a dead node; "+
				"use a host name or IPv4, or pass --allow-ipv6-client-address", node.ClientAddress)
		}
		directory := cmp.Or(*sharedMemoryDirectory, filepath.Join(config.GetSharedMemoryDirectory(cluster.ID), node.Name))
		return flags.runProcess(command, cluster, credentials.RoleNode, node.Address, node.ClientAddress,
			func(ctx context.Context, process server.Process, clientListener net.Listener) error {
				options := server.NodeOptions{Process: process, ClientListener: clientListener, SharedMemoryDirectory: directory, TrustFsync: *trustFsync}
				if address := node.GetClusterClientAddress(); address != "" {
					if options.ClusterClientListener, err = openListener(address, flags.listenHost, process.Credential != nil); err != nil {
						return fmt.Errorf("cluster_client_port: %w", err)
					}
					defer options.ClusterClientListener.Close()
				}
				return server.RunNode(ctx, options)
			})
	}
	return command
}

func newMetaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "meta --name NAME --data-dir DIR",
		Short: "Run one member of the metadata service until SIGTERM or SIGINT",
		Args:  cobra.NoArgs,
	}
	flags := addProcessFlags(command)
	restored := command.Flags().Bool("restored", false, "declare that the data directory was restored from an earlier image")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		index, exists := cluster.FindMeta(flags.name)
		if !exists {
			return newUsageError("the cluster file has no metadata member %q", flags.name)
		}
		meta := cluster.Metas[index]
		return flags.runProcess(command, cluster, credentials.RoleMeta, meta.Address, meta.AdminAddress,
			func(ctx context.Context, process server.Process, adminListener net.Listener) error {
				return server.RunMeta(ctx, server.MetaOptions{Process: process, AdminListener: adminListener, Restored: *restored})
			})
	}
	command.AddCommand(newMetaAddCommand(), newMetaRemoveCommand(), newMetaRebuildCommand())
	return command
}
