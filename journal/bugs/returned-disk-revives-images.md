# A returning node made witnesses of the images that it disproved

**Found by** an independent test of [the fix for images](row-096-images-as-witnesses.md). The third copy was named in `--gone` and then returned. The
partition became healthy on two images, and 100 of 300 writes read nil.

**Cause.** A merge checked the returning disk against the heard ones, but not the reverse.

**Fix.** A heard member is an image if the returning copy shows it to have had a grant or a ballot that no heard disk had. Every suspended partition with a copy
on it loses its witnesses for good.

**Test.** `TestReturnedDiskDisprovesTheImagesThatWereHeard`.

**Cost.** A member that lost power before it stored its grant is taken for an image too. Partitions that the rebuild had already proven stayed so, until [row 185](row-185-images-behind-a-gone-node.md).
