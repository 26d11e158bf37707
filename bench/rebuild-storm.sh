#!/usr/bin/env bash
# Usage: bench/rebuild-storm.sh steady|bursts|mixed|disk [flags of `salvor drill`, such as --throttle none]
# Runs a variant of the drill rebuild-storm, and prints one line. TMPDIR selects the disk.
#   bursts  a tenth of each second has five times the rate of the rest
#   mixed   one put in 200 has 64 KiB
#   disk    each disk writes 40 MB/s, the links are fast, and the partitions are twice as large
set -euo pipefail
readonly variant=$1
shift
case $variant in
steady) change='' ;;
bursts) change='s/keys: 50000/&, burst_factor: 5/' ;;
mixed) change='s/keys: 50000/&, large_share: 0.005, large_value_size: 65536/' ;;
disk) change='s/1667KB/3334KB/; s/.*rebuild: {bandwidth: 12.5MB/  - limit: {targets: [running], disk_bandwidth: 40MB}\n&/; s/12.5MB/1250MB/' ;;
*) echo "the variant is $variant, expected steady, bursts, mixed or disk" >&2 && exit 2 ;;
esac
scenario=$(mktemp --suffix .yaml)
trap 'rm -f "$scenario"' EXIT
sed "$change" "$(dirname "$0")/../internal/tools/drill/scenarios/rebuild-storm.yaml" >"$scenario"
"${SALVOR:-./salvor}" drill "$scenario" "$@" 2>/dev/null | awk -v name="$variant $*" '
	/^Rebuild \(throttle/ {seconds = $4}
	/limiting node/ {spare = $(NF - 4)}
	/against the paused/ {ratio = $7}
	$1 == "paused" && $5 == "/" {paused = $6}
	$1 == "rebuild" && $5 == "/" {rebuilding = $6}
	END {print name ": " seconds " s, " spare " of the spare link, write p99 " paused " and " rebuilding " ms, " ratio " times"}'
