# Row 4300: a record from the archive forgets the ballots that it omits

**Found by** reading the uses of `OmittedBallots` for row 3104; 3dd9de4 has it too. It has not shown on real processes.

**Cause.** After a forced rebuild, an approval may adopt a later record from the archive. That record may follow an earlier forced rebuild, and omit its ballots. Two changes had each added an
assignment of the field, and the second overwrote the union that the first had computed. A returning copy with those ballots was then not recognized as one of an omitted history.

**Fix.** The second assignment is removed.

**Test.** `TestAdoptedRecordKeepsTheBallotsThatTheArchivedOneOmits`.

**Cost.** None.
