#!/usr/bin/env bash
# Usage: bench/startup.sh FILL_SECONDS [flags of `salvor local up`]
# Times three starts of nodes with 360 replicas each, from a cold page cache, after a power cut. Needs root.
# FILL_SECONDS of bulk writes set the size of the tables. 1,800,000 writes of 256 B then fill the log to its
# bound, and empty files bring the table directory to the 28,800 names of 3.6 TB.
source "$(dirname "$0")/cluster.sh"
readonly fill_seconds=$1
shift

get_megabytes() { du -sm "$directory/n0/data/$1" | cut -f1; }

get_loopback_bytes() { awk '$1 == "lo:" {print $2}' /proc/net/dev; }

run_local up --nodes 3 --racks 3 --partitions 360 "$@"
run_uniform_writes --rate 10000 --value-size 8192 --duration "${fill_seconds}s" >/dev/null
"$salvor" checkpoint >/dev/null 2>&1
disk_bytes=$(get_disk_bytes 'n[0-9]+') loopback_bytes=$(get_loopback_bytes)
write_count=$(run_uniform_writes --rate 100000 --duration 18s)
echo "$write_count writes, each $(calculate "($(get_disk_bytes 'n[0-9]+') - $disk_bytes) / $write_count" 0) B to disk" \
	"and $(calculate "($(get_loopback_bytes) - $loopback_bytes) / $write_count" 0) B over loopback"
for _ in 1 2 3; do
	run_local power-cut nodes
	sizes="tables $(get_megabytes tables) MB, log $(get_megabytes log) MB"
	for node in n0 n1 n2; do
		seq 28800 | awk '{printf "%d-1-%d-0-4096-1.table\n", $1 % 360, $1}' | (cd "$directory/$node/data/tables" && xargs touch)
	done
	until "$salvor" status --json | grep -q '"dead":360'; do sleep 0.1; done
	sync
	echo 3 >/proc/sys/vm/drop_caches
	start=$(get_time)
	run_local start nodes
	until "$salvor" status --json | grep -q '"read_only":0,"dead":0'; do sleep 0.02; done
	echo "$sizes: writable after $(calculate "$(get_time) - $start") s, $(($(get_io_bytes n0) / 1000000)) MB of I/O"
done
