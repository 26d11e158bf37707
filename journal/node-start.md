# A node's start

**Problem.** A start listed the tables, read the log and replayed it one after another. It classified the disk in five functions,
with up to four scans, because opening the log also changed it.

**Choice.** `wal.ScanLog` changes nothing, and reports a short log instead of being repeated without the expected end.
`classifyDisk` then decides, and only `Scan.Open` writes. The price is a conservative result when the identity file is unusable too:
the scan does not know the mark, so an unreadable catalog then costs the witness.

Reading six files ahead and listing the tables meanwhile left 530 ms of CPU time on the replaying thread, in a profile on a busy
machine. Page faults in the replicas' growing logs took the largest part, and decoding a quarter. So up to eight threads now share
the replicas. The scanning thread reads only each entry's partition, and a truncation joins the threads, since it uses the quarantine.

`bench/startup.sh 1 --tls` on 32 idle cores: 0.91, 0.88 and 1.04 s at 877d2b1, and then 0.50, 0.55 and 0.63 s. That includes
`direct-opening.md`; the parts were not timed separately.

The threads now apply one batch while the next is scanned (4b2e0a1). Three starts of one cluster then took 0.48, 0.50
and 0.50 s, on another host and without a run of the earlier code beside them.
