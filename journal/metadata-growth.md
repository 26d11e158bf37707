# Growing the metadata group

Membership comes from the cluster file, and no log entry changes it. Three ways to get from three members to five:

| Option | Cost |
| --- | --- |
| Wipe the members, and run `meta rebuild` with five | Loses the histories and approvals |
| The Raft library's configuration changes | No stop, but the recovery of wiped members assumes a known peer list, which a wiped member would no longer have |
| Restart the three with five names | A short stop, during which partitions keep serving |

The third was built, because it needs no new protocol. The three old members are a quorum of five. The new ones are
wiped members: they need an answer from every peer, three of which have joined, and vote only once they hold the most
recent log. Until then every quorum is exactly the three old members.

Two rules keep the old and the new group apart. Members with different lists refuse each other's handshake. A member
stores the new list before its first Raft RPC, and then refuses the old one. It does not store the list at start: if
one old member turned out to have lost its disk, the other two could then neither go forward nor back.

The argument does not cover one member growing to three, or any removal. Both are refused.
