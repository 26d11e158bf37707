#!/usr/bin/env bash
# Usage: bench/overload.sh VALUE_SIZE PIPELINE_LENGTH SECONDS CONNECTIONS...
# Sends RESP pipelines of SETs to four nodes, once for each number of CONNECTIONS, and counts the replies by their kind.
# NODE_THREADS is the number of threads of each node. For an open-loop overload of Go clients, use throughput.sh.
source "$(dirname "$0")/cluster.sh"
readonly value_size=$1 pipeline_length=$2 seconds=$3 nodes='n[0-9]+'
shift 3

go build -C "$(dirname "$0")" -o "$directory/pipelines" ./pipelines
run_local up --nodes 4 --racks 4 --partitions 64
restart_without_fault_layer
wait_until_healthy 64
mapfile -t addresses < <("$salvor" status --json | grep -oP '"client_address": ?"\K[^"]+')
for connection_count; do
	cpu_before=$(get_cpu_seconds "$nodes")
	result=$("$directory/pipelines" -connections "$connection_count" -length "$pipeline_length" -value-size "$value_size" \
		-duration "${seconds}s" "${addresses[@]}")
	echo "$connection_count connections: $result, $(calculate "$(get_cpu_seconds "$nodes") - $cpu_before") node CPU-seconds"
done
echo "peak node memory $(get_max_megabytes "$nodes" VmHWM) MB, nodes declared down $(cat "$directory"/m*/log | grep -c 'node is down')"
