#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] [READ_RATE=6750] bench/full-node.sh MEGABYTES [PARTITIONS [SECONDS]]
# Three nodes with TLS and default settings each hold PARTITIONS (360) partitions of MEGABYTES, with values of 256 B. Each load
# lasts SECONDS (10). It needs root and mkfs.xfs.
#
# The partitions share the extents of one set of tables, on a sparse XFS image of 8 TiB. The disk under TMPDIR needs
# MEGABYTES * (1.1 + PARTITIONS / 230), which is 27 GB for 10000, and what the merges write in SECONDS.
#
# Each table has its own inode, digests and cached pages, so memory, descriptors, read counts and the start are those of a full
# node. Times of table I/O include a loop device, and a cache below the file system sees only the shared extents. The logs are
# outside the image. The three copies of a table share their cached pages. Every partition stores all keys and serves only its own,
# so scans are meaningless. Merges write real bytes, so only their beginning fits; bench/merge-cycles.sh runs whole cycles.
# The logs are almost empty at the kill; bench/startup.sh has full ones.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 partition_count=${2:-360} duration=${3:-10}s read_rate=${READ_RATE:-6750} write_rate=6750 volume=$directory/volume
dataset_directory=$volume/generated

# move_nodes_to_volume mounts the image, and moves each data directory there, except for its log.
move_nodes_to_volume() {
	local device node
	truncate -s 8T "$volume.img"
	mkfs.xfs -q -m reflink=1 -s size=4096 -l size=256m "$volume.img"
	device=$(losetup --find --show --direct-io=on "$volume.img")
	mount --mkdir "$device" "$volume" || { losetup --detach "$device" && false; }
	losetup --detach "$device" # The kernel defers this until the unmount.
	for node in n0 n1 n2; do
		mv "$directory/$node/data/log" "$directory/$node/wal"
		mv "$directory/$node/data" "$volume/$node"
		ln -s "$volume/$node" "$directory/$node/data"
		ln -s "$directory/$node/wal" "$volume/$node/log"
	done
}

# crash_nodes returns once the metadata service has noticed the crash.
crash_nodes() {
	kill_nodes 'n[0-9]+'
	until [[ $("$salvor" status --json) == *"\"dead\":$partition_count,"* ]]; do sleep 0.1; done
}

# measure_restart LABEL prints the time from the start of killed nodes, with evicted tables, until each partition has acknowledged a write.
measure_restart() {
	local start
	crash_nodes
	evict_tables
	start=$(get_time)
	start_processes 'n*'
	run_dataset seed
	echo "$1: writable in $(calculate "$(get_time) - $start") s"
	wait_until_healthy "$partition_count"
}

create_cluster 3 "$partition_count"
move_nodes_to_volume
run_dataset generate -megabytes "$megabytes" -shared -merge-due
run_dataset install -link
sync -f "$volume"
start_processes '[mn]*'
wait_until_healthy "$partition_count"
wait_for_merges
echo "each node: $(find "$volume/n0/tables" -type f | wc -l) tables, $(get_table_megabytes n0) MB"

measure_restart "after a kill"
sleep 3
echo "idle memory: $(get_max_megabytes 'n[0-9]+' VmRSS) MB"

measure_load "GET, after the start" -rate 2000 -duration "$duration"
measure_load "GET, while the filters are cached" -rate "$read_rate" -duration 40s
evict_tables
measure_load "GET, uncached" -rate "$read_rate" -duration "$duration" -seed 1
measure_load "GET, page cache only" -rate "$read_rate" -duration "$duration" -seed 1
evict_tables
measure_load "GET, absent" -operation absent -rate "$read_rate" -duration "$duration"
run_dataset load -rate "$read_rate" -duration 2s -keys 1000 >/dev/null
measure_load "GET, no table read" -rate "$read_rate" -duration 3s -keys 1000

measure_load "SET" -operation set -rate "$write_rate" -duration "$duration"
evict_tables
measure_load "IFEQ, uncached" -operation ifeq -rate "$write_rate" -duration "$duration"
echo "peak memory: $(get_max_megabytes 'n[0-9]+' VmHWM) MB"

wait_until_healthy "$partition_count"
stop_processes
run_dataset install -link -merge-due
sync -f "$volume"
evict_tables
start_processes '[mn]*'
wait_until_healthy "$partition_count"
start_merges
measure_load "SET, all merges due" -operation set -rate "$write_rate" -duration "$duration"
