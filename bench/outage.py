#!/usr/bin/env python3
"""Usage: bench/outage.py PROGRAM [former|default] [flags of `salvor drill`]

Runs bench/outage.yaml, with the lease and replace_lone_after of 877d2b1 (former) or with PROGRAM's defaults. Prints the
stages, the CPU time of each kind of process until writable, and the machine's load in each 100 ms of the recovery.
"""
import glob, json, os, subprocess, sys, tempfile, threading, time
from typing import Any

SAMPLE_INTERVAL, MAX_SAMPLE_COUNT = 0.1, 36


def read_text(path: str) -> str:
    with open(path) as file:
        return file.read()


def read_machine_counters() -> list[float]:
    """Returns the busy CPU-seconds, and the writes, MiB written and flushes of all disks."""
    ticks = [int(field) for field in read_text('/proc/stat').split('\n')[0].split()[1:]]
    disks = [[int(field) for field in read_text(path).split()] for path in glob.glob('/sys/block/*/stat')]
    return [(sum(ticks[:3]) + sum(ticks[5:7])) / 100, sum(disk[4] for disk in disks),
            sum(disk[6] for disk in disks) / 2048, sum(disk[15] for disk in disks)]


def read_cpu_seconds(pid: int) -> float:
    try:
        return time.clock_gettime(~pid << 3 | 2)  # The process's CPU clock.
    except OSError:
        return 0


def read_pids(directory: str) -> dict[str, int]:
    return {path.split('/')[-2]: int(read_text(path).split()[0]) for path in glob.glob(directory + '/*/pid')}


def run_drill(program: str, settings: str, flags: list[str],
              directory: str) -> tuple[dict[str, Any], list[list[float]], dict[str, float]]:
    """Returns the drill's report, the samples of read_machine_counters, and the CPU-seconds of each kind of process."""
    scenario = read_text(os.path.dirname(os.path.abspath(__file__)) + '/outage.yaml')
    if settings == 'former':
        scenario = scenario.replace('48000}', '48000, settings: {lease: 1500ms, replace_lone_after: 1m}}')
    with open(directory + '/outage.yaml', 'w') as file:
        file.write(scenario)
    cluster_directory = directory + '/cluster'
    samples: list[list[float]] = []
    cpu_seconds: dict[str, float] = {}

    def sample_machine() -> None:
        start = time.monotonic()
        for index in range(MAX_SAMPLE_COUNT + 1):
            time.sleep(max(0, start + index * SAMPLE_INTERVAL - time.monotonic()))
            samples.append(read_machine_counters())

    with open(directory + '/report.json', 'w') as output:
        drill = subprocess.Popen([program, 'drill', directory + '/outage.yaml', '--json', '--dir', cluster_directory, *flags],
                                 stdout=output, stderr=subprocess.PIPE, text=True)
    assert drill.stderr is not None
    for line in drill.stderr:
        if '] probe' in line:
            former_pids = read_pids(cluster_directory) | {'drill': drill.pid}
        elif '] start:' in line:
            threading.Thread(target=sample_machine).start()
            initial_seconds = {pid: read_cpu_seconds(pid) for pid in former_pids.values()}
        elif 'wait: writable' in line:
            pids = read_pids(cluster_directory) | {'drill': drill.pid}
        elif 'wait: healthy' in line:
            for name, pid in sorted(pids.items()):
                kind = name if name[0] != 'n' else 'surviving' if former_pids.get(name) == pid else 'restarted'
                cpu_seconds[kind] = cpu_seconds.get(kind, 0) + read_cpu_seconds(pid) - initial_seconds.get(pid, 0)
        elif not line.startswith('['):
            print(line, end='')
    drill.wait()
    return json.loads(read_text(directory + '/report.json')), samples, cpu_seconds


def print_recovery(report: dict[str, Any]) -> None:
    """Prints the stages and the times of a drill, or exits with its failures."""
    if not report.get('passed'):
        sys.exit(f"seed {report.get('seed')}: {report.get('failures', 'the drill did not start')}")
    recovery = report['recovery']
    print('stage: count; p50, p99, median end, last end in ms')
    for stage in recovery['stages']:
        times = (stage.get(name + '_seconds', 0) for name in ('p50', 'p99', 'median_end', 'last_end'))
        print(f"{stage['name'][:13]}: {stage.get('count', '')};", *(round(1000 * seconds) for seconds in times))
    print('write p50, ms:', ', '.join(f"{phase['name']} {phase['writes']['p50_ms']:.0f}" for phase in report['load']['phases']))
    print(f"p50 {recovery['partition_p50_seconds']:.2f} p99 {recovery['partition_p99_seconds']:.2f}",
          f"writable {recovery['time_to_writable_seconds']:.3f} three copies {recovery['time_to_three_copies_seconds']:.2f}")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        report, samples, cpu_seconds = run_drill(sys.argv[1], sys.argv[2], sys.argv[3:], directory)
    for index, (name, scale) in enumerate([('cores', 1 / SAMPLE_INTERVAL), ('writes/100', 0.01), ('MiB', 1), ('flushes/10', 0.1)]):
        print(name + ':', *(round((after[index] - before[index]) * scale) for before, after in zip(samples, samples[1:])))
    print('CPU-s:', ', '.join(f'{kind} {seconds:.2f}' for kind, seconds in cpu_seconds.items()))
    print_recovery(report)


if __name__ == '__main__':
    main()
