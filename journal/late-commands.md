# RESP commands that wait

**Problem.** RESP carries no deadline. A command can wait in the backlog, in a socket, or behind other commands, and
then overwrite a write that its client made after giving up.

**Pauses.** A goroutine that detects the pause races with those that read the sockets, so each command compares the clock
with the last reading of any goroutine. A threshold alone either misses short pauses or drops the clients of a busy
node. So a gap counts from 250 ms if SIGCONT ends it, and from 2 s otherwise. Pauses of 0.3, 1 and 3 s each closed an
established connection and five in the backlog. `TCP_INFO` of the listener gives the length of the backlog, and that many
connections are closed. Their age from `TCP_INFO` was rejected: it counts in jiffies, which stop during a suspension.

**Waits without a pause.** Counting the 4 s timeout from arrival for every command is simplest, but a pipeline of `PUT`s
on one key advances by one commit at a time: 10,000 took 39 s on a busy machine, about 4 s for each of 1,024 pending
commands. So the timeout counts from the start of the connection's last successful request, and a write that has waited
0.5 s needs a client that is still connected. `TCP_INFO` shows a FIN or a reset before the input in front of it is read.

A FIN does not tell a closed client from one that has only shut down its sending side, as `nc -N` does. Refusing at
every FIN would break the latter, so only commands that have waited are refused.

**Refused `MULTI`.** Answering `OK` and failing at `EXEC`, as Redis does for a bad queued command, would suit every client,
but an unsupported command must be an error. go-redis stops reading at that error, so the error is written together
with the next reply: a client that checks for unread replies then discards the connection.
