// Package history records client operations, and checks them against the store's promises.
//
// A history file is JSON Lines, written by one process:
//
//	{"salvor_history":3,"writer":"9f3c07d2a1b84e65","cluster":"...","partitions":48,"clock":"...","wall_offset":17}
//	{"call":1,"op":"put","key":"parcel:7","time":5000}
//	{"call":2,"op":"get","key":"parcel:7","time":5100,"final":true}
//	{"crc32":1234567890}
//	{"return":1,"outcome":"ok","time":5900,"receipt":[3,1000001,42]}
//	{"return":2,"outcome":"ok","time":6000,"value":"9f3c07d2a1b84e65.1"}
//	{"call":3,"op":"put","key":"hold:1","time":6100,"arguments":{"if":"absent","get":true,"ttl":2000000000}}
//	{"return":3,"outcome":"ok","time":6200,"reply":{"condition_failed":true,"previous":"51d07c9e.8"}}
//	{"call":5,"op":"scan","key":"parcel:{7}","time":6300,"value":"9f3c07d2a1b84e65.4"}
//	{"return":5,"outcome":"ok","time":6400,"parcel":{"count":1,"length":1},"receipt":[3,1000001,43]}
//	{"crc32":987654321}
//
// The first line holds the format version. A call record reaches the file before its request is sent, so
// a killed writer leaves calls without returns, which count as without a reply, and no unrecorded write.
// A write has the outcome "unknown" if the store replied UNKNOWN, and "no_reply" if it did not reply.
// The value of a put is identified by the header's writer and the call number. A successful get without
// a value found the key absent. Times are nanoseconds of the machine's monotonic clock. A crc32 record
// holds the IEEE checksum of the call and return lines since the previous one, without line ends.
package history
