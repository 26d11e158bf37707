# Row 2501: a revoked operator, or the key of any node, could revoke every credential

**Found by** an independent test of the limits and credentials, on 3dd9de4. The last two symptoms were found by reading.

**Symptoms.**

1. n2 was down while `ada` was revoked, and started alone after a power cut. `ada` revoked `operator` through it, and n2 spread that to all.
2. A member applied whatever revocations a node sent.
3. A process whose stored revocations were unreadable accepted the revoked credentials.

**Cause.** A revocation had no author, and every process believed every other.

**Fix.** `network/credentials/relay.go` has the invariants.

1. A node takes no revocation from an operator before it has reached a member. That does not cover a rack that has missed the revocation together with its member. So each
   revocation carries its operator's certificate, and the time at which its holder applied it. A receiver that had revoked the author by then ignores it.
2. The command signs the revocation. A member needs a valid signature, or the same revocation from a second node. The second rule carries those of earlier
   releases, and those whose operator's certificate has since been replaced, to a wiped member.
3. Such a process accepts only other processes until one has sent its revocations.

**Options that lost**, all unbuilt. Two nodes without signatures: a revocation that only one node has stored would never spread. Ignoring all revocations of a revoked author:
`revoke operator --keep-current` would undo the earlier ones on each wiped process. Removing a revocation once its author turns out to have been revoked: a clock that is set back would
let that author undo her own. So no revocation is ever removed, and a process that a revoked operator has reached keeps what it took.

**Tests.** `TestNodeThatHasMetNoMemberRefusesARevocation`, the property test `TestRevokedOperatorAffectsNoProcessThatKnewOfIt`, `TestKeyOfOneServerRevokesNothing`,
`TestRevocationOutlastsThatOfItsAuthor` and `TestUnreadableRevocationsAdmitNoClient`, with mutants in `revocation_relay.yaml`. The script `revoked-operator-revokes-others` passes.

**Cost.** Three fields in a revocation, about 700 bytes, from cluster version 5. Before that version, one node still spreads a revocation. After a restart of all nodes, `revoke` needs one member to run.
The rule about the author compares the clocks of two processes, so it fails open by their difference.
