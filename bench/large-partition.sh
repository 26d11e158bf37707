#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/large-partition.sh MEGABYTES
# Takes one partition of that size, on three nodes with TLS, through a full merge beside 2,250 writes/s, uncached reads, a power
# cut, a merge of damaged copies, a catch-up after writes that make a merge due, and a rebuild. The partition starts with values
# of 256 B. The missed writes have 16 KiB. The rebuilt copy must have a sample of the former and a recorded 2% of the latter.
# No byte is shared, but the partition has the nodes' caches and memory tables to itself. The faults run over the fault layer.
# The disk needs 4.5 times MEGABYTES. It needs redis-cli.
source "$(dirname "$0")/dataset.sh"
readonly megabytes=$1 value_size=16384 load_rate=${LOAD_MB_PER_SECOND:-100}
load_count=0

# write_megabytes COUNT writes new keys, records the first 2% in a history, and flushes them.
write_megabytes() {
	load_count=$((load_count + 1))
	local load=("$salvor" load --rate "$((load_rate * 1000000 / value_size))" --value-size "$value_size" --timeout 30s
		--keys 100000000 --skew 0 --read-share 0 --delete-share 0)
	"${load[@]}" --duration "$(calculate "0.02 * $1 / $load_rate" 3)s" --history "$directory/history$load_count" &>/dev/null
	local remaining=$(($1 * 98 / 100)) # An overloaded partition refuses some writes.
	while ((remaining > $1 / 100)); do
		remaining=$("${load[@]}" --duration "$(calculate "$remaining / $load_rate" 3)s" --no-history 2>/dev/null |
			awk -v remaining="$remaining" -v size="$value_size" '$1 == "total" {printf "%.0f", remaining - $2 * $3 * size / 1e6}')
	done
	"$salvor" checkpoint >/dev/null
}

# get_copied_megabytes waits for the nodes' next reports.
get_copied_megabytes() {
	sleep 1
	"$salvor" status --json | sed -E 's/.*"bytes_copied":([0-9]+).*/\1/' | awk '{printf "%.1f", $1 / 1e6}'
}

get_port() { "$salvor" status | awk -v name="$1" '$1 == "RESP" && $3 == name {sub(/.*:/, "", $4); print $4}'; }

# start_and_wait NODE TARGET... prints the seconds from the start of the targets until NODE acknowledges a write.
start_and_wait() {
	local port start
	port=$(get_port "$1") start=$(get_time)
	run_local start "${@:2}"
	until [[ $(redis-cli --tls --cacert "$directory/cluster-credentials/ca.crt" -p "$port" SET probe 1 2>/dev/null) == OK ]]; do sleep 0.01; done
	calculate "$(get_time) - $start"
}

create_cluster 3 1
REDISCLI_AUTH=$(<"$directory/cluster-credentials/client.password")
export REDISCLI_AUTH
# The full merge drops the replaced records of the newer runs, which are 19% of the oldest.
run_dataset generate -megabytes "$((megabytes * 119 / 100))" -merge-due
install_private_tables -merge-due
evict_tables
start_processes '[mn]*'
wait_until_healthy 1
start_merges
measure_load "SET in a full merge" -operation set -rate 2250 -cycles 1 -duration 30m
wait_for_merges
echo "tables: $(get_table_megabytes n0) MB on each node"
measure_load "SET after it" -operation set -rate 2250
evict_tables
measure_load "GET, evicted tables" -rate 2000 -duration 5s

stop_processes
run_local start all
wait_until_healthy 1
run_dataset load -operation set -rate 2250 -duration 1s >/dev/null
run_local power-cut nodes --torn
echo "power cut: writable in $(start_and_wait n0 nodes) s"
wait_until_healthy 1

run_local power-cut nodes
for index in 0 1 2; do run_local corrupt "n$index" --sectors 20 --files table --seed "$((index + 1))"; done
seconds=$(start_and_wait n0 nodes)
wait_until_healthy 1
start=$(get_time)
result=$("$salvor" scrub 2>/dev/null)
echo "damaged copies: writable in $seconds s, scrub in $(calculate "$(get_time) - $start") s: $result"

# n2 misses 25% of the data, and returns as the only second copy.
"$salvor" checkpoint >/dev/null
run_local stop n2
missed=$((megabytes * 25 / 100))
write_megabytes "$missed"
wait_for_merges
run_local stop n1
copied_before=$(get_copied_megabytes)
seconds=$(start_and_wait n0 n2)
echo "catch-up: missed $missed MB, moved $(calculate "$(get_copied_megabytes) - $copied_before" 0) MB, writable in $seconds s"
run_local start n1
wait_until_healthy 1
wait_for_merges

run_local kill n2
run_local wipe n2
copied_before=$(get_copied_megabytes) start=$(get_time)
run_local start n2
wait_until_healthy 1
seconds=$(calculate "$(get_time) - $start")
echo "rebuild: moved $(calculate "$(get_copied_megabytes) - $copied_before" 0) MB in $seconds s"

# The rebuilt copy answers the final reads.
run_local stop n0 n1
"$salvor" check "$directory"/history* --cluster "$SALVOR_CLUSTER" 2>/dev/null
run_dataset load -duration 2s >/dev/null
