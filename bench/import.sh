#!/usr/bin/env bash
# Usage: bench/import.sh KEYS VALUE_SIZE [LIVE_RATE]
# Imports random keys as JSON Lines into three nodes with TLS and no fault layer, exports them, and imports that export into a new
# cluster. Then it measures the highest rate of plain writes. With LIVE_RATE, that many operations a second run beside the second import.
source "$(dirname "$0")/cluster.sh"
readonly key_count=$1 value_size=$2 live_rate=${3:-0} partition_count=${PARTITIONS:-48} nodes='n[0-9]+'

start_cluster() {
	run_local up --nodes 3 --racks 3 --partitions "$partition_count" --tls
	restart_without_fault_layer
	wait_until_healthy "$partition_count"
}

# measure_command LABEL ARGUMENT... runs salvor, and prints its rate and what it has cost the nodes.
measure_command() {
	local cpu_before disk_before start seconds
	cpu_before=$(get_cpu_seconds "$nodes") disk_before=$(get_disk_bytes "$nodes") start=$(get_time)
	"$salvor" "${@:2}" >/dev/null 2>"$files/log" || { cat "$files/log"; exit 1; }
	seconds=$(calculate "$(get_time) - $start")
	echo "$1: $seconds s, $(calculate "$key_count / $seconds" 0) keys/s, $(calculate "$key_count * $value_size / $seconds / 1e6" 0) MB/s of values," \
		"$(calculate "($(get_disk_bytes "$nodes") - $disk_before) / $seconds / 1e6" 0) MB/s to the disk," \
		"$(calculate "($(get_cpu_seconds "$nodes") - $cpu_before) * 1e6 / $key_count" 1) µs of the nodes' CPU a key"
}

run_live_load() { echo "$1: $("$salvor" load --no-history --rate "$live_rate" --duration "$2" 2>/dev/null | grep -E '^total' | tr -s ' \n' ' ')"; }

files=$(mktemp -d)
trap 'run_local down; stop_processes; remove_directory; rm -rf "$files"' EXIT
head -c $((key_count * (value_size + 16) * 3 / 4)) /dev/urandom | base64 -w $((value_size + 16)) |
	awk '{printf "{\"key\":\"parcel:%s\",\"value\":\"%s\"}\n", substr($0, 1, 16), substr($0, 17)}' >"$files/keys.jsonl"
sync "$files/keys.jsonl"
start_cluster
measure_command "import of JSON Lines" import "$files/keys.jsonl"
measure_command "export" export --output "$files/export"
stop_processes
rm -rf "${directory:?}"/* "$files/keys.jsonl"
start_cluster
if ((live_rate > 0)); then
	run_live_load "alone" 4s
	run_live_load "beside the import" 10s &
	sleep 2
fi
measure_command "import of the export" import "$files/export"
((live_rate == 0)) || wait $!
echo "plain writes: $(($(run_uniform_writes --rate 250000 --value-size "$value_size" --duration 3s --timeout 1s) / 3)) keys/s"
