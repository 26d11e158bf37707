# Measuring a long outage

**Problem.** Every earlier drill restarted its nodes within seconds. In an outage of minutes, most refused writes go to partitions that
still have a copy, and time to writable does not show them.

**The drill.** `long-outage` counts them from the history, beside a modelled minimum: each source sends its lone copies at link speed, by
writes per byte. On 877d2b1's store, seed 1 on a busy machine refused 854,982 against a minimum of 21,606. `bench/long-outage.yaml` uses
only steps that 877d2b1 has. Driving the old servers from the new drill was rejected, because the new program writes the cluster file.

## Forty machines

The method is in `docs/performance.md`. Each of these is one run.

| Program | Refused with a live copy | Writable, s | Note |
| --- | --- | --- | --- |
| 877d2b1 | 7,420,000 | 1.66 | The rate fell from 8 to 2 MB/s a node |
| 877d2b1, `replace_lone_after=5s`, unthrottled | 440,000 | | The bound for that delay: 105 MB/s a node, p99 300 ms |
| d485de0: admission, 5 s, measured capacity | 643,000 | 1.50 | A third of the refusals fell in the ramp from 4 MB/s |
| dbdfbc7: faster ramp, direct opening, one log scan, protected tables | 515,000 | 0.66 | An outage of 60 s |

The first two rows explain the collapse. Without any copying, the p99 is 25 ms while 2,520 partitions refuse writes, and 48 ms once they
accept them. The old controller took its own success for harm.

Then three sets of machines each ran 877d2b1 and then ac0a336:

| | 877d2b1 | ac0a336 |
| --- | --- | --- |
| Tables, GB | 44, 49, 43 | 63, 64, 60 |
| Refused with a live copy, millions | 6.66, 5.37, 6.33 | 0.57, 0.53, 0.56 |
| Time to writable, s | 1.54, 1.76, 1.66 | 1.03, 0.83, 0.87 |
| Cores of a healthy node, mean of 39 | 0.67 | 0.29 |
| Write calls/s; MB/s to the device | 7,800; 7.5 | 2,300; 4.2 |
| Healthy write p50, ms | 22, 31, 32 | 44, 29, 33 |
| Healthy write p99, ms | 56, 70, 66 | 82, 68, 62 |

Both were offered the same preload. 877d2b1 timed out on a third of it, so it had less to copy. Its outage was about 6 s longer.

## What did not go well

- **The estimate** was within 25% at one fifth in the dbdfbc7 run. On 400 machines (0cad54c) it said 11 to 15 s there, and 46 s
  remained: the rate fell from 10.8 to 2.6 GB/s, and the estimate does not foresee that.
- **Impairment.** A preload that saturated every machine gave 13 verdicts in 55 s, and 3 once a verdict needed to persist. On 400
  machines, 16 nodes were impaired at some time, three of them repeatedly, with reported round trips as low as 30 ms. Whether those machines
  were really slow was not checked. One was out of its write sets at the cut, and 6,538 partitions died where the placement gives 6,360.
- **The first 15 s of load** on 400 machines had timeouts, as in earlier releases. The tunnels' delay on first contact is the likely cause.
- **`rebuild model`** gives 12.1 s for the second copies at 83 MB/s, and the machines took about 15 s.
