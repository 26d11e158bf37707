#!/usr/bin/env bash
# Usage: bench/marks.sh NODES RATE SECONDS HOLDER_COUNT...
# Offers RATE writes a second for each node, from four processes, to a cluster without the fault layer. For each value of
# mark_holders, it prints the nodes' CPU time for each write, and the loaders' mean latencies.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 rate=$2 seconds=$3 loader_count=4
shift 3

run_loaders() {
	local pids=()
	for index in $(seq "$loader_count"); do
		GOMAXPROCS=2 "$salvor" load --no-history --keyspace "bench$index" --keys 2000000 --read-share 0 --delete-share 0 \
			--rate $((node_count * rate / loader_count)) --duration "$1" >"$directory/load$index" 2>/dev/null &
		pids+=($!)
	done
	wait "${pids[@]}" || true
}

run_local up --nodes "$node_count" --racks 8 --tls --partitions $((120 * node_count))
"$salvor" settings set sync_rate=1000 &>/dev/null
restart_without_fault_layer
wait_until_healthy $((120 * node_count))
run_loaders "${seconds}s"
for holder_count; do
	"$salvor" settings set "mark_holders=$holder_count" &>/dev/null
	sleep 0.7
	cpu_before=$(get_cpu_seconds 'n[0-9]+')
	run_loaders "${seconds}s"
	cpu=$(calculate "$(get_cpu_seconds 'n[0-9]+') - $cpu_before")
	cat "$directory"/load* | awk -v holders="$holder_count" -v cpu="$cpu" -v loaders="$loader_count" '
		$1 == "total" { goodput += $3; count += $2 * $3; median += $4 / loaders; tail += $6 / loaders }
		END { printf "%d holders: goodput %d/s, %.0f us of CPU each, p50 %.1f ms, p99 %.1f ms\n", holders, goodput, 1e6 * cpu / count, median, tail }'
done
