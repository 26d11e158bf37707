# Row 2601: an intact disk lost its generation for an entry that changed nothing

**Found by** an independent test of the metadata service. After a power cut, one witness started alone and applied the unconfirmed entry of its own registration. A proven rebuild did not hear it.
It returned as a new generation, and its partition needed an approval although all nine disks were intact.

**Cause.** Any applied revision outside the lineage started a new generation, because that entry may have removed a copy. A registration shows neither the copies nor any run but the last.

**Fix.** The leader already asked such a disk for its lineage, and now asks for its dump. `meta/registration/foreign_disks.go` has the three conditions under which the registration continues the registered run.

- Each partition that needs the disk must have a copy of this history on it. An entry that has changed a copy leaves a foreign record or none, so no log of changes is needed.
- The suspended record of an abandoned rebuild changes no copy, and counts as its source. The node applies the same rule, so it no longer sends that copy to quarantine.
- Remote marks are compared with the end of the registered run's log. The identity keeps the ends of its last 16 runs. Using the end of the last run would hide a short log.
- Seed 1111 of the rollback schedules then showed a disk whose omitted runs had applied no entry at all. So the leader also asks for the dump if a disk of an earlier epoch would start a new generation.
- A refused clone forgets its continuity if any run that it continues is alive.

**Tests.** `TestIntactDiskThatAProofHasNotHeardStaysAWitness`, `TestDiskWithOmittedRegistrationsStaysAWitness`, `TestDiskWithAnOmittedSealIsNoWitness` and `TestUnconfirmedEpochHidesNoShortLog`.

**Cost.** It needs cluster version 5. A disk that has applied an omitted seal, or has restarted more than 16 times since, still starts a new generation.
