#!/usr/bin/env bash
# Usage: bench/throughput.sh NODES PARTITIONS LOADERS RATE SECONDS [flags of `salvor load`]
# Offers RATE operations a second from each of LOADERS processes, and prints the goodput, the operations for
# each CPU-second of all nodes, and the worst loader's latency. Half of SECONDS of warm-up come first.
# UP holds further flags of `salvor local up`. FAULT_LAYER=off runs the processes as a deployment does,
# each node on NODE_THREADS threads. WARM_UP holds flags of `salvor load` for the warm-up, and RACKS is 3 by default.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 partition_count=$2 loader_count=$3 rate=$4 seconds=$5
shift 5

# run_loaders FLAG VALUE... runs all loaders. The last value of each flag applies.
run_loaders() {
	local -A values=([--rate]=$rate [--keys]=2000000 [--delete-share]=0 [--read-share]=0)
	local flag flags=() pids=()
	while (($#)); do values[$1]=$2 && shift 2; done
	for flag in "${!values[@]}"; do flags+=("$flag=${values[$flag]}"); done
	for index in $(seq "$loader_count"); do
		GOMAXPROCS=2 "$salvor" load --no-history --keyspace "bench$index" "${flags[@]}" >"$directory/load$index" 2>/dev/null &
		pids+=($!)
	done
	wait "${pids[@]}" || true
}

# shellcheck disable=SC2086
run_local up --nodes "$node_count" --racks "${RACKS:-3}" --partitions "$partition_count" ${UP:-}
[[ ${FAULT_LAYER:-on} == on ]] || restart_without_fault_layer
# shellcheck disable=SC2086
run_loaders "$@" --duration "$((seconds / 2))s" --read-share 0 ${WARM_UP:-}
readonly nodes='n[0-9]+'
get_counters() { echo "$(get_cpu_seconds "$nodes") $(get_disk_bytes "$nodes") $(get_context_switches "$nodes") $(get_tcp_segments)"; }
before=$(get_counters)
run_loaders "$@" --duration "${seconds}s"
failover_count=$(cat "$directory"/m*/log | grep -c 'node is down' || true)
cat "$directory"/load* | awk -v counters="$before $(get_counters)" -v failovers="$failover_count" -v memory="$(get_max_megabytes "$nodes" VmHWM)" '
	$1 == "total" { goodput += $3; count += $2 * $3; if (line == "" || $6 + 0 > worst) { worst = $6; line = $0 } }
	END {
		split(counters, counter)
		for (i = 1; i <= 4; i++) each[i] = (counter[i + 4] - counter[i]) / count
		print "worst loader:", line
		printf "goodput %d/s, %d per node CPU-second; each: %d disk bytes, ", goodput, 1 / each[1], each[2]
		printf "%.2f context switches, %.2f TCP segments; ", each[3], each[4]
		printf "peak node memory %d MB, nodes declared down %d\n", memory, failovers
	}'
