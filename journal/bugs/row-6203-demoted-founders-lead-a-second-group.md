# Demoted founders lead a second group (row 6203)

**Found by** an independent check of recorded histories. It is [row 911](row-911-removed-founder-leads-a-second-group.md) for members that are still listed.

**Symptom.** Standbys had replaced the three founders, whose disks had failed. The founders started together on empty directories, and elected a leader. `status` answered from either group, and advised `bootstrap`
or `meta rebuild`. Restarted nodes answered `TRYAGAIN` for good.

**Cause.** The guard of row 911 exempted a listed member, and a demoted founder is listed. It also left the routing streams open, because routers ignore only an unlisted leader.

**Fix.** A member acts as no leader while most voters of a newer list run, listed or not. A leader of the real group has applied every list that those voters have, so this never stops it. Such a member now
redirects its routing streams too.

**Rejected.** Discarding the second group automatically: it is the one from which the service is rebuilt if the real voters are lost.

**Test.** `TestDemotedFounderLeadsNoCommandOrClient`. The case that showed it passed on real processes with three and with two standbys, one run each, in which the second group had formed.

**Cost.** The founders stay out of the real group, with its alarm for each, until they are wiped and started one at a time.
