#!/usr/bin/env bash
# Usage: bench/half-site.sh NODES ZONES "RACK..."...
# For each list of racks: cuts the power of a cluster of ten racks under load, and starts the members and those racks. It prints the
# share that serves without an approval, of the partitions with a copy there. ZONES is 0 for none.
source "$(dirname "$0")/cluster.sh"
readonly node_count=$1 zone_count=$2 partition_count=$((120 * $1))
shift 2

run_local up --nodes "$node_count" --racks 10 --partitions $partition_count $( ((zone_count == 0)) || echo --zones "$zone_count") \
	--set replace_lone_after=1h # Each event finds the original placement.
for racks; do
	"$salvor" load --no-history --rate 4000 --duration 4s &>/dev/null &
	sleep 3
	run_local power-cut all --torn
	run_local start metas $racks
	sleep 6
	"$salvor" status --json >"$directory/status"
	"$salvor" partitions --json | jq -r --arg racks "$racks" --slurpfile status "$directory/status" '
		($status[0].nodes | map({(.name): .alive}) | add) as $is_alive
		| [.partitions[] | select(any(.replicas[]; $is_alive[.]))] | length as $copy_count
		| ($status[0].partitions | .healthy + .degraded + .read_only) as $serving_count
		| "\($racks): \($serving_count) of \($copy_count) serve, \($serving_count / $copy_count * 1000 | floor / 10)%"'
	run_local start all
	wait_until_healthy $partition_count
done
