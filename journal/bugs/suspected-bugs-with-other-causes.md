# Suspected bugs with other causes

**A bulk load takes four times the live size.** The fault layer of `salvor local` keeps 15 s of overwritten and deleted data, to undo them in a power cut.
In a load of 300 MB over about 13 s (`log_size=32MiB`, `memory_table_size=8MiB`), one node's `faults` directory reached 1,262 MB.
Its tables peaked at 363 MB and its log at 42 MB. Merges were the wrong guess. The original load of 5 GB was not repeated.

**Bursts of `EXPIRE` on values of 1 MiB get 70% `TRYAGAIN`.** `EXPIRE` writes the value again, so a small command is a large write, and the node refuses the overload.
Pipelines of 100 commands to one partition, one run each on a busy machine:

| Connections | `EXPIRE` refused | Applied each second | `SET` refused | Applied each second |
| --- | --- | --- | --- | --- |
| 1 | 0% | 132 | 0% | 100 |
| 3 | 11% | 114 | 28% | 53 |
| 8 | 67% | 108 | 37% | 76 |

The throughput holds. Only an entry that changes the expiry without the value would remove the cost.
