#!/usr/bin/env bash
# Usage: bench/restore-partition.sh STEP...
# Archives one partition in MinIO, destroys its copies, and times the restore from the node's start until it answers a read.
#   tables=MB, log=MB  writes that much, and archives it as tables or as entries
#   link=MB/s,LATENCY  restores through bench/link, and "link=none" directly
#   budget=RATE        fixes the rebuild rate of the later restores
# Each restore is compared with 16 parallel downloads of the tables on the same path. The disk needs 5 times the size. It needs curl and redis-cli.
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/s3.sh"
readonly value_size=${VALUE_SIZE:-16384} load_rate=${LOAD_MB_PER_SECOND:-250} link_address=127.0.0.1:$((${s3_address#*:} + 1))
go build -o "$directory/link" "$(dirname "$0")/link/main.go"
link_pid= log_megabytes=0
declare -A node_pids

# start_nodes NAME... starts those that are down, without the fault layer.
start_nodes() {
	for name; do
		[[ -z ${node_pids[$name]:-} ]] || continue
		"$salvor" node --cluster "$SALVOR_CLUSTER" --name "$name" --data-dir "$directory/$name/data" &>>"$directory/$name/log" &
		node_pids[$name]=$! direct_pids+=($!)
	done
}

# end_process PID also removes PID from direct_pids, because another process may have it by the end of the script.
end_process() {
	{ kill -KILL "$1" && wait "$1"; } 2>/dev/null || true
	for index in "${!direct_pids[@]}"; do [[ ${direct_pids[index]} != "$1" ]] || unset "direct_pids[index]"; done
}

# destroy_node NAME
destroy_node() {
	end_process "${node_pids[$1]}"
	node_pids[$1]=
	rm -r "$directory/$1/data/"*
}

write_megabytes() {
	local remaining=$1 # An overloaded partition refuses some writes.
	start_nodes n0 n1
	until [[ $(redis-cli -p "$port" SET probe 1 2>/dev/null) == OK ]]; do sleep 0.05; done
	while ((remaining > $1 / 100)); do
		remaining=$((remaining - value_size * $(run_uniform_writes --rate "$((load_rate * 1000000 / value_size))" --value-size "$value_size" \
			--timeout 30s --duration "$(calculate "$remaining / $load_rate" 3)s") / 1000000))
	done
}

seal_partition() {
	destroy_node n1
	until "$salvor" status --json | grep -q '"read_only":1'; do sleep 0.05; done
}

# use_link SETTING sets endpoint.
use_link() {
	[[ -z $link_pid ]] || end_process "$link_pid"
	link_pid= endpoint=$s3_address
	if [[ $1 != none ]]; then
		"$directory/link" -listen "$link_address" -target "$s3_address" -bandwidth "${1%,*}" -latency "${1#*,}" &
		link_pid=$! endpoint=$link_address
		direct_pids+=("$link_pid")
		until curl -sf "http://$endpoint/minio/health/cluster"; do sleep 0.05; done
	fi
	"$salvor" settings set "archive=${archive_url/$s3_address/$endpoint}" >/dev/null
}

# measure_path prints the MB/s of downloads that last about 2 s.
measure_path() {
	local start objects
	mapfile -t objects < <(cd "$s3_directory" && find salvor -name '*.table' -prune -exec du -s {} + | sort -rn | head -16 | cut -f2)
	start=$(get_time)
	for index in {0..15}; do
		while (($(calculate "($start + 2 - $(get_time)) * 1000" 0) > 20)); do
			curl -s -o /dev/null -w '%{size_download}\n' --max-time "$(calculate "$start + 2.02 - $(get_time)" 3)" --aws-sigv4 aws:amz:us-east-1:s3 \
				--user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "http://$endpoint/${objects[index % ${#objects[@]}]}" || true
		done &
	done | awk '{bytes += $1} END {printf "%.0f", bytes / 1e6 / 2.02}'
}

restore_partition() {
	local path_rate start seconds megabytes
	path_rate=$(measure_path)
	destroy_node n0
	# Later checkpoints would replace the entries.
	find "$s3_directory" -name '*.checkpoint' -prune -newer "$directory/synced" -exec rm -r {} +
	sync
	start=$(get_time)
	start_nodes n0
	until [[ $(redis-cli -p "$port" GET probe 2>/dev/null) == 1 ]]; do sleep 0.02; done
	seconds=$(calculate "$(get_time) - $start")
	megabytes=$(du -sb "$directory/n0/data/tables" | awk '{printf "%.0f", $1 / 1e6}')
	echo "$1: $megabytes MB ($log_megabytes as entries) in $seconds s, $(calculate "$megabytes / $seconds" 0) MB/s," \
		"$(calculate "100 * $megabytes / $seconds / $path_rate" 0)% of the path's $path_rate; $(get_max_megabytes n0 VmHWM) MB of memory, $(get_cpu_seconds n0) CPU s"
}

run_local up --nodes 3 --racks 3 --partitions 1
port=$("$salvor" status | awk '$1 == "RESP" && $3 == "n0" {sub(/.*:/, "", $4); print $4}')
run_local stop nodes
start_nodes n0 n1
for step; do
	case $step in
	tables=*)
		"$salvor" settings set archive=none >/dev/null
		write_megabytes "${step#*=}"
		"$salvor" checkpoint >/dev/null
		seal_partition
		use_link none
		"$salvor" archive sync >/dev/null
		log_megabytes=0
		;;
	log=*)
		use_link none
		write_megabytes "${step#*=}"
		seal_partition
		sleep 2
		until [[ $(get_archive_figure lag_seconds) == 0* ]]; do sleep 0.5; done
		log_megabytes=$((log_megabytes + ${step#*=}))
		;;
	budget=*) "$salvor" rebuild set --rate "${step#*=}" >/dev/null ;;
	link=*) use_link "${step#*=}" && restore_partition "$step" ;;
	*) echo "unknown step $step" >&2 && exit 2 ;;
	esac
	[[ $step != tables=* ]] || touch "$directory/synced"
done
"$salvor" scrub 2>/dev/null || true
