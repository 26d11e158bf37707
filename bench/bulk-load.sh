#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/bulk-load.sh PARTITIONS MEGABYTES MEGABYTES_PER_SECOND
# Offers new values of 16 KiB to three nodes without the fault layer, and prints the peak size of one node's tables.
source "$(dirname "$0")/cluster.sh"
readonly partition_count=$1 megabytes=$2 rate=$3 value_size=16384

run_local up --nodes 3 --racks 3 --partitions "$partition_count" --tls
restart_without_fault_layer
wait_until_healthy "$partition_count"
run_uniform_writes --rate "$((rate * 1000000 / value_size))" --value-size "$value_size" --duration "$((megabytes / rate))s" >"$directory/count" &
peak_bytes=0
while kill -0 $! 2>/dev/null; do
	size=$({ du -sb "$directory/n0/data/tables" 2>/dev/null || true; } | cut -f1)
	peak_bytes=$((size > peak_bytes ? size : peak_bytes))
	sleep 0.05
done
echo "$(calculate "$(<"$directory/count") * $value_size / 1e6" 0) MB acknowledged; at most $((peak_bytes / 1000000)) MB of tables"
