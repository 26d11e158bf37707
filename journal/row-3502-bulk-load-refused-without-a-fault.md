# Row 3502: the fix of row 169 refuses a part of some bulk loads without a fault (open)

Found by an independent test of that fix.

**Symptom.** One `redis-cli --pipe` of 500 values of 100 kB and then a million of 40 bytes got `TRYAGAIN` for about a fifth of them. 3dd9de4 refused none. Uniform loads of up to 398 MiB pass.

**Cause**, by reading. The fast first part grows the receive buffer, whose content then waits over 0.4 s behind more input than the node may read ahead.

**The fix of row 169 stays**, since that bug replaced acknowledged values. A smaller receive buffer was not tried: it moves the wait into the client's buffer, where it is not counted. No test shows it.
