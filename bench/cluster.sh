# Sourced by the benchmarks: a temporary local cluster, and the resources that its processes use.
set -euo pipefail
readonly salvor=${SALVOR:-./salvor}
directory=$(mktemp -d)
readonly directory
export SALVOR_CLUSTER=$directory/cluster.yaml
direct_pids=()
trap 'run_local down; stop_processes; remove_directory' EXIT

remove_directory() {
	local mount_point
	for mount_point in "$directory"/{volume,n*/data}; do
		if mountpoint -q --nofollow "$mount_point"; then umount "$mount_point"; fi
	done
	rm -rf "$directory"
}

# run_local COMMAND ARGUMENT... runs `salvor local` on the cluster.
run_local() { "$salvor" local "$1" --dir "$directory" "${@:2}" >/dev/null; }

# start_processes PATTERN starts the members and nodes whose names match the glob, without the fault layer.
start_processes() {
	local data name node_directories=("$directory"/n*/data)
	local thread_count=${NODE_THREADS:-$(($(nproc) / ${#node_directories[@]}))}
	for data in "$directory"/$1/data; do
		name=$(basename "$(dirname "$data")")
		if [[ $name == m* ]]; then
			"$salvor" meta --cluster "$SALVOR_CLUSTER" --name "$name" --data-dir "$data" &>>"$directory/$name/log" &
		else
			GOMAXPROCS=$((thread_count > 2 ? thread_count : 2)) "$salvor" node --cluster "$SALVOR_CLUSTER" --name "$name" \
				--data-dir "$data" &>>"$directory/$name/log" &
		fi
		direct_pids+=($!)
	done
}

# stop_processes ends the processes in direct_pids gracefully.
stop_processes() {
	kill "${direct_pids[@]}" 2>/dev/null || true
	wait
	direct_pids=()
}

# restart_without_fault_layer replaces the local cluster's processes by ones that this script starts.
restart_without_fault_layer() {
	run_local down
	start_processes '[mn]*'
	until "$salvor" status &>/dev/null; do sleep 0.1; done
}

# run_uniform_writes FLAG... prints the number of acknowledged writes.
run_uniform_writes() {
	"$salvor" load --no-history --read-share 0 --delete-share 0 --skew 0 --keys 100000000 "$@" 2>/dev/null | awk '$1 == "total" {printf "%.0f\n", $2 * $3}'
}

# wait_until_healthy PARTITIONS
wait_until_healthy() {
	until "$salvor" status --json 2>/dev/null | grep -q "\"healthy\":$1,"; do sleep 0.1; done
}

# list_pids PATTERN prints the IDs of the cluster's processes whose names match PATTERN.
list_pids() { pgrep -f -- "--cluster $SALVOR_CLUSTER --name $1 "; }

# get_cpu_seconds PATTERN prints their total user and system time.
get_cpu_seconds() {
	for pid in $(list_pids "$1"); do cat "/proc/$pid/stat"; done | awk -v hertz="$(getconf CLK_TCK)" '{ticks += $14 + $15} END {print ticks / hertz}'
}

# get_max_megabytes PATTERN FIELD prints the highest value of a memory FIELD of /proc/PID/status.
get_max_megabytes() {
	for pid in $(list_pids "$1"); do cat "/proc/$pid/status"; done | awk -v field="$2:" '$1 == field && $2 > max {max = $2} END {print int(max / 1024)}'
}

# get_io_bytes PATTERN prints the bytes that they have read and written, on sockets and files.
get_io_bytes() {
	for pid in $(list_pids "$1"); do cat "/proc/$pid/io"; done | awk '/^[rw]char/ {bytes += $2} END {printf "%.0f\n", bytes}'
}

# get_disk_bytes PATTERN prints the bytes that they have caused the disk to write.
get_disk_bytes() {
	for pid in $(list_pids "$1"); do cat "/proc/$pid/io"; done |
		awk '/^write_bytes/ {bytes += $2} /^cancelled_write_bytes/ {bytes -= $2} END {printf "%.0f\n", bytes}'
}

# get_context_switches PATTERN prints how often their threads have blocked.
get_context_switches() {
	for pid in $(list_pids "$1"); do cat "/proc/$pid"/task/*/status; done | awk '/^voluntary_ctxt/ {count += $2} END {print count}'
}

# get_tcp_segments prints the number of TCP segments that the machine has sent.
get_tcp_segments() { awk '$1 == "Tcp:" {count = $12} END {print count}' /proc/net/snmp; }

get_time() { date +%s.%N; }

calculate() { awk "BEGIN {printf \"%.${2:-2}f\", $1}"; }
