#!/usr/bin/env bash
# Usage: bench/scale.sh NODES PARTITIONS [flags of `salvor local up`]
# Prints what an idle cluster costs, the time and memory of `status` and `diagnose` with every partition dead,
# and what the metadata leader spends on the recovery from a power cut of five racks in eight. Needs GNU time.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 partition_count=$2 idle_seconds=10

# measure_leader DESCRIPTION COMMAND... prints what the leader uses while COMMAND runs.
measure_leader() {
	local leader start cpu bytes
	leader=$("$salvor" status --json | sed 's/.*"leader":"\([^"]*\)".*/\1/')
	start=$(get_time) cpu=$(get_cpu_seconds "$leader") bytes=$(get_io_bytes "$leader")
	"${@:2}"
	echo "leader, $1: $(calculate "$(get_time) - $start") s, $(calculate "$(get_cpu_seconds "$leader") - $cpu") CPU-s," \
		"$(calculate "($(get_io_bytes "$leader") - $bytes) / 1e6" 1) MB of I/O, $(get_max_megabytes "$leader" VmRSS) MB resident"
}

recover_racks() {
	run_local start r0 r1 r2 r3 r4
	wait_until_healthy "$partition_count"
}

run_local up --nodes "$node_count" --racks 8 --partitions "$partition_count" "${@:3}"
sleep 5
node_cpu=$(get_cpu_seconds 'n[0-9]+') start=$(get_time)
measure_leader idle sleep "$idle_seconds"
echo "idle node: $(calculate "100 * ($(get_cpu_seconds 'n[0-9]+') - $node_cpu) / $node_count / ($(get_time) - $start)")% of a core," \
	"at most $(get_max_megabytes 'n[0-9]+' VmRSS) MB resident"
run_local power-cut r0 r1 r2 r3 r4
sleep 5
measure_leader recovery recover_racks
run_local power-cut nodes
sleep 3
for command in status 'status --json' diagnose 'diagnose --json'; do
	# shellcheck disable=SC2086
	command time -q -f "$command: %e s, %M kB" "$salvor" $command 2>&1 >/dev/null || true
done
