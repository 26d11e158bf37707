# A copy of a member joined, and one term had two leaders

**Found by** CI on an overloaded machine. In `TestIncident50CopyThatOnlyOnePeerDialsDoesNotJoin` the copy of m0 led term 3 with m2, while the
original led term 3 with m1. m1 had logged its refusal of the copy.

**Cause.** A starting member that has a majority waits only 250 ms for the other peers, and each poll forgot the refusals of the one before.
So the copy polled until m1 was late once, and then joined. A refusal after the join only failed that stream.

**Fix.**

| Guard | Test, which fails without it |
| --- | --- |
| `state` holds the address at which the member last joined. At another address it needs an answer from every peer | `TestCopyAtAnotherAddressDoesNotJoinWhileAPeerIsSilent` |
| A refusal holds until that peer accepts the run | `TestRefusedCopyDoesNotJoinWhenThePeerBecomesSilent` |
| A member that is refused as a copy after its join stops | `TestCopyAtTheSameAddressStopsAtALateRefusal` |

The tests run in simulated time. The first test's copy now has the other address that its comment always described.

**Cost.** A member that moves with its disk does not join while another member is down. Starting that one on an empty directory is
enough (`TestMovedMemberNeedsEveryPeerOnce`). `state` has a new field, which earlier programs ignore and drop.

**Open (row 391).** A name that resolves to the copy on one peer and to the original on the other changes no address. While the second peer is silent, the copy
and the first peer see exactly what they see when the member restarts and its peer is down. A majority must serve in that case, so no rule can refuse only the copy.
