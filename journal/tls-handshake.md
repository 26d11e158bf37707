# The cost of TLS in a recovery

A restarted node makes about 50 handshakes at once, and 220 nodes restart together, so the CPU time of one mutual
handshake adds directly to the time to writable. All figures are from a 32-core AMD EPYC that other work kept busy.

## Key type and key exchange

CPU time of both sides of one mutual TLS 1.3 handshake over `net.Pipe`, one thread. Each cell has the medians of two
series of 400 handshakes; RSA has one series of 600.

| Keys | P-256 exchange | X25519 | X25519 with ML-KEM-768 (Go's default) |
| --- | --- | --- | --- |
| Ed25519 | **0.70, 0.75 ms** | 0.77, 0.84 ms | 1.12, 1.15 ms |
| ECDSA P-256 | 0.90, 0.82 ms | 1.06, 0.95 ms | 1.33, 1.25 ms |
| RSA 2048 | 2.64 ms | 2.69 ms | 2.72 ms |

A first run, which did not alternate the key types, favoured ECDSA (0.62 ms with X25519); the alternating run above
reversed that. Ed25519 costs about 1 ms more at a process's first use. The choice is Ed25519 with the P-256 exchange,
which gives up post-quantum secrecy for a third of the handshake. Session tickets are off, because a restarted process
has none. A whole dial with TCP and the hellos takes 1.0 to 1.2 ms (`go test ./internal/network/transport -bench SecureHandshake -cpu 1`).

## Order of the handshake

The fault layer needs the peer's name before the listener writes anything, so the plaintext hellos come first, and TLS
runs above the fault layer. That also gives a mismatch of cluster or of TLS setting a readable error. A TLS 1.3 dialer
finishes before the listener has checked its certificate, so it would send writes into a refused connection and report
`UNKNOWN`. The listener therefore repeats the dialer's hello inside TLS, and the dial waits for that. `tls.Conn.Close`
writes an alert, which would block the event loop while a peer is isolated, so connections close without it.

## Measured

`salvor drill power-event [--tls] --seed 1..3`, 40 nodes, alternating, load average 43 to 58:

| | Without TLS | With TLS |
| --- | --- | --- |
| Time to writable | 0.967, 0.843, 0.825 s | 0.861, 0.862, 0.843 s |
| From the last wave | 0.343, 0.233, 0.211 s | 0.251, 0.226, 0.235 s |

With `--nodes 400 --racks 20 --partitions 48000 --tls`, one run took 3.49 s, 2.67 s of it after the last wave.
There is no figure without TLS to compare it with: three such runs, at load averages of 470 to 1,600 from other
clusters, were stopped by a time limit before their reports.

Writes of 256 bytes on 3 nodes, alternating, at a load average above 170 that was falling:

| Offered | Goodput without TLS | With TLS |
| --- | --- | --- |
| 100,000/s | 99,865, 99,830, 97,818 | 99,700, 99,791, 99,624 |
| 800,000/s, an overload with timeouts | 115,000, 231,000, 261,000 | 167,000, 227,000, 205,000 |

The differences are within the noise, so these runs give no figure for the cost of encryption. An idle node had 29.4 MiB
resident without TLS, and 30.4 MiB with it.

Creating 406 credentials with one sync after another took 51 s on a saturated disk. They are now written concurrently.
