#!/usr/bin/env bash
# Usage: bench/open-loop.sh VALUE_SIZE LOADERS SECONDS RATE...
# Offers each RATE of writes a second in turn to four nodes, from LOADERS Go clients, and counts the results by their kind.
# NODE_THREADS is the number of threads of each node, and NODE_CORES a list of cores that the nodes share.
source "$(dirname "$0")/cluster.sh"
readonly value_size=$1 loader_count=$2 seconds=$3 nodes='n[0-9]+'
shift 3

run_local up --nodes 4 --racks 4 --partitions 64
restart_without_fault_layer
wait_until_healthy 64
for pid in ${NODE_CORES:+$(list_pids "$nodes")}; do taskset --all-tasks --cpu-list --pid "$NODE_CORES" "$pid" >/dev/null; done
for rate; do
	cpu_before=$(get_cpu_seconds "$nodes") bytes_before=$(get_disk_bytes "$nodes") pids=()
	for index in $(seq "$loader_count"); do
		GOMAXPROCS=2 "$salvor" load --no-history --keyspace "bench$index" --keys $((20000000 / value_size)) --skew 0 --read-share 0 --delete-share 0 \
			--value-size "$value_size" --rate $((rate / loader_count)) --duration "${seconds}s" >"$directory/load$index" 2>/dev/null &
		pids+=($!)
	done
	wait "${pids[@]}" || true
	cat "$directory"/load* | awk -v rate="$rate" -v cpu="$(calculate "$(get_cpu_seconds "$nodes") - $cpu_before")" \
		-v bytes=$(($(get_disk_bytes "$nodes") - bytes_before)) '
		$1 == "total" {
			count += $2 * $3
			if ($2 > elapsed) elapsed = $2
			if ($6 > tail) tail = $6
			for (i = 9; i <= NF; i++) if (split($i, pair, "=") == 2) errors[pair[1]] += pair[2]
		}
		END {
			printf "%d offered: goodput %d/s, p99 %d ms, %d per node CPU-second, %d disk bytes each", rate, count / elapsed, tail, count / cpu, bytes / count
			for (kind in errors) printf ", %s=%d", kind, errors[kind]
			print ""
		}'
done
echo "peak node memory $(get_max_megabytes "$nodes" VmHWM) MB, verdicts $(cat "$directory"/m*/log | grep -cE 'node is (down|impaired)')"
