# Two wrong members expire keys while one rack runs (row 5005)

**Found by** an independent test of the [new mechanism](row-2133-clock-invariant.md). The earlier code lost the same keys.

**Symptom.** After a stop, two members started an hour ahead, with the third and one rack, which were right. 6 of 6 keys expired.

**Cause.** The members' votes replaced that of the only rack, so the origin compared them with themselves.

**Fix.** A rack that is behind the members, and not behind the stored time, makes the origin tentative until a second rack decides.

**Test.** `TestMembersThatAreAheadOfTheOnlyRackExpireNoKey`.

**Cost.** The only rack may as well be slow by less than the outage. Keys that expired in that part of it then answer `TRYAGAIN` until a second rack runs.
