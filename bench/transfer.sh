#!/usr/bin/env bash
# Usage: bench/transfer.sh GIGABYTES [flags of `salvor local up`, such as --tls]
# Measures the transfer path between two node processes. Node n0 is left with the only copy of about GIGABYTES of
# tables, and the empty n1 copies them without a rate limit. The time runs from `rebuild resume` until every partition
# is writable, so it includes the verification at both ends, and the syncs. TMPDIR selects the disk.
source "$(dirname "$0")/cluster.sh"
readonly gigabytes=$1 partition_count=8 value_size=250000 write_rate=500
shift
export GOMAXPROCS=24 # `local up` divides it among the nodes.

# get_status FIELD prints the sum of the numbers named FIELD in the status.
get_status() { "$salvor" status --json | grep -o "\"$1\": *[0-9]*" | awk -F: '{sum += $2} END {printf "%.0f\n", sum}'; }

# wait_for_partitions STATE waits until every partition is in STATE.
wait_for_partitions() { until (($(get_status "$1") == partition_count)); do sleep 0.02; done; }

run_local up --nodes 3 --racks 3 --partitions "$partition_count" "$@"
"$salvor" load --no-history --rate "$write_rate" --duration "$(calculate "$gigabytes * 1e9 / $value_size / $write_rate")s" \
	--value-size "$value_size" --keys 100000000 --skew 0 --read-share 0 --delete-share 0 >/dev/null 2>&1
"$salvor" checkpoint >/dev/null 2>&1
"$salvor" rebuild set --rate 1000GB/s >/dev/null
"$salvor" rebuild pause >/dev/null
run_local kill n1 n2
wait_for_partitions read_only
run_local wipe n1 n2
run_local start n1
sync
sleep 3 # n1 registers, and reports that it is empty.

source_cpu=$(get_cpu_seconds n0) target_cpu=$(get_cpu_seconds n1) start=$(get_time)
"$salvor" rebuild resume >/dev/null
wait_for_partitions degraded
seconds=$(calculate "$(get_time) - $start" 3)
source_cpu=$(calculate "$(get_cpu_seconds n0) - $source_cpu") target_cpu=$(calculate "$(get_cpu_seconds n1) - $target_cpu")
sleep 1 # Nodes report their counters in heartbeats.
copied=$(calculate "$(get_status rebuild_bytes_received) / 1e9" 3)
echo "$copied GB in $seconds s: $(calculate "$copied / $seconds") GB/s;" \
	"CPU seconds per GB: source $(calculate "$source_cpu / $copied"), target $(calculate "$target_cpu / $copied")"
