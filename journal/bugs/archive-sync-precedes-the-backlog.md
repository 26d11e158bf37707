# archive sync returned before a gap was filled

**Problem.** After a store outage with failovers, `archive status` listed gaps for about 5 s after `archive sync` had returned (2 of 2 runs).

**Cause.** A sync asked only each partition's server. Entries before the start of its stream were with a backup, which uploads them once no server
has claimed them for 5 s.

**Fix.** A sync also waits until each live node has released the backlog that it had at the start. Waiting for an empty backlog would never end under load.
The same two schedules then showed no gap, and the sync took about 6.5 s instead of 1.7 s.
