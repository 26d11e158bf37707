#!/usr/bin/env bash
# Usage: bench/leader.sh NODES PARTITIONS WRITES_PER_SECOND CLIENTS
# Prints what the metadata leader of a cluster of 40 racks uses and sends under load, then while half of the racks are frozen, and
# then while they return after a power cut. Needs curl, jq and ss.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 partition_count=$2 rate=$3 client_count=$4 racks=$(printf 'r%d ' {0..39..2})

get_applied_index() {
	curl -sk --cert "$(find "$directory" -name reader.pem)" "https://$leader_address/metrics" | awk '/^salvor_meta_applied_index/ {print $2}'
}

# get_sent_bytes prints what the leader has written to its open sockets.
get_sent_bytes() {
	ss -tinpOH | awk -v process="pid=$(list_pids "$leader")," 'index($0, process) {
		bytes += $3
		if (match($0, /bytes_acked:[0-9]+/)) bytes += substr($0, RSTART + 12, RLENGTH - 12)
	} END {printf "%.0f\n", bytes}'
}

# measure_leader DESCRIPTION COMMAND... prints what the leader uses while COMMAND runs.
measure_leader() {
	local start cpu bytes index seconds
	bytes=$(get_sent_bytes) index=$(get_applied_index) cpu=$(get_cpu_seconds "$leader") start=$(get_time)
	"${@:2}"
	seconds=$(calculate "$(get_time) - $start") cpu=$(calculate "$(get_cpu_seconds "$leader") - $cpu")
	echo "$1: $seconds s, $cpu CPU-s ($(calculate "$cpu / $seconds") cores), $(calculate "($(get_applied_index) - $index) / $seconds" 1) entries/s," \
		"$(calculate "($(get_sent_bytes) - $bytes) / 1e6" 1) MB sent"
}

# freeze_racks prints when the counts of partitions by state last changed within 6 s.
freeze_racks() {
	local start counts previous='' changed_after
	run_local pause $racks
	start=$(get_time)
	while (($(calculate "$(get_time) - $start < 6" 0))); do
		counts=$("$salvor" status --json | jq -c .partitions) || true
		[[ $counts == "$previous" ]] || changed_after=$(calculate "$(get_time) - $start") previous=$counts
		sleep 0.05
	done
	echo "settled after $changed_after s: $counts"
}

start_racks() {
	run_local start $racks
	wait_until_healthy "$partition_count"
}

run_local up --nodes "$node_count" --racks 40 --partitions "$partition_count" --tls --set replace_lone_after=1h
leader=$("$salvor" status --json | jq -r .leader)
leader_address=$(grep -oP "name: $leader, address: '\\K[^']+" "$SALVOR_CLUSTER")
"$salvor" load --no-history --read-share 0 --delete-share 0 --skew 0 --keys 10000000 --rate "$rate" --clients "$client_count" --duration 0 &>/dev/null &
direct_pids+=($!)
sleep 28
measure_leader steady sleep 10
measure_leader failure freeze_racks
run_local power-cut $racks
sleep 1
measure_leader return start_racks
