#!/usr/bin/env bash
# Usage: bench/commands.sh REQUESTS [flags of valkey-benchmark]
# Times each command family on one Valkey server that syncs every write, and on three Salvor nodes with three copies. Neither uses TLS.
# Each row has REQUESTS operations on 100,000 keys, in a closed loop. ROWS selects rows by a regular expression, and CHECKPOINT=1 moves
# Salvor's data to tables before each. It needs valkey-server and valkey-benchmark on PATH, and the free port VALKEY_PORT (default 16379).
source "$(dirname "$0")/cluster.sh"
readonly request_count=$1 valkey_port=${VALKEY_PORT:-16379} partition_count=48 nodes='n[0-9]+' key='{__rand_1st__}'
readonly flags=(-r 100000 -d 64 --csv "${@:2}")
readonly rows=(
	"SET|SET s$key __data__" "GET|GET s$key" "INCR|INCR c$key" "INCR, one key|INCR hot"
	"HSET|HSET h$key status __data__" "HGET|HGET h$key status" "HGETALL|HGETALL h$key"
	"RPUSH|RPUSH l$key __data__" "LPOP|LPOP l$key" "RPUSH, one key|RPUSH list __data__" "LRANGE of 100|LRANGE list 0 99" "LPOP, one key|LPOP list"
	"SADD, one key|SADD set __rand_int__" "SISMEMBER|SISMEMBER set __rand_int__" "SPOP|SPOP set"
	"ZADD, one key|ZADD zset __rand_int__ __rand_int__" "ZRANGE of 10|ZRANGE zset __rand_int__ +inf BYSCORE LIMIT 0 10" "ZPOPMIN|ZPOPMIN zset"
	"Event and status|MULTI ; RPUSH p$key:events __data__ ; HSET p$key status __rand_2nd__ ; EXEC"
	"The same with an ID|MULTI ; SALVOR.ONCE q$key __rand_2nd__ ; RPUSH q$key:events __data__ ; HSET q$key status __rand_2nd__ ; EXEC"
)

# measure_rate PORT COMMANDS prints the operations per second. A transaction is one operation.
measure_rate() {
	local words separators=${2//[^;]/}
	read -ra words <<<"$2"
	local command_count=$((${#separators} + 1))
	valkey-benchmark -p "$1" -n $((request_count * command_count)) "${flags[@]}" -- "${words[@]}" 2>"$directory/errors" |
		awk -F '"' -v count=$command_count 'END {printf "%.0f", $4 / count}' || grep -v WARNING "$directory/errors" >&2
}

run_local up --nodes 3 --racks 3 --partitions $partition_count
restart_without_fault_layer
valkey-server --bind 127.0.0.1 --port "$valkey_port" --dir "$directory" --logfile valkey.log --save '' \
	--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 &
direct_pids+=($!)
wait_until_healthy $partition_count
port=$(grep -m 1 -o "client_address: '[0-9.:]*" "$SALVOR_CLUSTER" | cut -d : -f 3)
printf '%-20s %9s %9s %s\n' "" Valkey/s Salvor/s "CPU µs of all nodes"
for row in "${rows[@]}"; do
	[[ ${row%%|*} =~ ${ROWS:-.} ]] || continue
	[[ -z ${CHECKPOINT:-} ]] || "$salvor" checkpoint >/dev/null
	valkey_rate=-
	[[ $row == *SALVOR* ]] || valkey_rate=$(measure_rate "$valkey_port" "${row#*|}")
	before=$(get_cpu_seconds "$nodes")
	rate=$(measure_rate "$port" "${row#*|}")
	printf '%-20s %9s %9s %5s\n' "${row%%|*}" "$valkey_rate" "$rate" "$(calculate "($(get_cpu_seconds "$nodes") - $before) * 1e6 / $request_count" 1)"
done
