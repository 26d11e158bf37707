// Package transport opens the TCP connections between Salvor's processes, and carries proto messages
// over them.
//
// A connection starts with one hello from the dialer and one from the listener. Each side validates the
// hello of the other, so both report a mismatch. Integers are little-endian, and checksums are CRC-32C.
//
//	+--------+---------+---------+-----------+------------+--------+----------+----------+
//	| "SLVR" | version | channel | 3 lengths | cluster ID | sender | receiver | checksum |
//	| 4      | 1       | 1       | 1 each    |            |        |          | 4        |
//	+--------+---------+---------+-----------+------------+--------+----------+----------+
//
// version is the lowest cluster version that the sender supports. From version 2 on, a second part follows. The two
// sides' ranges must overlap.
//
//	+-----------------+--------+-------+----------+
//	| highest version | length | build | checksum |
//	| 1               | 1      |       | 4        |
//	+-----------------+--------+-------+----------+
//
// The high bit of channel announces TLS. The sides then run a mutual TLS 1.3 handshake, and check each other's
// certificate against the names and the channel. The listener accepts by repeating the dialer's hello inside
// TLS, which authenticates it. Everything after that is inside TLS too.
//
// A listener that admits no further external client answers with "FULL", its limit in 4 bytes, and a zero.
//
// Frames follow, except on ChannelRaft, whose bytes belong to the Raft library. The checksum covers the
// message, which is the output of wire.AppendMessage.
//
//	+--------+----------+---------+
//	| length | checksum | message |
//	| 4      | 4        | length  |
//	+--------+----------+---------+
//
// On ChannelBulk inside TLS, a receiver ignores the checksum of a frame of blocks, and a sender that knows this from the hello leaves it 0.
package transport
