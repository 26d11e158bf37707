# Reading the cluster file

Every node parses the whole cluster file at start-up, so 400 nodes on one machine parse it 400 times.

Decoding a list of nodes, on 2 cores of an AMD EPYC, in ms:

| Parser | 400 nodes, block style | 400, one line each | 1,000, one line each |
| --- | --- | --- | --- |
| `goccy/go-yaml` v1.19.2 | 15.8 | 17.7 | 42.6 |
| `go.yaml.in/yaml/v4` v4.0.0 | 5.9 | 4.1 | 12.4 |
| `go.yaml.in/yaml/v3` v3.0.5 | 5.4 | 4.0 | 11.3 |
| v3, syntax tree only | 4.6 | 3.2 | 9.2 |
| `encoding/json`, for comparison | 0.6 | 0.6 | 1.7 |

The choice is v3 with one line per node. `Load`, with reading and validation, takes 4.5 ms at 400 nodes and 11 ms
at 1,000. JSON or a binary cache beside the file would save about 4 ms on a real machine, and 50 ms for 400 nodes on
32 cores. Neither was built: JSON has no comments, and a cache is a second source of truth.

The library parses, but Salvor copies the tree into structs itself. The library's decoder gives a line without a
field name, which is ambiguous with four fields on a line. It also truncates `partitions: 4.800` to 4 and reads
`010` as octal, and the partition count cannot be changed once data exists.
