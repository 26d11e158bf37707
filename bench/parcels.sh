#!/usr/bin/env bash
# Usage: bench/parcels.sh [flags of bench/parcels]
# Prints the peak rates of plain writes, of "append an event and update the status", and of one hot counter, on three nodes with TLS.
# UP holds further flags of `salvor local up`, and OPERATIONS the operations to measure. With many -parcels and a small cache_size,
# every transaction reads the tables, as on a full node.
source "$(dirname "$0")/cluster.sh"
readonly generator=${GENERATOR:-$directory/parcels}
[[ -n ${GENERATOR:-} ]] || go build -C "$(dirname "$0")/parcels" -o "$generator"
# shellcheck disable=SC2086
run_local up --nodes 3 --racks 3 --partitions 48 --tls ${UP:-}
restart_without_fault_layer
wait_until_healthy 48
# shellcheck disable=SC2086
"$generator" "$@" ${OPERATIONS:-load set scan scan-with-id get read counter}
