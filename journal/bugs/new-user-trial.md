# New-user trial

## Method

A model played a new operator; no person took part. It read the README and the linked pages, but no design document,
journal entry or Go source until the incident report was written. Everything ran on loopback, with a binary installed
outside the checkout.

| Cluster | Steps |
| --- | --- |
| `salvor init`: 3 members, 6 nodes, one directory and one address for each process | Wrote with `redis-cli --tls` and `salvor load`, and read the metrics. After the trial: added, decommissioned and moved a node |
| `salvor local up --tls`: 6 nodes, 12 partitions | Stopped n2, wrote, cut all power, and kept n1 and n4 off. Recovered 6 partitions, approved 1 loss, and recovered the other 5 when both returned |

The approved report covered decrees 14 to 1,024. `check` listed decrees 14 and 15 to send again, and the quarantine of
both returning nodes held exactly those two writes. The systemd units and the release archive were not tried.

## Confusion, and the fix

| Point | Fix |
| --- | --- |
| `check` without `--cluster` printed "passed, 0 lost writes" after two writes were lost: it used the reads from before the outage, although `SALVOR_CLUSTER` was set | It says so, as do its help and the docs |
| `check` passed with 91 of 205 written keys unreadable | A line explains unverified keys. The exit code is unchanged |
| The approved partition was "recovered", but read-only | The runbook says when it accepts writes |
| `diagnose` did not say where to go if the nodes cannot return | Its last line does |
| `--credential ada.pem`, as documented, found no file | The example has the full path |
| A machine with only `reader.pem` reported a missing `operator.pem`, with no remedy | The error names the flag and the variable |
| The deployment page omitted `client.password`, and that `check --cluster` needs `client.pem` | A table, and a line in the output of `init` |
| `redis-cli` without `--tls` reports only a closed connection | Documented |
| `quarantine export` printed each write twice, once for each node, in an undocumented format | Help text, and a table of fields |
| Nothing said how the quarantine alarm ends | Documented: the node's restart |
| Decree, ballot, epoch, witness and seal appear in the output, and the runbook defined none | A table of terms |
| No procedure to add, remove or move a node, although the runbook advises moving disks | Two sections of the deployment page |
| No example of reading `/metrics` by hand | A `curl` command |
| The examples gave a member and a node the same data directory, unlike the systemd units | They agree |
| `--version` printed `(devel)` | Documented: the cause was `-buildvcs=false` |
| The fields of `key_ranges`, four packages and seven flags' argument names were missing | Added |

## Found, and outside the docs and messages

- A new cluster whose nodes have not started answers as if it had no leader for 10 s, so the first `status` failed
  with "no metadata leader answered" while m0 led. The deployment page now warns of it.
- After those 10 s, with no node running, `diagnose` printed "Failing over: 8 partitions. Nothing is lost, and no action
  is needed." The partitions are sealed at decree 0, which counts as proven without a survivor.
