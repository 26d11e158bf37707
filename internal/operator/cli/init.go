package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

const (
	defaultClusterFile = "cluster.yaml"
	defaultBasePort    = 7400
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --partitions P (--meta NAME=HOST:PORT... --node NAME=RACK=HOST:PORT... | --nodes N)",
		Short: "Write the cluster file and the credentials of a new cluster",
		Long: `Write the cluster file of a new cluster, and its credentials in a directory beside it. It never overwrites a file.

Each process uses PORT for cluster traffic, and the next one for operator commands (metadata
members) or RESP (nodes). Write HOST:PORT:PORT2 to choose the second port. A node serves Redis cluster clients
on a third one: the first unused port after PORT2, or PORT3 of HOST:PORT:PORT2:PORT3.

With --nodes, the file lists that many nodes on consecutive loopback ports, as a template to edit.`,
		Example: `  salvor init --partitions 256 \
    --meta m0=10.0.0.1:7400 --meta m1=10.0.1.1:7400 --meta m2=10.0.2.1:7400 \
    --node n0=r0=10.0.0.2:7410:6379 --node n1=r1=10.0.1.2:7410:6379 --node n2=r2=10.0.2.2:7410:6379`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	path := flags.String(clusterFlag, defaultClusterFile, "cluster `FILE` to write")
	partitionCount := addParsedFlag(command, "partitions", "partition count `P`, which cannot be changed later", parseCount)
	metas := flags.StringArray("meta", nil, "a metadata member, as `NAME=HOST:PORT` (1, 3 or 5 times)")
	nodes := flags.StringArray("node", nil, "a storage node, as `NAME=RACK=HOST:PORT` (at least 3 times)")
	zones := flags.StringArray("zone", nil, "a power domain with its racks and metadata members, as `ZONE=NAME,NAME...`")
	nodeCount := addParsedFlag(command, "nodes", "generate `N` nodes", parseCount)
	rackCount := addParsedFlag(command, "racks", "generate `N` racks (default 3)", parseCount)
	zoneCount := addParsedFlag(command, "zones", "put rack i and member i into zone i mod `N`", parseCount)
	metaCount := addParsedFlag(command, "metas", "generate `N` metadata members (default 3)", parseCount)
	basePort := addParsedFlag(command, "base-port", "first generated `PORT` (default 7400)", parseCount)
	keyHash, recovery, parseSettings := addKeyHashFlag(command), addRecoveryFlag(command), addSettingsFlag(command)
	requireFlags(command, "partitions")
	command.MarkFlagsOneRequired("node", "nodes")
	command.MarkFlagsRequiredTogether("node", "meta")
	command.MarkFlagsMutuallyExclusive("zone", "zones")
	for _, countFlag := range []string{"nodes", "racks", "metas", "base-port"} {
		command.MarkFlagsMutuallyExclusive("node", countFlag)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := parseSettings()
		if err != nil {
			return err
		}
		cluster := config.NewCluster(*partitionCount.value)
		cluster.Recovery, cluster.Settings = recovery.getOrDefault(config.RecoveryAuto), cluster.Settings.ApplyOverrides(settings)
		cluster.KeyHash = keyHash.getOrDefault(cluster.KeyHash)
		if nodeCount.value == nil {
			err = addListedProcesses(cluster, *metas, *nodes)
		} else {
			err = addGeneratedProcesses(cluster, metaCount.getOrDefault(config.DefaultMetaCount), *nodeCount.value,
				rackCount.getOrDefault(config.DefaultRackCount), basePort.getOrDefault(defaultBasePort))
		}
		if err := cmp.Or(err, cluster.SpreadOverZones(zoneCount.getOrDefault(0)), setZones(cluster, *zones), cluster.Validate()); err != nil {
			return newUsageError("%w", err)
		}
		if _, err := os.Lstat(*path); err == nil {
			return fmt.Errorf("%s exists; a new file has a new cluster ID, which the existing data directories would refuse", *path)
		}
		cluster.EnableCredentials(*path)
		directory := cluster.GetCredentialsDirectory()
		if err := credentials.Create(cluster); err != nil {
			return err
		}
		if err := cluster.Save(*path); err != nil {
			return errors.Join(err, os.RemoveAll(directory))
		}
		document := map[string]string{"cluster_file": *path, "credentials": directory, "id": cluster.ID}
		return printResult(command, document, func(output io.Writer) { printInitResult(output, cluster, *path) })
	}
	return command
}

func printInitResult(output io.Writer, cluster *config.Cluster, path string) {
	suggest := suggester{clusterFile: path}
	fmt.Fprintf(output, "Wrote %s: %s, %s, %s.\n", path, formatCount(len(cluster.Metas), "metadata member"),
		formatCount(len(cluster.Nodes), "node"), formatCount(cluster.Partitions, "partition"))
	fmt.Fprintf(output, "Wrote %s. Keep its ca.key off the servers: it issues every credential.\n", cluster.GetCredentialsDirectory())
	fmt.Fprintf(output, "Copy the cluster file to each machine, with %s, %s and the machine's own NAME.pem in %s beside it.\n",
		credentials.AuthorityFile, credentials.PasswordDigestsFile, cluster.Credentials)
	fmt.Fprintln(output, "Operator commands need operator.pem, the Go client needs client.pem, and RESP clients need client.password.")
	fmt.Fprintln(output, "Then start each process:")
	fmt.Fprintf(output, "  %s\n", suggest.formatCommand("meta --name %s --data-dir DIR", cluster.Metas[0].Name))
	fmt.Fprintf(output, "  %s\n", suggest.formatCommand("node --name %s --data-dir DIR", cluster.Nodes[0].Name))
	fmt.Fprintf(output, "When all are running, create the partitions:\n  %s\n", suggest.formatCommand("bootstrap"))
}

