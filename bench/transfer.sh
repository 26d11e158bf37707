#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] [DATASET=DIRECTORY] bench/transfer.sh PARTITIONS MEGABYTES [RATE]
# Measures one stream between two nodes of three cores each, with TLS and without load. Node n0 is left with the only copy of
# PARTITIONS partitions of MEGABYTES each, and the empty n1 copies them at RATE (auto, or such as 1000GB/s). The time runs from
# `rebuild resume` until every partition is writable, so it includes the verification at both ends, and the syncs.
# TMPDIR selects the disk. DATASET keeps the generated tables for the next run, and must be on that disk.
source "$(dirname "$0")/dataset.sh"
readonly partition_count=$1 megabytes=$2 rate=${3:-auto}
dataset_directory=${DATASET:-$dataset_directory}

# wait_for_partitions STATE waits until every partition is in STATE.
wait_for_partitions() { until "$salvor" status --json 2>/dev/null | grep -q "\"$1\":${partition_count}[,}]"; do sleep 0.02; done; }

create_cluster 3 "$partition_count"
if [[ ! -d $dataset_directory ]]; then run_dataset generate -megabytes "$megabytes"; fi
run_dataset install -link
NODE_THREADS=3 start_processes '[mn]*'
wait_for_partitions healthy
"$salvor" rebuild set --rate "$rate" >/dev/null
"$salvor" rebuild pause >/dev/null
kill_nodes 'n[12]'
wait_for_partitions read_only
find "$directory/n1/data" -mindepth 1 -delete
NODE_THREADS=3 start_processes n1
sync -f "$directory"
sleep 6 # The second copies become due.
evict_tables 2>/dev/null || true

source_cpu=$(get_cpu_seconds n0) target_cpu=$(get_cpu_seconds n1) start=$(get_time)
"$salvor" rebuild resume >/dev/null
wait_for_partitions degraded
seconds=$(calculate "$(get_time) - $start" 3)
source_cpu=$(calculate "$(get_cpu_seconds n0) - $source_cpu") target_cpu=$(calculate "$(get_cpu_seconds n1) - $target_cpu")
gigabytes=$(calculate "$(get_table_megabytes n1) / 1000" 3)
echo "$gigabytes GB in $seconds s: $(calculate "$gigabytes * 1000 / $seconds" 0) MB/s;" \
	"$(calculate "($source_cpu + $target_cpu) / $gigabytes") CPU seconds per GB, of which $(calculate "$source_cpu / $gigabytes") at the source"
