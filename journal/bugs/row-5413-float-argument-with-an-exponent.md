# Row 5413: the Go client sent a large float with an exponent

**Found by** an independent test of the connectors.

**Symptom.** `Do` sent 1234567.5 as `1.2345675e+06`. A field stored that text, and `INCRBY` refused 21e6.

**Cause.** It used Go's default format.

**Fix.** It sends the shortest exact decimal without an exponent.

**Test.** `TestFloatArgumentHasNoExponent`.

**Cost.** An extreme float takes up to about 330 bytes.
