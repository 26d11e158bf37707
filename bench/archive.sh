#!/usr/bin/env bash
# Usage: [KEYS=N] bench/archive.sh NODES PARTITIONS SECONDS MODE... [-- LOAD_FLAG...]
# Offers 2,250 writes a second for each node to a cluster without the fault layer. Each MODE is a run: "off" has no archive, "on"
# has one, and a duration has one with that retention. It prints the write p99, the lag's p99, and the requests and bytes.
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/s3.sh"
readonly node_count=$1 partition_count=$2 seconds=$3 rate=2250
shift 3
modes=()
while (($# > 0)) && [[ $1 != -- ]]; do modes+=("$1") && shift; done
readonly load_flags=("${@:2}")

run_load() {
	GOMAXPROCS=2 "$salvor" load --no-history --keyspace bench --keys "${KEYS:-100000000}" --read-share 0 --delete-share 0 \
		--rate $((node_count * rate)) --duration "$1" "${load_flags[@]}" 2>/dev/null |
		awk '$1 == "total" {printf "goodput %d/s, p50 %s ms, p99 %s ms", $3, $4, $6}'
}

# list_lags prints each node's lag four times a second, until the load ends.
list_lags() {
	while kill -0 "$1" 2>/dev/null; do
		"$salvor" archive status --brief --json | grep -o '"lag_seconds":[0-9.e-]*' | awk -F: 'NR > 1 {print $2}'
		sleep 0.23
	done
}

run_local up --nodes "$node_count" --racks "$node_count" --partitions "$partition_count"
restart_without_fault_layer
wait_until_healthy "$partition_count"
run_load 2s >/dev/null
for mode in "${modes[@]}"; do
	if [[ $mode == off ]]; then
		"$salvor" settings set archive=none >/dev/null
		run_load "${seconds}s" >"$directory/load" &
		while kill -0 $! 2>/dev/null; do "$salvor" settings >/dev/null && sleep 0.23; done # The same disturbance as list_lags.
		echo "off: $(<"$directory/load")"
		continue
	fi
	"$salvor" settings set "archive=$archive_url" "archive_retention=${mode/#on/24h}" >/dev/null
	"$salvor" archive sync >/dev/null
	sleep 0.3
	start=$(get_time) requests=$(get_archive_figure requests) uploaded=$(get_archive_figure uploaded_bytes) written=$(get_archive_figure written_bytes)
	run_load "${seconds}s" >"$directory/load" &
	lag=$(list_lags $! | sort -g | awk '{lags[NR] = $1} END {printf "p99 %.2f s, max %.2f s", lags[int(0.99 * NR + 0.999)], lags[NR]}')
	echo "$mode: $(<"$directory/load"); lag $lag;" \
		"$(calculate "($(get_archive_figure requests) - $requests) / $node_count / ($(get_time) - $start)") requests/s a node;" \
		"$(calculate "($(get_archive_figure uploaded_bytes) - $uploaded) / ($(get_archive_figure written_bytes) - $written)") bytes a byte"
done
