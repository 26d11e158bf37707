#!/usr/bin/env bash
# Usage: bench/requests.sh NODES RATE SECONDS [flags of bench/requests]
# Offers RATE operations a second through each of CLIENTS (default "go cluster") to a cluster with default settings and no fault
# layer. It prints the latencies, and the nodes' CPU time for each operation. RATE 0 searches for the highest rate with a write p99
# under 10 ms. UP_FLAGS (default --tls) go to `salvor local up`, and SETTINGS to `salvor settings set`.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 rate=$2 seconds=$3 partition_count=$((120 * $1)) nodes='n[0-9]+' generator=${GENERATOR:-$directory/requests}
shift 3

[[ -n ${GENERATOR:-} ]] || go build -C "$(dirname "$0")/requests" -o "$generator"
run_local up --nodes "$node_count" --racks $((node_count < 8 ? node_count : 8)) --partitions $partition_count ${UP_FLAGS---tls}
[[ -z ${SETTINGS:-} ]] || "$salvor" settings set $SETTINGS &>/dev/null
restart_without_fault_layer
wait_until_healthy $partition_count
for client in ${CLIENTS:-go cluster}; do
	cpu_before=$(get_cpu_seconds "$nodes")
	result=$("$generator" -client "$client" -target "$SALVOR_CLUSTER" -rate "$rate" -duration "${seconds}s" "$@")
	# The generator warms up for one second.
	((rate == 0)) || result+="; $(calculate "($(get_cpu_seconds "$nodes") - $cpu_before) * 1e6 / $rate / ($seconds + 1)" 0) µs of CPU each"
	echo "$node_count nodes, $client: $result"
done
