#!/usr/bin/env bash
# Usage: bench/rebuild.sh GIGABYTES RATE [flags of `salvor local up`, such as --tls]
# Four nodes with three cores each hold GIGABYTES of keys, and one is lost. The others each send and receive a quarter of
# that at RATE (such as 167MB/s, or auto), and are each the primary of 2,250 writes/s. The fault layer is off.
# TMPDIR selects the disk, which the nodes share. With COLD=1 the sources start with an empty page cache.
source "$(dirname "$0")/cluster.sh"
readonly gigabytes=$1 rate=$2 partition_count=48 value_size=250000 fill_rate=1200 write_rate=6750
shift 2

# get_status FIELD prints the sum of the numbers named FIELD in the status.
get_status() { "$salvor" status --json | grep -o "\"$1\": *[0-9]*" | awk -F: '{sum += $2} END {printf "%.0f\n", sum}'; }

# measure_load COMMAND... sends writes while COMMAND runs. It sets seconds, cpu_seconds and latency.
measure_load() {
	"$salvor" load --no-history --rate "$write_rate" --read-share 0 --duration 0 --json >"$directory/load.json" 2>/dev/null &
	local load_pid=$! start_cpu start
	sleep 0.2
	start_cpu=$(get_cpu_seconds 'n[012]') start=$(get_time)
	"$@"
	seconds=$(calculate "$(get_time) - $start" 3) cpu_seconds=$(calculate "$(get_cpu_seconds 'n[012]') - $start_cpu")
	kill -INT "$load_pid"
	wait "$load_pid"
	latency=$(grep -o '"writes": *{[^}]*' "$directory/load.json" | sed -n 1p | grep -o '"p\(50\|99\)_ms": *[0-9.]*' | tr -d '"' | xargs)
}

run_rebuild() {
	"$salvor" rebuild resume >/dev/null
	wait_until_healthy "$partition_count"
}

run_local up --nodes 4 --racks 4 --partitions "$partition_count" "$@"
NODE_THREADS=3 restart_without_fault_layer
wait_until_healthy "$partition_count"
run_uniform_writes --rate "$fill_rate" --value-size "$value_size" --duration "$(calculate "$gigabytes * 1e9 / $value_size / $fill_rate")s" >/dev/null
wait_until_healthy "$partition_count"
"$salvor" checkpoint &>/dev/null
for index in 0 1 2; do taskset -apc "$((3 * index))-$((3 * index + 2))" "$(list_pids "n$index")" >/dev/null; done
"$salvor" rebuild set --rate "$rate" >/dev/null
"$salvor" rebuild pause >/dev/null
kill -KILL "$(list_pids n3)"
"$salvor" decommission n3 >/dev/null
sync -f "$directory"
if [[ -n ${COLD:-} ]]; then
	for file in "$directory"/n[012]/data/tables/*; do dd if="$file" iflag=nocache count=0 status=none || true; done
fi
measure_load sleep 1

measure_load sleep 4
paused_latency=$latency paused_cores=$(calculate "$cpu_seconds / $seconds" 3)
measure_load run_rebuild
sleep 0.5 # Nodes report their counters in heartbeats.
copied=$(calculate "$(get_status rebuild_bytes_received) / 1e9" 3)
echo "rate $rate: $copied GB in $seconds s, $(calculate "$copied * 1000 / 3 / $seconds" 0) MB/s in and out of each node;" \
	"$(calculate "($cpu_seconds - $paused_cores * $seconds) / $copied") CPU seconds per GB at both ends;" \
	"writes paused $paused_latency, rebuilding $latency"
