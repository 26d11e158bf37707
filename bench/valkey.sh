#!/usr/bin/env bash
# Usage: bench/valkey.sh RATE SECONDS [flags of bench/requests]
# Offers the load of requests.sh to three Valkey servers, which acknowledge a write once all have synced it, and then to three
# Salvor nodes. Neither uses TLS. It needs valkey-server on PATH, and three free ports from VALKEY_PORT (default 16379).
set -euo pipefail
readonly rate=$1 seconds=$2 port=${VALKEY_PORT:-16379}
shift 2
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
[[ -n ${GENERATOR:-} ]] || go build -C "$(dirname "$0")/requests" -o "${GENERATOR:=$directory/requests}"

replica_flags=()
for index in 0 1 2; do
	mkdir "$directory/$index"
	valkey-server --bind 127.0.0.1 --port $((port + index)) --dir "$directory/$index" --logfile log --save '' \
		--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 "${replica_flags[@]}" &
	replica_flags=(--replicaof 127.0.0.1 "$port")
done
timeout 30 bash -c "until [[ \$(valkey-cli -p $port info replication 2>&1 | grep -c state=online) == 2 ]]; do sleep 0.1; done"
echo "Valkey: $("$GENERATOR" -client valkey -target "127.0.0.1:$port" -rate "$rate" -duration "${seconds}s" "$@")"
kill $(jobs -p)
wait

GENERATOR=$GENERATOR UP_FLAGS='' "$(dirname "$0")/requests.sh" 3 "$rate" "$seconds" "$@"
