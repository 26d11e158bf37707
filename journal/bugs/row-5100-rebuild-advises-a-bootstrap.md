# Row 5100: `meta rebuild` advises `bootstrap` while the nodes are starting

**Found by** an independent test of the rebuilds. On wiped members, the command failed at once with "For a new cluster, run `salvor bootstrap`", if no node had connected yet.

**Cause.** Only the first node with data halts an empty service. Until then every command got the refusal of a new cluster.

**Fix.** The leader answers a rebuild with a wait, so the command repeats it for 10 s, and then asks for the nodes. The command's first request, for the status, may be refused.

**Test.** `TestRebuildBeforeTheNodesHaveStartedAdvisesNoBootstrap`.

**Cost.** None.
