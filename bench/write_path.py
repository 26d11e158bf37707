#!/usr/bin/env python3
"""Usage: write_path.py NODES:RATE:VARIANT... Needs ./salvor and ./generator (bench/requests).

VARIANT joins the switches of internal/platform/experiment with "+". "off" is mark_holders=0. A tenth of RATE is added as reads.
Each line has the p50 and p99 of writes and the p50 of reads, and for one write the CPU microseconds, context switches and TCP segments.
"""
import os, re, shutil, subprocess, sys, tempfile, time

SALVOR, GENERATOR, SECONDS = os.path.abspath("salvor"), os.path.abspath("generator"), 2.5


def run_salvor(*arguments: str) -> str:
    return subprocess.run([SALVOR, *arguments], capture_output=True, text=True, timeout=60).stdout


def read_counters(pids: list[int]) -> list[float]:
    threads = [open(f"/proc/{pid}/task/{thread}/schedstat").read().split() for pid in pids for thread in os.listdir(f"/proc/{pid}/task")]
    segment_count = int([line for line in open("/proc/net/snmp") if line.startswith("Tcp:")][1].split()[11])
    steal_seconds = int(open("/proc/stat").readline().split()[8]) / 100
    return [time.monotonic(), sum(int(row[0]) for row in threads) / 1e3, sum(int(row[2]) for row in threads), segment_count, steal_seconds]


def measure_case(directory: str, node_count: int, rate: int, variant: str) -> str:
    cluster_file, processes = f"{directory}/cluster.yaml", []
    try:
        for name in ["m0", "m1", "m2"] + [f"n{index}" for index in range(node_count)]:
            environment = os.environ | {"GOMAXPROCS": str(max(2, 32 // node_count)), "SALVOR_VARIANT": variant}
            arguments = ["node" if name[0] == "n" else "meta", "--cluster", cluster_file, "--name", name, "--data-dir", f"{directory}/{name}/data"]
            processes.append(subprocess.Popen([SALVOR, *arguments], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        pids = [process.pid for process in processes[3:]]
        for _ in range(200):
            status = run_salvor("status", "--json", "--cluster", cluster_file)
            if f'"healthy":{120 * node_count},' in status and "mark_holders_missing" not in status:
                break
            time.sleep(0.05)
        time.sleep(1.2)
        flags = ["-target", cluster_file, "-rate", str(rate * 1.1), "-read-share", str(1 / 11), "-duration", f"{SECONDS}s"]
        generator = subprocess.Popen([GENERATOR, *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        time.sleep(1.3)
        before = read_counters(pids)
        time.sleep(SECONDS - 0.5)
        seconds, *counts, steal_seconds = (last - first for first, last in zip(before, read_counters(pids)))
        output = generator.communicate(timeout=60)[0]
        cpu, switches, segments = (count / seconds / rate for count in counts)
        latencies = "/".join(re.findall(r"([\d.]+) ms", output)[:3])
        return f"{latencies} {cpu:.0f}us cs{switches:.1f} seg{segments:.1f} steal{steal_seconds / seconds:.1f}" + " ERRORS" * ("errors" in output)
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


with tempfile.TemporaryDirectory() as root:
    for case in sys.argv[1:]:
        node_count, rate, variant = case.split(":")
        directory = f"{root}/cluster"
        run_salvor("local", "up", "--dir", directory, "--nodes", node_count, "--racks", str(min(int(node_count), 8)), "--partitions", str(120 * int(node_count)), "--tls")
        if "off" in variant.split("+"):
            run_salvor("settings", "set", "mark_holders=0", "--cluster", f"{directory}/cluster.yaml")
        run_salvor("local", "down", "--dir", directory)
        print(case, measure_case(directory, int(node_count), int(rate), variant), flush=True)
        shutil.rmtree(directory)
