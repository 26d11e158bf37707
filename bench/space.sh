#!/usr/bin/env bash
# Usage: bench/space.sh PARTITIONS KEYS RATE
# Writes KEYS keys of 256 bytes on three nodes, and overwrites them at random, RATE a second, until it has written twice
# as many. It then deletes most keys, and scans. It needs redis-cli.
source "$(dirname "$0")/cluster.sh"
readonly partition_count=$1 key_count=$2 rate=$3 prefix=parcel:space:
live_bytes=$((key_count * (256 + ${#prefix} + ${#key_count})))

get_table_bytes() { { du -sb "$directory/n0/data/tables" 2>/dev/null || true; } | cut -f1; }

run_redis() { redis-cli -p "$port" "$@"; }

run_local up --nodes 3 --racks 3 --partitions "$partition_count" --set memory_table_size=16MiB
restart_without_fault_layer
wait_until_healthy "$partition_count"
port=$("$salvor" status | awk '$1 == "RESP" && $3 == "n0" {sub(/.*:/, "", $4); print $4}')
head -c "$((key_count * 192))" /dev/urandom | base64 -w 256 | paste -d ' ' <(shuf -i "0-$((key_count - 1))") - |
	sed "s/^/SET $prefix/; s/\$/\r/" | split -l 100000 --filter="redis-cli -p $port --pipe >/dev/null"
"$salvor" checkpoint >/dev/null
sleep 2

cpu_before=$(get_cpu_seconds 'n[0-9]+') disk_before=$(get_disk_bytes 'n[0-9]+') peak_bytes=0
"$salvor" load --no-history --read-share 0 --delete-share 0 --skew 0 --keys "$key_count" --keyspace space --rate "$rate" \
	--duration "$((2 * key_count / rate))s" >"$directory/load" 2>/dev/null &
while kill -0 $! 2>/dev/null; do
	size=$(get_table_bytes)
	peak_bytes=$((size > peak_bytes ? size : peak_bytes))
	sleep 0.02
done
write_count=$(awk '$1 == "total" {printf "%.0f", $2 * $3}' "$directory/load")
echo "overwrites: peak $(calculate "$peak_bytes / $live_bytes") times the live data;" \
	"$(calculate "($(get_cpu_seconds 'n[0-9]+') - $cpu_before) * 1e6 / $write_count" 1) us of CPU and" \
	"$((($(get_disk_bytes 'n[0-9]+') - disk_before) / write_count)) disk bytes for each write"

seq 0 "$((key_count * 9 / 10))" | sed "s/^/DEL $prefix/; s/\$/\r/" | split -l 100000 --filter="redis-cli -p $port --pipe >/dev/null"
start=$(get_time) scan_pids=()
for _ in $(seq 40); do
	run_redis SCAN 0 >/dev/null &
	scan_pids+=($!)
done
wait "${scan_pids[@]}"
echo "40 SCAN calls after deleting 90%: $(calculate "$(get_time) - $start") s"
sleep 12
echo "12 s later: $(calculate "10 * $(get_table_bytes) / $live_bytes") times the live data"
