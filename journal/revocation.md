# Revocation, reload and rotation

A replaced operator certificate kept working for ten years, and the only remedy was a new authority and a restart of everything.

## Where revocations live

| Option | Verdict |
| --- | --- |
| In the cluster's definition, through Raft | Rejected unbuilt. Nothing could be revoked without a quorum, although diagnosis, and RESP for 30 s, work without one. A rollback of the metadata would also undo it |
| A file that the operator distributes | Rejected unbuilt. It is not "within seconds", and a node that was off keeps the old file |
| A set that only grows, stored by every process | Chosen. Merging takes the later time for each name, so order and repetition do not matter |

The command sends to every process. Nodes already have a connection to every member, so both sides send their set when they connect
and after a change. That reaches whoever was down, and costs nothing while the set is empty.

## What a name means

A serial number would identify one certificate, but the file of a replaced or stolen certificate is what the operator no longer has. So a revocation is
a name and a time. `NotBefore` is 1970 for the sake of reset clocks, so the issue time is in the subject's serial number; certificates
from before count as issued at 0. A process refuses a time more than five minutes ahead of its clock, which would block the
name's future certificates.

## Reload

Processes read their three files every second. There is no signal to send: SIGHUP must stay ignored, and polling also serves
the Go client, which checks when it dials. Changed files apply only if they are the same 100 ms later, since a half-copied
`passwords.sha256` is valid, and would end every RESP connection.

## Rotation

Stock Redis clients read `ca.crt` once. The old authority therefore cross-signs the new one, and servers send that certificate in their chain.
Authorities that earlier versions created have a path length of 0, which rules this out once.

Wrong guess: retiring an authority first closed every connection that it had authenticated, spread over 5 s. On 24 nodes with 5,000
operations a second no client saw an error, but the one history that was read showed both backups dropped, 1.4 s apart, for 40 and 160 ms. With 48,000
partitions some of those would overlap, and refuse writes. Connections between processes then outlasted a retirement, until [row 2503](bugs/row-2503-retired-authority-keeps-connections.md). A revocation closes
them, because it concerns one process, which is an ordinary fault.

`TestAuthorityRotatesUnderLoad` runs six clients, one of which reconnects for every command with only the old `ca.crt`. In ten runs
none saw an error. In ten more, confined to two cores of an overloaded machine, one run stalled for 6 s and had three `UNKNOWN`; its cause was not isolated.
