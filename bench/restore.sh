#!/usr/bin/env bash
# Usage: bench/restore.sh MEGABYTES PARTITIONS
# Fills three nodes with values of 4 KiB, and gives them an archive. It times the first sync, a verification, and a restore to four nodes.
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/s3.sh"
readonly megabytes=$1 partition_count=$2 rate=20000

# time_command NAME ARGUMENT... prints the duration of a salvor command.
time_command() {
	local start
	start=$(get_time)
	"$salvor" "${@:2}" &>"$directory/output" || { cat "$directory/output" && return 1; }
	printf '%s %s s; ' "$1" "$(calculate "$(get_time) - $start")"
}

run_local up --nodes 3 --partitions "$partition_count"
for ((count = 0; count < megabytes * 250; )); do
	count=$((count + $(run_uniform_writes --value-size 4096 --rate "$rate" --duration "$((1 + (megabytes * 250 - count) * 1000 / rate))ms")))
done
"$salvor" checkpoint >/dev/null
"$salvor" settings set "archive=$archive_url" >/dev/null
time_command sync archive sync
time_command verify archive verify
printf '%s MB uploaded; ' "$(calculate "$(get_archive_figure uploaded_bytes) / 1e6" 0)"
run_local down
rm -r "$directory"/[mn][0-9]* "$SALVOR_CLUSTER"
run_local up --nodes 4 --racks 4 --partitions "$partition_count"
restart_without_fault_layer
wait_until_healthy "$partition_count"
time_command restore restore --archive "$archive_url"
echo "peak memory of a node $(get_max_megabytes 'n[0-9]+' VmHWM) MB"
