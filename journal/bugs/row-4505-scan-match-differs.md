# Row 4505: `MATCH` read some patterns differently from Valkey

**Found by** an independent test of the clients, on 3dd9de4.

**Symptom.** Of about 12,000 random patterns, 106 selected other keys than in Valkey.

**Cause.** Valkey ends a range at any byte, also `]` or `\`, and begins none at an escaped byte. Its `**` does not match the empty key. Salvor followed the rules of a shell.

**Fix.** Salvor now follows Valkey, and none of 12,419 random patterns differs. A range from an ASCII byte to a higher one stays unsigned: Valkey's result there depends on whether the platform's `char` is signed.

**Test.** `TestGlobReadsAClassAsValkeyDoes`.

**Cost.** `[_-]` no longer means an underscore or a hyphen. Write `[-_]`.
