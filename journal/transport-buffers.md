# Transport: idle connections without buffers

400 processes with a few hundred connections each have about 100,000 connection ends on one machine. A
64 KiB read buffer, a 64 KiB write buffer and a writer goroutine for each would take over 12 GB (computed).

- A connection keeps a 2 KiB read buffer, so a small message costs no extra read. It borrows 64 KiB chunks
  only while a frame is incomplete, when more bytes are certain to follow. The message's own buffer is
  allocated after its last byte has arrived, which costs one copy and makes a false length harmless.
- `Send` starts a writer goroutine only if none is running, and that goroutine ends when the queue is empty.
  A non-blocking write on the caller's goroutine would save the hand-off. It was not built, because it cannot
  pass through the fault layer or TLS, and would move the system call into the node's event loop.
- Outgoing sockets set `SO_REUSEADDR`, so a restarted process can listen on a port that one of them uses.
  They do not bind before they connect, so Linux shares each ephemeral port among destinations.

Measured on a shared 32-core machine:

| What | Figure |
| --- | --- |
| Heap and stacks of an idle `Link` and its receiving `Conn`, after a 100 kB message | 13.7 kB for the pair |
| Round trip of 256 B, `BenchmarkRoundTrip` | 62-67 µs |
| Round trip of 1 MiB, one message at a time | 3.0 ms, or 700 MB/s with both ends on about one core |

In the last case, system calls take 43% of the CPU, CRC-32C 18% and copies 12%. Streaming throughput with
several messages in flight was not measured.
