#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/merge-cycles.sh MEGABYTES [PARTITIONS [CYCLES [RATE]]]
# Overwrites PARTITIONS (360) partitions of MEGABYTES uniformly with values of 256 B, RATE (40000) a second, on three nodes with TLS
# and default settings. A cycle ends once every table from its start has been replaced. It measures CYCLES (3) after the first.
# The disk needs 5 * PARTITIONS * MEGABYTES.
#
# With 360 partitions the flushes have the size of a full node's. Small partitions have fewer tiers, so their write amplification is a
# lower bound for large ones. A cycle takes seconds instead of days, so merges fill more of it, and peak over mean is a lower bound too.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 partition_count=${2:-360} cycle_count=${3:-3} rate=${4:-40000}

create_cluster 3 "$partition_count"
run_dataset generate -megabytes "$megabytes"
install_private_tables
start_processes '[mn]*'
wait_until_healthy "$partition_count"
run_dataset load -operation set -rate "$rate" -cycles 1 -duration 24h >/dev/null
measure_load "SET in $cycle_count cycles" -operation set -rate "$rate" -cycles "$cycle_count" -duration 24h
run_dataset load -rate 5000 -duration 2s >/dev/null
"$salvor" checkpoint &>/dev/null
wait_for_merges
measure_load "SET before the next flush" -operation set -rate "$rate" -duration "$(calculate "100000 / $rate")s"
