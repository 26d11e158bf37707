#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/catch-up.sh MEGABYTES MISSED_MEGABYTES second|third [MERGE_SECONDS]
# A copy of one partition is killed MERGE_SECONDS after a full merge has become due. It misses writes, and returns as the
# second or third copy. Prints the bytes that it moves, and the time from its start until it is in the write set.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 missed_megabytes=$2 value_size=16384 write_rate=1500

get_status_field() { "$salvor" status --json | sed -E "s/.*\"$1\":([0-9]+).*/\1/"; }

create_cluster 3 1
run_dataset generate -megabytes "$((megabytes * 119 / 100))" -merge-due
install_private_tables -merge-due
start_processes '[mn]*'
wait_until_healthy 1
start_merges
sleep "${4:-1}"
kill_nodes n2
sleep 1
"$salvor" load --rate "$write_rate" --value-size "$value_size" --keys 100000000 --skew 0 --read-share 0 --delete-share 0 \
	--duration "$(calculate "$missed_megabytes * 1e6 / $value_size / $write_rate" 3)s" --history "$directory/history" &>/dev/null
"$salvor" checkpoint &>/dev/null || true # It reports the node that is down.
wait_for_merges
expected_state=healthy
if [[ $3 == second ]]; then
	expected_state=degraded
	kill_nodes n1
	until [[ $(get_status_field read_only) == 1 ]]; do sleep 0.1; done
fi
evict_tables
copied_bytes=$(get_status_field bytes_copied) start=$(get_time)
start_processes n2
until [[ $(get_status_field "$expected_state") == 1 ]]; do sleep 0.01; done
seconds=$(calculate "$(get_time) - $start")
sleep 1
echo "$3 copy: missed $missed_megabytes MB, moved $(calculate "($(get_status_field bytes_copied) - $copied_bytes) / 1e6" 0) MB, a member after $seconds s"
"$salvor" check "$directory/history" --cluster "$SALVOR_CLUSTER" 2>/dev/null | head -1