func addGeneratedProcesses(cluster *config.Cluster, metaCount, nodeCount, rackCount, basePort int) error {
	if err := config.CheckCounts(metaCount, nodeCount, rackCount); err != nil {
		return err
	}
	if lastPort := basePort + config.PortsPerMeta*metaCount + config.PortsPerNode*nodeCount - 1; lastPort > math.MaxUint16 {
		return fmt.Errorf("--base-port: the last port would be %d, expected at most %d", lastPort, math.MaxUint16)
	}
	cluster.AddLoopbackProcesses(metaCount, nodeCount, rackCount, func(index int) int { return basePort + index })
	return nil
}

func addListedProcesses(cluster *config.Cluster, metas, nodes []string) error {
	for _, text := range metas {
		name, addresses, _ := strings.Cut(text, "=")
		address, adminAddress, ok := parseAddressPair(addresses)
		if !ok {
			return fmt.Errorf("--meta: expected NAME=HOST:PORT or NAME=HOST:PORT:ADMIN_PORT, found %q", text)
		}
		cluster.Metas = append(cluster.Metas, config.Meta{Name: name, Address: address, AdminAddress: adminAddress})
	}
	if err := config.CheckFounderCount(len(cluster.Metas)); err != nil {
		return err
	}
	for _, text := range nodes {
		name, location, _ := strings.Cut(text, "=")
		rack, addresses, _ := strings.Cut(location, "=")
		addresses, clusterClientPort := cutThirdPort(addresses)
		address, clientAddress, ok := parseAddressPair(addresses)
		if !ok {
			return fmt.Errorf("--node: expected NAME=RACK=HOST:PORT[:RESP_PORT[:CLUSTER_CLIENT_PORT]], found %q", text)
		}
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name: name, Rack: rack, Address: address, ClientAddress: clientAddress, ClusterClientPort: clusterClientPort,
		})
	}
	return assignClusterClientPorts(cluster)
}

// cutThirdPort splits HOST:PORT:PORT2:PORT3 before PORT3. It returns any other text whole, with the port 0.
func cutThirdPort(text string) (rest string, port uint16) {
	index := max(strings.LastIndexByte(text, ':'), 0)
	parsed, err := strconv.ParseUint(text[min(index+1, len(text)):], 10, 16)
	if strings.Count(text[strings.LastIndexByte(text, ']')+1:], ":") != 3 || err != nil || parsed == 0 {
		return text, 0
	}
	return text[:index], uint16(parsed)
}

// assignClusterClientPorts gives each node without such a port the first unused one after that of its ClientAddress.
func assignClusterClientPorts(cluster *config.Cluster) error {
	isUsed := make(map[string]bool)
	for _, address := range cluster.ListAddresses() {
		isUsed[address] = true
	}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if node.ClusterClientPort != 0 {
			continue
		}
		_, portText, _ := net.SplitHostPort(node.ClientAddress)
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil {
			continue // Validate reports the address.
		}
		for node.ClusterClientPort = uint16(port) + 1; isUsed[node.GetClusterClientAddress()]; {
			node.ClusterClientPort++
		}
		if node.ClusterClientPort == 0 {
			return fmt.Errorf("--node %s: no port after %d is unused; write HOST:PORT:RESP_PORT:CLUSTER_CLIENT_PORT", node.Name, port)
		}
		isUsed[node.GetClusterClientAddress()] = true
	}
	return nil
}

func setZones(cluster *config.Cluster, zones []string) error {
	isAssigned := make(map[string]bool)
	for _, text := range zones {
		zone, names, _ := strings.Cut(text, "=")
		for name := range strings.SplitSeq(names, ",") {
			if zone == "" || isAssigned[name] || !cluster.SetZone(name, zone) {
				return fmt.Errorf("--zone: expected ZONE=NAME,NAME... with each rack or metadata member at most once, found %q in %q", name, text)
			}
			isAssigned[name] = true
		}
	}
	return nil
}

// parseAddressPair parses HOST:PORT:PORT2, or HOST:PORT, for which PORT2 is the next port.
func parseAddressPair(text string) (first, second string, ok bool) {
	if host, portText, err := net.SplitHostPort(text); err == nil {
		port, err := strconv.Atoi(portText)
		return text, net.JoinHostPort(host, strconv.Itoa(port+1)), err == nil
	}
	index := strings.LastIndexByte(text, ':')
	first = text[:max(index, 0)]
	host, _, err := net.SplitHostPort(first)
	return first, net.JoinHostPort(host, text[index+1:]), err == nil
}
