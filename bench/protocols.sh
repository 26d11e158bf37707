#!/usr/bin/env bash
# Usage: bench/protocols.sh NODES RATE SECONDS [flags of `salvor load`]
# Offers the same load through each of PROTOCOLS (default "go resp"), and prints the CPU time of all nodes for each
# operation, the goodput, and the latencies of writes and of reads. Each node has two threads and no fault layer.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 rate=$2 seconds=$3 partition_count=256 nodes='n[0-9]+'
shift 3

run_local up --nodes "$node_count" --racks 3 --partitions $partition_count
NODE_THREADS=2 restart_without_fault_layer
wait_until_healthy $partition_count
for protocol in ${PROTOCOLS:-go resp}; do
	load=("$salvor" load --no-history --protocol "$protocol" --rate "$rate" "$@")
	"${load[@]}" --duration 500ms &>/dev/null
	before=$(get_cpu_seconds "$nodes")
	read -r _ duration goodput latencies < <("${load[@]}" --duration "${seconds}s" 2>/dev/null | grep ^total)
	echo "$protocol: $(calculate "($(get_cpu_seconds "$nodes") - $before) * 1e6 / $duration / $goodput" 1) µs each, $goodput/s," $latencies
done

# PIPELINED commands of each kind go to the first node, in pipelines of 16, as fast as it takes them.
[[ -n ${PIPELINED:-} ]] || exit 0
port=$(grep -m 1 -o "client_address: '[0-9.:]*" "$SALVOR_CLUSTER" | cut -d : -f 3)
for command in set get; do
	before=$(get_cpu_seconds "$nodes")
	goodput=$(redis-benchmark -p "$port" -P 16 -n "$PIPELINED" -r 100000 -d 256 -t $command --csv 2>/dev/null | tail -1 | cut -d '"' -f 4)
	echo "pipelined $command: $(calculate "($(get_cpu_seconds "$nodes") - $before) * 1e6 / $PIPELINED" 1) µs each, $goodput/s"
done
