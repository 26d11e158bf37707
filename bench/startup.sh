#!/usr/bin/env bash
# Usage: bench/startup.sh FILL_SECONDS [flags of `salvor local up`]
# Times the start of nodes with 360 replicas each, from a cold page cache, after a power cut. Needs root.
# FILL_SECONDS of bulk writes set the size of the tables. 6,750 writes a second then fill the log, and empty
# files bring the table directory to the 28,800 names of 3.6 TB.
source "$(dirname "$0")/cluster.sh"
readonly fill_seconds=$1
shift

get_megabytes() { du -sm "$directory/n0/data/$1" | cut -f1; }

run_load() { "$salvor" load --no-history --read-share 0 --delete-share 0 --skew 0 --keys 100000000 "$@" >/dev/null 2>&1; }

run_local up --nodes 3 --racks 3 --partitions 360 "$@"
run_load --rate 10000 --value-size 8192 --duration "${fill_seconds}s"
"$salvor" checkpoint >/dev/null 2>&1
run_load --rate 6750 --duration 45s
run_local power-cut nodes
for node in n0 n1 n2; do
	seq 28800 | awk '{printf "%d-1-%d-0-4096-1.table\n", $1 % 360, $1}' | (cd "$directory/$node/data/tables" && xargs touch)
done
sizes="tables $(get_megabytes tables) MB, log $(get_megabytes log) MB"
sync
echo 3 >/proc/sys/vm/drop_caches
start=$(get_time)
run_local start nodes
until "$salvor" status --json | grep -q '"read_only":0,"dead":0'; do sleep 0.02; done
echo "$sizes: writable after $(calculate "$(get_time) - $start") s, $(($(get_io_bytes n0) / 1000000)) MB of I/O"
