#!/usr/bin/env bash
# Usage: bench/placement.sh
# Prints what depends on the number of a node's peers, on 64 nodes of 360 replicas: the loopback packets for each
# write, and the time to replace one node while every node may copy 100 kB/s.
source "$(dirname "$0")/cluster.sh"
readonly partition_count=7680

get_packet_count() { awk '$1 == "lo:" {print $3}' /proc/net/dev; }

run_local up --nodes 64 --racks 8 --partitions "$partition_count"
packet_count=$(get_packet_count) cpu=$(get_cpu_seconds 'n[0-9]+')
write_count=$(run_uniform_writes --rate 200000 --duration 8s)
echo "$write_count writes: $(calculate "($(get_packet_count) - $packet_count) / $write_count") packets each," \
	"$(calculate "$write_count / ($(get_cpu_seconds 'n[0-9]+') - $cpu)" 0) per node CPU-second"
"$salvor" checkpoint &>/dev/null
"$salvor" rebuild set --rate 100kB/s >/dev/null
run_local kill n0
until ! "$salvor" status --json | grep -q "\"healthy\":$partition_count,"; do sleep 0.1; done
sleep 2
start=$(get_time)
"$salvor" decommission n0 &>/dev/null
wait_until_healthy "$partition_count"
echo "one node replaced in $(calculate "$(get_time) - $start" 1) s"
