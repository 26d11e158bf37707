# redis-cli's administrative modes fail

`--bigkeys` and `--cluster info` stop at `DBSIZE`. The first also needs `TYPE` and `STRLEN`, which are simple.

**Open.** No replica knows its number of keys, because a `SET` does not read the tables. A `DBSIZE` that scans would read every table for each call
of a monitoring tool, and an estimate would be a wrong answer. `--cluster info` adds the replies of all nodes, while `--bigkeys` compares one reply
with a `SCAN` of the whole cluster, so no single meaning suits both.

`INFO` still has `redis_mode:standalone` beside `cluster_enabled:1`. A node serves both kinds of client, and a change of either field is untested with them.
