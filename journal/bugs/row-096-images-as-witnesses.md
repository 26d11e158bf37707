# A rebuild took restored disks as witnesses

**Found by** an independent test of the metadata service. The members and two nodes were restored from cold backups. The rebuild proved the
partition, although the third copy had a ballot that both lacked, and 100 writes read nil.

**Cause.** Only the registrations tell an image from the current disk, and they were lost. The rebuild took each disk's word.

**Fix.** A disk that lacks a run or a ballot that it is known to have had is unheard, for all
its partitions. It does not count as a returned disk afterwards, and the true disk still does. An image that returns after `--gone` had the
same effect, and is refused too.

**Test.** `TestRebuildTakesNoImageAsAWitness`, `TestRebuildFindsAnImageByItsMissingRun`, `TestImagesThatReturnAfterARebuildAreNoWitnesses`.

**Cost.** The partitions of one image need an approval even if their other members are intact. A node that restarts twice under a restored
service can be taken for an image: 2 of 400 random restores.
