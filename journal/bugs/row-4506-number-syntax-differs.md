# Row 4506: some numbers had another syntax than in Valkey

**Found by** an independent comparison of random commands with Valkey.

**Symptom.** `INCRBYFLOAT` took `1p2` for 4 and refused `0x10`. A score could be `0x1p3` or `1e-400`, and a bound could not be empty. `ZINCRBY` of a new member by `-0` answered `0`. A second `MATCH` in the scan of a collection was refused.

**Cause.** Go's parsers accept other texts than those of C.

**Fix.** Each case now follows Valkey.

**Test.** `TestNumbersHaveTheSyntaxOfValkey`. In that comparison only `CROSSSLOT` remains, and `LSET` at an index near 2^63, which Valkey wrongly accepts.

**Cost.** None. No release has these commands.
