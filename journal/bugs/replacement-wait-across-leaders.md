# A new leader restarted the wait of replace_after

**Problem.** Only the leader's memory had the time at which a node failed. That affected nodes that were down as well as impaired ones.
With elections more often than `replace_after`, a partition would never have got its third copy.

| Option | Result |
| --- | --- |
| Store the time in the metadata log | Not built. It needs an entry for each failure and return, and compares the wall clocks of two members |
| The impaired node times itself | Not built. It does nothing for a node that is down |
| Five live nodes repeat the leader's durations | Chosen. It needs no clock and no entry. All nodes would cost live × absent items in each round of heartbeats |

**Result.** Six processes, `replace_after=15s`, one node killed, and the leader killed 10 s later: all partitions were healthy after 25.5 s
before the change, and after 15.7 s with it (one run each).

**Limits.** The wait still restarts if those five nodes stop with the leader, as in a power cut. The time without a leader does not count.

**An outdated reporter.** One that was paused while the absent node restarted gave a new leader the former duration. With `replace_after=25s`, the next failure
was replaced after 6.3 s and 5.8 s on eight nodes. A first fix ignored a duration whose reporter has missed that node's registration: 25.6 s (one run).
A return without a restart has no registration, so the simulation still showed an early copy (row 680).

Each list now carries its leader's term and clock, also when it is empty, and a new leader adopts the newest list that any node reports. That replaced the
check of registrations. An outdated list counts only until a newer one arrives, or if every other reporter has stopped. Expiring a list at the node was
rejected: a node cannot tell a time in which it was cut off from a time without a leader. The cost is about 15 bytes in the heartbeats of five nodes.
