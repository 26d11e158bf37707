#!/usr/bin/env bash
# Usage: bench/conditions.sh [flags of bench/conditions]
# Prints the peak rate of uncontended writes with each option of SET, through the Go client and through RESP.
# UP holds further flags of `salvor local up`, and OPTIONS the options to measure.
source "$(dirname "$0")/cluster.sh"
# shellcheck disable=SC2086
run_local up --nodes 3 --racks 3 --partitions 48 ${UP:-}
restart_without_fault_layer
wait_until_healthy 48
go build -o "$directory/conditions" "$(dirname "$(realpath "$0")")/conditions/main.go"
for protocol in ${PROTOCOLS:-go resp}; do
	# shellcheck disable=SC2086
	"$directory/conditions" -protocol "$protocol" "$@" ${OPTIONS:-plain IFEQ XX GET EX plain NX}
done
