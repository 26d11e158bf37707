#!/usr/bin/env bash
# Usage: bench/throughput.sh NODES PARTITIONS LOADERS RATE SECONDS [flags of `salvor load`]
# Offers RATE operations a second from each of LOADERS processes, and prints the goodput, the operations for
# each CPU-second of all nodes, and the worst loader's latency. Half of SECONDS of warm-up come first.
# UP holds further flags of `salvor local up`. FAULT_LAYER=off runs the processes as a deployment does.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 partition_count=$2 loader_count=$3 rate=$4 seconds=$5
shift 5

run_loaders() {
	local pids=()
	for index in $(seq "$loader_count"); do
		GOMAXPROCS=2 "$salvor" load --rate "$rate" --no-history --keyspace "bench$index" --keys 2000000 --delete-share 0 "$@" >"$directory/load$index" 2>/dev/null &
		pids+=($!)
	done
	wait "${pids[@]}" || true
}

# shellcheck disable=SC2086
run_local up --nodes "$node_count" --racks 3 --partitions "$partition_count" ${UP:-}
[[ ${FAULT_LAYER:-on} == on ]] || restart_without_fault_layer
run_loaders "$@" --duration "$((seconds / 2))s" --read-share 0
cpu_before=$(get_cpu_seconds 'n[0-9]+') disk_before=$(get_disk_bytes 'n[0-9]+')
run_loaders --read-share 0 "$@" --duration "${seconds}s"
cpu=$(calculate "$(get_cpu_seconds 'n[0-9]+') - $cpu_before")
disk=$(($(get_disk_bytes 'n[0-9]+') - disk_before))
failover_count=$(cat "$directory"/m*/log | grep -c 'node is down' || true)
cat "$directory"/load* | awk -v cpu="$cpu" -v disk="$disk" -v failovers="$failover_count" -v memory="$(get_max_megabytes 'n[0-9]+' VmHWM)" '
	$1 == "total" { goodput += $3; count += $2 * $3; if (line == "" || $6 + 0 > worst) { worst = $6; line = $0 } }
	END {
		print "worst loader:", line
		printf "goodput %d/s, %d per node CPU-second, %d disk bytes each, ", goodput, count / cpu, disk / count
		printf "peak node memory %d MB, nodes declared down %d\n", memory, failovers
	}'
