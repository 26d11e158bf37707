# Row 911: a removed founder leads a second group

**Found by** a review of the [changes of members](../online-membership.md). A sole founder was removed, wiped, and restarted with its old cluster file. It founded a group again. A command with that file
showed its alarm and advised `meta rebuild`, and a node that had missed the change stayed with it.

**Cause.** Its disk equals that of a new cluster, so it must elect a leader. Nodes and commands searched for a newer member list only while they had no leader.

**Fix.** The member itself searches, at its start and while it leads at most half of the nodes (`server/meta_replacement.go`). If a newer list lacks it, and most voters of that list answer with it,
the member refuses every command, announces no term, and sends that list to its nodes and clients. Earlier programs follow that too. Once those voters stop, it leads again, so a lost service can still
be rebuilt on the members of the cluster file.

**Rejected.** A search in each command and node: the stray leader would still execute a `bootstrap` or a forced rebuild, which is sent to all members at once. An exit: a supervisor would restart it.

**Test.** `TestRemovedFounderLeadsNoCommandOrNode`.

**Cost.** Such a leader asks up to eight nodes and the members for their lists every 2 s. It can answer until its first search has ended, and for as long as no reachable process has the newer list.
