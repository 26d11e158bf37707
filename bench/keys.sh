#!/usr/bin/env bash
# Usage: bench/keys.sh [PARTITIONS]
# Cuts the power of five racks of eight, and times `diagnose --csv` and `diagnose --keys` for 100,000 and 1,000,000 keys.
source "$(dirname "$0")/cluster.sh"
readonly partition_count=${1:-48000}

# time_diagnosis LABEL FLAG... prints the seconds and the output lines of a diagnosis that finds a loss.
time_diagnosis() {
	local start exit_code=0
	start=$(get_time)
	"$salvor" diagnose "${@:2}" >"$directory/output" 2>"$directory/summary" || exit_code=$?
	echo "$1: $(calculate "$(get_time) - $start") s, $(wc -l <"$directory/output") lines. $(tail -1 "$directory/summary")"
	((exit_code == 3))
}

run_local up --nodes 24 --racks 8 --partitions "$partition_count"
"$salvor" load --duration 3s --rate 20000 --skew 0 --no-history &>/dev/null
"$salvor" rebuild pause >/dev/null
run_local power-cut r0 r1 r2 r3 r4
sleep 4
time_diagnosis "reports as CSV" --csv
for key_count in 100000 1000000; do
	seq -f 'parcel:%012.0f' "$key_count" >"$directory/keys"
	for format in --json=false --json --csv; do
		time_diagnosis "$key_count keys, $format" --keys "$directory/keys" "$format"
	done
done
