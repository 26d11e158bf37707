# Sourced by the benchmarks whose nodes start with the generated tables of bench/dataset. They need Go.
source "$(dirname "${BASH_SOURCE[0]}")/cluster.sh"
go build -C "$(dirname "${BASH_SOURCE[0]}")" -o "$directory/dataset" ./dataset
dataset_directory=$directory/generated

# run_dataset COMMAND FLAG...
run_dataset() { "$directory/dataset" "$1" "$dataset_directory" "${@:2}"; }

# create_cluster NODES PARTITIONS FLAG... leaves a stopped cluster with TLS and default settings, which is ready for `run_dataset install`.
create_cluster() {
	run_local up --nodes "$1" --racks "$1" --partitions "$2" --tls "${@:3}"
	run_dataset seed
	run_local down
}

# install_private_tables FLAG... gives each node its own copy of the generated tables, and deletes the originals.
install_private_tables() {
	run_dataset install "$@"
	rm -r "$dataset_directory/tables"
	sync -f "$directory"
}

# limit_disks PERCENT moves each node to a tmpfs of one size, which the mean live data fills that far. The oldest runs, which have the highest
# sequence, count as live.
limit_disks() {
	local data size directories=("$directory"/n*/data)
	size=$(find "$directory"/n*/data/tables -type f -printf '%f\n' | awk -F- '{sizes[$3] += $5; if ($3 > last) last = $3} END {printf "%.0f", sizes[last]}')
	for data in "${directories[@]}"; do
		mv "$data" "$data.unlimited"
		mount --mkdir -t tmpfs -o "size=$((size * 100 / $1 / ${#directories[@]}))" tmpfs "$data"
		cp -a "$data.unlimited/." "$data"
		rm -r "$data.unlimited"
	done
}

evict_tables() {
	local tables
	for tables in "$directory"/n*/data/tables; do "$directory/dataset" evict "$tables"; done
}

# measure_load LABEL FLAG... prints the result of `dataset load`.
measure_load() {
	printf '%s: ' "$1"
	run_dataset load -pids "$(list_pids 'n[0-9]+')" "${@:2}"
}

# start_merges causes a flush of every partition, after which its primary starts the merge that is due.
start_merges() {
	run_dataset seed
	"$salvor" checkpoint &>/dev/null
}

# kill_nodes PATTERN sends SIGKILL to nodes of start_processes, and waits for their exit.
kill_nodes() {
	local pids
	mapfile -t pids < <(list_pids "$1")
	{ kill -KILL "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true
}

get_table_megabytes() { { du -sb "$directory/$1/data/tables" 2>/dev/null || true; } | awk '{size = $1} END {printf "%.0f", size / 1e6}'; }

list_tables() { ls -s "$directory"/n*/data/tables 2>&1 || true; }

wait_for_merges() {
	local listing=
	until [[ $listing == "$(list_tables)" ]]; do
		listing=$(list_tables)
		sleep 3
	done
}
