# Rapid restarts can leave ioredis with one node

**Found by** `TestClusterClientsResumeAfterACrash` with `-crashes 20`. ioredis did not resume after a crash of its only seed in one of three runs before the fix of
[row 380](row-380-redirection-reorders-commands.md), and in one of four after it.

**Cause**, by reading. Each `MOVED` and each restart gives ioredis a new connection, which must prove again that it routes by slots. If the slots change before it has
sent enough keys, it sends another node's key first, and gets no `MOVED`. Each further crash can then cost it a node. Without any, it waits for its seeds.

No fix has been tried. A node cannot tell which connection replaces a redirected one, and a weaker proof would give more standalone clients errors
([row 241](row-241-standalone-ioredis-gets-moved.md)).

**Test.** `TestConnectionThatStartsWithOutdatedSlotsIsNeverRedirected`, as an expected failure.

**Later.** [Two ports](../two-resp-ports.md) replaced the guess about the client.
