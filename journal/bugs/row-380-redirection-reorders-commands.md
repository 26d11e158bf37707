# The `MOVED` for ioredis reordered commands

**Found by** an independent test of the clients. After a drain, three `SET`s of one key all answered `OK` and left the second value. A pipeline of `SET` and `GET`
answered `OK` and null, while another caller's `GET` of that key was being redirected.

**Cause.** A node took the next equal command for the resend of the redirected one, and ran it. ioredis 6.2.0 never resends there: after a `MOVED` to the same node, it
opens a new connection. The commands that were redirected to stay behind the first could also be overtaken by new ones.

**Fix.** A connection gets one `MOVED`. Its later commands on that command's keys fail with `TRYAGAIN:`, which ioredis does not resend. A time limit on that would
let the commands of a stalled client through, so there is none. Versions before 6.2 are not known to replace the connection, and get no `MOVED`.

Removing the redirection was considered. By its source, ioredis would then send the keys of a node that has crashed to random nodes for good, which reorders
unawaited commands at any time. Its other triggers, `CLUSTERDOWN` and a closed connection, also resend.

**Cost.** Commands on the redirected key that are already on their way fail, and the application must retry them. Older versions need `slotsRefreshInterval`.
Unawaited commands on one key can still pass each other when the library changes connections, as with every cluster client.

**Tests.** `TestNoCommandOnARedirectedKeyRunsOnTheOldConnection`, `TestRedirectedCommandReservesEachOfItsKeys` and
`TestOnlyIORedisThatReplacesItsConnectionIsRedirected`. They replace the part of `TestRedirectionKeepsTheOrderOfWrites` that required an equal command to run.
Both first cases passed in four of four runs on real processes.
