# One slow machine deleted keys

**Found by** an independent test of expiry.

**Symptom.** A node and a member shared a clock that was a day behind. That member was elected while another machine rebooted. 200 of 200 keys with a TTL of 12 h
were absent seconds after the reboot.

**Cause.** Between two votes that differed, the leader's own clock could confirm the earlier one, although it was the same clock.

**Fix.** The leader's clock breaks no tie. It joins a single vote only if no other rack has a live node.

**Test.** `TestSlowMachineOfTheLeaderAndANodeDeletesNothing`.

**Cost.** With two racks up and one of their clocks ahead, a restarted primary now refuses relative expiries, as it did with one behind.
