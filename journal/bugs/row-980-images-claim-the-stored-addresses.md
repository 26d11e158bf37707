# Row 980: old images at the stored addresses keep moved members out

**Found by** a test of the changes of members. Two of three members moved with their disks, while old images of them ran at the stored addresses. No quorum formed, even after the images had stopped,
until the third member restarted.

**Cause.** A member tries the cluster file's address of a peer only if the stored one does not answer, and the first answer fixes the address for its run. That keeps it from recording both a server
and its copy. The answer of a stale image counted too, although no run of such a disk is recorded.

**Fix.** Only the answer of a valid disk of the group fixes the address. A stale or empty disk can join only as a new server, so it never votes under that ID. The member treats it like no answer.

**Test.** `TestMajorityMovesWhileItsImagesAnswerAtTheStoredAddresses` commits while the images answer. It has not been run on real processes.

**Cost.** None.
