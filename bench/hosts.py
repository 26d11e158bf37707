#!/usr/bin/env python3
"""Usage: bench/hosts.py PROGRAM HOST_COUNT [SETTINGS]

Runs a drill on HOST_COUNT hosts of eight nodes in three zones, with 400 partitions for each host and TLS. A
random half of the hosts loses power. Prints the placement, what the metadata leader uses in each phase, and the recovery.
SETTINGS is YAML, such as '{lease: 1500ms}'. TMPDIR selects the disk.
"""
import json, os, random, subprocess, sys, tempfile, time
from typing import Any, NamedTuple

from outage import print_recovery, read_cpu_seconds, read_pids, read_text

NODES_PER_HOST, PARTITIONS_PER_HOST, RACK_COUNT, ZONE_COUNT = 8, 400, 12, 3
SCENARIO = '''
version: 1
seed: 1
tls: true
cluster: {{nodes: {node_count}, hosts: {host_count}, racks: {rack_count}, zones: {zone_count}, partitions: {partition_count}, settings: {settings}}}
load: {{rate: 1000, keys: 100000}}
timeout: 2m
steps:
  - sleep: 20s
  - phase: before
  - sleep: 10s
  - phase: outage
  - power_cut: {{targets: {hosts}, torn: true}}
  - sleep: 3s
  - probe: {{}}
  - phase: recovery
  - start: {{targets: {hosts}}}
  - wait: writable
  - wait: healthy
  - phase: after
  - sleep: 2s
'''


class Usage(NamedTuple):
    """The counters of one process. The bytes include sockets and files."""
    seconds: float
    cpu_seconds: float
    read_bytes: int
    written_bytes: int


def read_field(pid: int, file_name: str, field: str) -> int:
    return int(read_text(f'/proc/{pid}/{file_name}').split(field + ':')[1].split()[0])


def read_usage(pid: int) -> Usage:
    return Usage(time.monotonic(), read_cpu_seconds(pid), read_field(pid, 'io', 'rchar'), read_field(pid, 'io', 'wchar'))


def query_cluster(program: str, directory: str, command: str) -> Any:
    arguments = [program, command, '--json', '--cluster', directory + '/cluster.yaml']
    return json.loads(subprocess.run(arguments, stdout=subprocess.PIPE, check=False).stdout)


def print_placement(partitions: list[dict[str, Any]], host_count: int) -> None:
    """Node i is on host i mod host_count, and likewise for racks and zones."""
    for domain, domain_count in [('host', host_count), ('rack', RACK_COUNT), ('zone', ZONE_COUNT)]:
        spread_count = sum(len({int(name[1:]) % domain_count for name in partition['replicas']}) == 3 for partition in partitions)
        print(f'{spread_count} of {len(partitions)} partitions have their copies in three {domain}s')


def print_phase(phase: str, pid: int, initial: Usage) -> None:
    seconds, cpu_seconds, read_bytes, written_bytes = (after - before for before, after in zip(initial, read_usage(pid)))
    print(f'leader, {phase}: {seconds:.1f} s, {cpu_seconds:.2f} CPU-s, {read_bytes / 1e6:.1f} MB read, {written_bytes / 1e6:.1f} MB written,',
          f"{read_field(pid, 'status', 'VmRSS') // 1024} MiB resident, peak {read_field(pid, 'status', 'VmHWM') // 1024}")


def run_drill(program: str, host_count: int, settings: str, directory: str) -> dict[str, Any]:
    hosts = [f'h{index}' for index in random.Random(1).sample(range(host_count), host_count // 2)]
    with open(directory + '/hosts.yaml', 'w') as file:
        file.write(SCENARIO.format(node_count=NODES_PER_HOST * host_count, host_count=host_count, rack_count=RACK_COUNT,
                                   zone_count=ZONE_COUNT, partition_count=PARTITIONS_PER_HOST * host_count, hosts=hosts, settings=settings))
    cluster_directory = directory + '/cluster'
    with open(directory + '/report.json', 'w') as output:
        drill = subprocess.Popen([program, 'drill', directory + '/hosts.yaml', '--json', '--dir', cluster_directory],
                                 stdout=output, stderr=subprocess.PIPE, text=True)
    assert drill.stderr is not None
    phase, leader_pid, initial = '', 0, Usage(0, 0, 0, 0)
    for line in drill.stderr:
        if 'sleep: 20s' in line:
            print('healthy at', line.split(']')[0].strip('[ '))
            print_placement(query_cluster(program, cluster_directory, 'partitions')['partitions'], host_count)
            leader_pid = read_pids(cluster_directory)[query_cluster(program, cluster_directory, 'status')['leader']]
        elif '] phase: ' in line:
            if phase:
                print_phase(phase, leader_pid, initial)
            phase, initial = line.split()[-1], read_usage(leader_pid)
        elif '] partitions: ' in line or not line.startswith('['):
            print(line, end='')
    drill.wait()
    return json.loads(read_text(directory + '/report.json'))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        report = run_drill(os.path.abspath(sys.argv[1]), int(sys.argv[2]), sys.argv[3] if len(sys.argv) > 3 else '{}', directory)
    print_recovery(report)


main()
