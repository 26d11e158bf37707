# The independent reproductions, and the checks that had excused a bug

## Reproductions

All 179 scripts of the independent tests ran on 76fac1a5, on a busy machine. 167 passed at once, and two more once their Go module was available.

| Script | Result |
| --- | --- |
| `merge-blocks-restore-move`, `rolled-back-members-never-open` | They show rows 2603 and 2406, which are open |
| `node-order-prevents-repeated-proof`, `unconfirmed-entry-voids-witness` | They showed row 2601, and pass since its fix |
| `first-item-hides-donor` | Its set-up is impossible, and [another one](bugs/row-2124-donor-damage-defeats-salvage.md) was used |
| `full-disk-identity-growth` | Values are now refused at the reserve, so its wait for `read_only` never ends. It passes with repeated `limit --disk-free 0` in its place. Only its author has read that copy |
| `clock-jump-expires-restored-keys` | A key in dispute is now refused. A copy that counts absent keys, and allows that refusal in the source, passes |
| `two-leaders-after-growth` | Members now join by `meta add`. A copy that uses it passes |
| `repaired-holder-not-asked-again` | A holder can have two side files. A copy that erases all of them passes |
| `clean-stop-hides-short-log` | With marks, the last frame has several records. A copy with `mark_holders=0` passes |

A non-author found the last four copies as strict as the originals. Since the fix of row 4305, `proof-ignores-forced-rebuild` fails in its set-up, because one rack's approval is refused;
`TestForcedRebuildOfOneRackTakesNoWriteThatAProofWouldOmit` has the adapted case. `--set mark_holders=0` [had no effect](bugs/row-5512-set-drops-mark-holders.md) in scripts that passed another setting after it.

## Restored checks

| Commits | State |
| --- | --- |
| 5fc58017, c4d45e47 | `checkHalt` requires at each halt that the log lacks an entry that is confirmed, or that the members have lost and a node has. It skips cluster version 4, which halts as before. By a reading, it accepts any halt after a forced rebuild has omitted a confirmed entry |
| 4d42e73a, 80ea792f | Both excuses are marked as row 2601. A node that returns is excused only if it has got a new generation |
| e9150f70 | Marked as row 4304, only if each witness has lost a marked frame |
| 0e2c77b8, 48ce25d0, 6ebb1b21 | Row 169's tests require the right outcome. Rows 382, 180 and 200 are expected failures again |
| f5812177 | The added wait of 8 s is gone: 30 seeds pass without it |
| 501a35de | The wait stays. The test needs a write that a primary acknowledges without a leader, which it rightly refuses while its mark holders change |
| 3dd9de46 | Two consensus tests still run on a simulated clock |
| 16888645 | The test requires 16 of 128 writes |
| dc147a55 | The loss oracle is off in two scripts of U1, and every script must end with it on |
