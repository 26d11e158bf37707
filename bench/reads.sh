#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/reads.sh VALUE_SIZE [KEYS [REQUESTS]]
# Flushes about KEYS (500,000) keys to the tables of three nodes, and sends each kind of read to one node from 32 pipelined
# connections. It prints the keys a second, and the CPU time of all nodes for one key. It needs redis-benchmark and redis-cli.
source "$(dirname "$0")/cluster.sh"
readonly value_size=$1 key_count=${2:-500000} request_count=${3:-400000} key=key:__rand_int__

run_local up --nodes 3 --racks 3 --partitions 12 --set memory_table_size=16MiB
restart_without_fault_layer
wait_until_healthy 12
port=$("$salvor" status | awk '$1 == "RESP" && $3 == "n0" {sub(/.*:/, "", $4); print $4}')

# send_requests COUNT KEY_RANGE ARGUMENT...
send_requests() { redis-benchmark -h 127.0.0.1 -p "$port" -c 32 -P 8 -n "$1" -r "$2" -q "${@:3}"; }

# measure_reads LABEL KEYS COMMAND...
measure_reads() {
	local start cpu_seconds
	start=$(get_time) cpu_seconds=$(get_cpu_seconds 'n[0-9]+')
	"${@:3}" &>/dev/null
	echo "$1: $(calculate "$2 / ($(get_time) - $start)" 0) keys/s, $(calculate "($(get_cpu_seconds 'n[0-9]+') - $cpu_seconds) * 1e6 / $2" 1) us each"
}

scan_keys() { redis-cli -h 127.0.0.1 -p "$port" --scan; }

send_requests "$((2 * key_count))" "$key_count" -P 1 -t set -d "$value_size" -c 256 &>/dev/null
"$salvor" checkpoint &>/dev/null
measure_reads "GET of 1,000 keys" "$request_count" send_requests "$request_count" 1000 GET "$key"
measure_reads "GET of all keys" "$request_count" send_requests "$request_count" "$key_count" GET "$key"
measure_reads "GET of absent keys" "$request_count" send_requests "$request_count" "$key_count" GET "${key}x"
measure_reads "MGET of 8 keys" "$request_count" send_requests "$((request_count / 8))" "$key_count" MGET "$key"{,,,,,,,}
measure_reads "SCAN" "$(scan_keys | wc -l)" scan_keys
