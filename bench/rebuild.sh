#!/usr/bin/env bash
# Usage: [SALVOR=BINARY] bench/rebuild.sh GIGABYTES [RATE]
# Four nodes with three cores each, TLS and default settings hold GIGABYTES of settled tables with values of 256 B, and one is lost.
# The others each send and receive a quarter of that from an empty page cache, at RATE (auto, or such as 167MB/s), and are each the
# primary of 2,250 writes/s. The baseline is the same load on those nodes once they have three copies again.
# The same load then runs beside a scrub. LATENCY_FACTOR replaces the default.
# It fails if the rebuild takes less than MIN_SECONDS (20), or if the history check, a scrub or a sample of reads fails.
#
# The nodes share the disk under TMPDIR, which needs 4 times GIGABYTES, so it carries three nodes' traffic. No link limits them.
# The CPU time for a GB is a difference from the baseline. Delayed writes form larger batches and cost less, so it is a lower bound.
source "$(dirname "$0")/dataset.sh"
readonly gigabytes=$1 rate=${2:-auto} min_seconds=${MIN_SECONDS:-20} partition_count=48 write_rate=6750

# get_status FIELD prints the sum of the numbers named FIELD in the status.
get_status() { "$salvor" status --json | grep -o "\"$1\": *[0-9]*" | awk -F: '{sum += $2} END {printf "%.0f\n", sum}'; }

# measure_writes NAME COMMAND... records writes while COMMAND runs. It sets seconds, cpu_seconds and writes.
measure_writes() {
	"$salvor" load --history "$directory/history-$1" --rate "$write_rate" --read-share 0 --duration 0 --json >"$directory/load.json" 2>/dev/null &
	local load_pid=$! start_cpu start
	direct_pids+=("$load_pid")
	sleep 0.2
	start_cpu=$(get_cpu_seconds 'n[012]') start=$(get_time)
	"${@:2}"
	seconds=$(calculate "$(get_time) - $start" 1) cpu_seconds=$(calculate "$(get_cpu_seconds 'n[012]') - $start_cpu")
	kill -INT "$load_pid"
	wait "$load_pid"
	writes=$(grep -oE '"(writes|errors)": *\{[^}]*\}' "$directory/load.json" | sed -n '1,2{s/"//g; s/writes://; p}' | xargs)
}

run_rebuild() {
	"$salvor" rebuild resume >/dev/null
	wait_until_healthy "$partition_count"
}

create_cluster 4 "$partition_count"
run_dataset generate -megabytes "$(calculate "$gigabytes * 1000 / $partition_count")"
install_private_tables
NODE_THREADS=3 start_processes '[mn]*'
wait_until_healthy "$partition_count"
wait_for_merges
for index in 0 1 2; do taskset -apc "$((3 * index))-$((3 * index + 2))" "$(list_pids "n$index")" >/dev/null; done
"$salvor" rebuild set --rate "$rate" ${LATENCY_FACTOR:+--latency-factor "$LATENCY_FACTOR"} >/dev/null
"$salvor" rebuild pause >/dev/null
kill_nodes n3
"$salvor" decommission n3 >/dev/null
rm -r "$directory/n3/data"
sync -f "$directory"
measure_writes warm-up sleep 3
evict_tables

measure_writes rebuild run_rebuild
rebuild_seconds=$seconds rebuild_cpu_seconds=$cpu_seconds
echo "writes in the rebuild: $writes"
wait_for_merges
copied=$(calculate "$(get_status rebuild_bytes_received) / 1e9" 3)
measure_writes baseline sleep "$min_seconds"
echo "writes with three copies: $writes"
echo "rate $rate: $copied GB in $rebuild_seconds s, $(calculate "$copied * 1000 / 3 / $rebuild_seconds" 0) MB/s in and out of each node;" \
	"$(calculate "($rebuild_cpu_seconds - $cpu_seconds / $seconds * $rebuild_seconds) / $copied") CPU seconds per GB at both ends"

measure_writes scrub "$salvor" scrub 2>/dev/null
echo "writes in a scrub of $seconds s: $writes"
"$salvor" check "$directory"/history-* 2>/dev/null | tail -n 1
run_dataset load -rate 5000 -duration 2s >/dev/null
if ((${rebuild_seconds%.*} < min_seconds)); then
	echo "the rebuild took $rebuild_seconds s, expected at least $min_seconds s: raise GIGABYTES from $gigabytes" >&2
	exit 1
fi
