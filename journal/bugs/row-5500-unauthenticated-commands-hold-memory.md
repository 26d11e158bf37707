# Connections without a password held a node's whole RESP memory (row 5500)

**Found by** an independent test of credentials, on 76fac1a5.

**Symptom.** 34 connections each sent an unfinished `WATCH` of 16 MiB before `AUTH`. For 20 s, every larger command of other clients got `TRYAGAIN`.

**Cause.** A command with a `noteRefusal` has its arguments read although it is refused, and `WATCH` takes any number of them.

**Fix.** Before `AUTH`, any command is refused once it holds 16 KiB, which is within the memory that each connection has to itself.

**Test.** `TestUnauthenticatedCommandIsLimitedInMemory`. On real processes, 0 of 40 commands failed, against 40 of 40.

**Cost.** None for a client that authenticates.
