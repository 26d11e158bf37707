# go-redis returned other keys' values after a refused `MULTI`

**Found by** an independent test of the clients.

**Symptom.** On a dedicated connection of go-redis 9.7.3, each `GET` after a transaction returned the reply of the one two before it.

**Cause.** That version stops reading at an error from `MULTI`. Salvor relied on its pool to discard a connection with unread replies.

**Fix.** go-redis gets `OK` for `MULTI`, and the refusal from `EXEC`. Still nothing runs in between. Before `AUTH` it gets `NOAUTH`, and the connection closes.

**Test.** `TestGoRedisLearnsOfRefusedMultiFromExec`. The first case passes with 9.7.3.

**Cost.** Any client that names no library and sends `multi` in lower case gets its first error one reply later.
