#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] [DISK_PERCENT=N] bench/merge-cycles.sh MEGABYTES [PARTITIONS [CYCLES [RATE]]]
# Overwrites PARTITIONS (360) partitions of MEGABYTES uniformly with values of 256 B, RATE (40000) a second, on three nodes with TLS
# and default settings. A cycle ends once every table from its start has been replaced. It measures CYCLES (3) after the first.
# The disk needs 5 * PARTITIONS * MEGABYTES. With DISK_PERCENT, which needs root, each node gets a tmpfs that its live data fills that far.
# Its log and memory table then have 1/16 of their default sizes, which would fill the rest.
#
# With 360 partitions the flushes have the size of a full node's. Small partitions have fewer tiers, so their write amplification is a
# lower bound for large ones. A cycle takes seconds instead of days, so merges fill more of it, and peak over mean is a lower bound too.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 partition_count=${2:-360} cycle_count=${3:-3} rate=${4:-40000}

create_cluster 3 "$partition_count" ${DISK_PERCENT:+--set log_size=16MiB --set memory_table_size=6MiB}
run_dataset generate -megabytes "$megabytes"
install_private_tables
if [[ -v DISK_PERCENT ]]; then limit_disks "$DISK_PERCENT"; fi
start_processes '[mn]*'
wait_until_healthy "$partition_count"
wait_for_merges
measure_load "SET before the first flush" -operation set -rate "$rate" -duration "$(calculate "100000 / $rate")s"
measure_load "SET in the first cycle" -operation set -rate "$rate" -cycles 1 -duration 24h
measure_load "SET in $cycle_count cycles" -operation set -rate "$rate" -cycles "$cycle_count" -duration 24h
run_dataset load -rate 5000 -duration 2s >/dev/null
