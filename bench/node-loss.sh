#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] [DISK_PERCENT=75] [WARM_UP_SECONDS=N] bench/node-loss.sh MEGABYTES [SECONDS [RATE]]
# Ten nodes with TLS hold 400 partitions of MEGABYTES, which fill each tmpfs to DISK_PERCENT. One node is lost. Uniform overwrites of 256 B, RATE (22500)
# a second, run during the rebuild, and for SECONDS (60) on the nine nodes. It needs root, and 2000 * MEGABYTES of memory.
# With WARM_UP_SECONDS they also run before the loss, so the disks hold garbage when the rebuild starts.
# The log and the memory table have 1/16 of their default sizes. They and the fixed part of the reserve still take 50 MB of each disk.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 duration=${2:-60}s rate=${3:-22500} partition_count=400

print_usage() { echo "$1: disks are $(df --output=pcent "$directory"/n[0-8]/data | tail -n +2 | sort -n | sed -n '1p; $p' | xargs | sed 's/ / to /') full"; }

create_cluster 10 "$partition_count" --set log_size=16MiB --set memory_table_size=6MiB
run_dataset generate -megabytes "$megabytes" -merged
install_private_tables -link
limit_disks "${DISK_PERCENT:-75}"
start_processes '[mn]*'
wait_until_healthy "$partition_count"
if [[ -v WARM_UP_SECONDS ]]; then measure_load "SET on ten nodes" -operation set -rate "$rate" -duration "${WARM_UP_SECONDS}s"; fi
print_usage "ten nodes"
kill_nodes n9
"$salvor" decommission n9 >/dev/null
start=$(get_time)
until "$salvor" status --json | grep -q "\"healthy\":$partition_count,"; do
	measure_load "SET in the rebuild" -operation set -rate "$rate" -duration 5s
done
print_usage "three copies within $(calculate "$(get_time) - $start" 0) s"
measure_load "SET on nine nodes" -operation set -rate "$rate" -duration "$duration"
print_usage "at the end"
run_dataset load -rate 5000 -duration 2s >/dev/null
