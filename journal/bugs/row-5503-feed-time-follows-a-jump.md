# A jump of the clocks made a feed's consumer remove live keys (row 5503)

**Found by** an independent test of the change feed, on 76fac1a5.

**Symptom.** All clocks were 2 h ahead for 2 s. The cluster kept 90 keys with an hour to live, and a consumer that followed the documented rule removed all of them.

**Cause.** That rule compares an expiry with the `time` of later changes, which followed the jump.

**Fix.** An entry records how far an unconfirmed jump had put its time ahead, and the feed subtracts that.

| Alternative | Why not |
| --- | --- |
| Give the entry the earlier time | After a true correction, a `restore --time` would include later writes |
| Limit `time` to the present when the feed is read | A consumer that lags would still remove a collection whose expiry a later change extends |
| Send the committed cluster time | It advances only when a request finds a key due |

**Test.** `TestFeedTimeOmitsAnUnconfirmedJump`. **Cost:** one byte in each entry.
