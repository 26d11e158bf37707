/* Bounds, guard names and state of the partition model. */

/* Each MAX_ bound is the number of times that its event can occur in one execution. */
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef MAX_TIMEOUTS
#define MAX_TIMEOUTS 0
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 0
#endif
#ifndef MAX_POWER_CUTS
#define MAX_POWER_CUTS 0
#endif
#ifndef MAX_LIES
#define MAX_LIES 0
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 0
#endif
#ifndef MAX_LEADER_CHANGES
#define MAX_LEADER_CHANGES 0
#endif
#ifndef MAX_APPROVALS
#define MAX_APPROVALS 0
#endif
#ifndef MAX_LATE_RECORDS
#define MAX_LATE_RECORDS 0
#endif
#ifndef MAX_PROGRESS_REPORTS
#define MAX_PROGRESS_REPORTS 0
#endif
/* With 1, a lying disk is an image that includes the shared memory mark. */
#ifndef LIE_KEEPS_MARK
#define LIE_KEEPS_MARK 0
#endif
/* With 1, a crash loses the promise, as a power cut does. */
#ifndef CRASH_LOSES_PROMISE
#define CRASH_LOSES_PROMISE 0
#endif
/* The fault model allows one lying disk per write set. */
#ifndef LOSSY_DISKS_PER_WRITE_SET
#define LOSSY_DISKS_PER_WRITE_SET 1
#endif

mtype = {
  NO_GUARD, WAIT_FOR_ALL, TWO_MEMBERS, RECORD_BEFORE_DROP, LEARNER_CATCH_UP, LEARNER_WAIT, GRANT_MATCH,
  RUN_MATCH, BALLOT_MATCH, FENCE, PROMISE, FENCE_REPORT, REVISION_ORDER, EVIDENCE_EPOCH,
  DECREE_LIMIT, RANGE_TO_LIMIT, GENERATION, WITNESS, VERIFIED_TAIL, RUNNING_WITNESS, LONGEST_WITNESS, EVIDENCE_CLIP, LOG_CLIP,
  FLOOR, FLOOR_RESET, ASSEMBLY, LEASE_WAIT, READER_LEASE_WAIT, HOLDER_LIST, RENEWAL_REVISION, RENEWAL_SEND_TIME,
  ASSUMED_RENEWAL, READ_CHECK, ISOLATION_WAIT, READY_COPY, DIRECT_LEASE_WAIT, RENEWAL_BARRIER, MEMBER_COMMIT
};
#include "guard.pml"

#define REPLICA_COUNT 3
#define ALL_NODES 7
#define get_bit(node) (1 << (node))
#define has_node(mask, node) (((mask) >> (node)) & 1)
#define count_nodes(mask) (has_node(mask, 0) + has_node(mask, 1) + has_node(mask, 2))
#define for_each_node(variable) for (variable : 0 .. REPLICA_COUNT - 1)
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define get_max(a, b) ((a) > (b) -> (a) : (b))

/*
 * A log is an integer with one hexadecimal digit per decree: the ballot of that entry, or 0 for none. Decree 1
 * is the lowest digit. A position is the log that ends there, so integer equality is digest equality, and the
 * longer of two prefixes of one history is the greater integer.
 */
#define MAX_BALLOT 15
#define MAX_DECREE 5
#define get_digit(digits, index) (((digits) >> (4 * (index))) & 15)
#define get_ballot(log, decree) get_digit(log, (decree) - 1)
#define get_prefix(log, decree) ((log) & ((1 << (4 * (decree))) - 1))
#define get_last_decree(log) (((log) > 0) + ((log) > 15) + ((log) > 255) + ((log) > 4095) + ((log) > 65535))

/* Roles. A dropped member is a learner at once, which covers a former copy: a learner need not answer. */
#define NO_ROLE 0
#define PRIMARY 1
#define BACKUP 2
#define LEARNER 3
#define ASSEMBLER 4
#define READER 5

/* The time since a lease renewal. */
#define ISOLATED 0
#define EXPIRED 1
#define LEASED 2

/* model.Record */
typedef Record {
  unsigned ballot : 4;
  bit sealed;
  /* restarted holds the nodes whose role was granted to an earlier run. */
  unsigned restarted : 3;
  unsigned write_set : 3;
  /* witnesses holds the members of write_set that still have the recorded generation. */
  unsigned witnesses : 3;
  /* server is the primary or the lone reader, if a node has that role. */
  unsigned server : 2;
  unsigned decree_limit : 3;
  unsigned lost_through : 3;
  byte role[REPLICA_COUNT];
  /* since counts a node's grants under ballot. */
  byte since[REPLICA_COUNT];
  /* Digit d of seals is the fence ballot of the seal at decree d, or 0. */
  int seals;
  int seal_position;
};

/* replica.Replica and node.leaseState */
typedef Replica {
  int log;
  /* untruncated_log is the log before its last truncation, which a lying disk can restore. */
  int untruncated_log;
  /* incoming_log is the newest log that a follower's primary has sent. Any part of it can still arrive. */
  int incoming_log;
  /* target is an assembler's sealed position, and missing_decree the first entry of it that log lacks, or 0. */
  int target;
  unsigned missing_decree : 3;
  unsigned committed : 3;
  unsigned promised : 4;
  unsigned primary_ballot : 4;
  bit tail_verified;
  unsigned role : 3;
  unsigned ballot : 4;
  unsigned since : 3;
  /* primary is a follower's primary. */
  unsigned primary : 2;
  unsigned lease : 2;
  /* record_pending is set when the record has a change that concerns this node. */
  bit record_pending;
  bit complete;

  /* The primary's state. */
  unsigned awaited : 3;
  /* restarted holds the followers whose run is not the one that the primary knows. */
  unsigned restarted : 3;
  /* answered holds the followers that have sent an Ack, and acknowledged their highest Prepared. */
  unsigned answered : 3;
  byte acknowledged[REPLICA_COUNT];
  /* answer_since is the Ack.Since of each follower's newest Ack, and follower_since the grant that the primary knows. */
  byte answer_since[REPLICA_COUNT], follower_since[REPLICA_COUNT];
  unsigned decree_limit : 3;
  unsigned lost_through : 3;

  /* Only a read that began on stale state is tracked. echoed holds the followers that echoed its check. */
  bit stale_read;
  unsigned echoed : 3;
  /* first_late_decree is the first decree assigned after a later server began to serve, or 0. */
  unsigned first_late_decree : 3;
};

/* model.Evidence after clipping */
typedef Evidence {
  int log;
  unsigned committed : 3;
  bit tail_verified;
  bit was_primary;
};

Record record;
Replica replicas[REPLICA_COUNT];

/* An Assignment in flight to late_node, which can arrive after the record has changed. */
Record late_record;
unsigned late_node : 2 = REPLICA_COUNT;
unsigned late_lease : 2;

/* The lazily saved committed point. */
unsigned saved_committed : 3;
/* Record.LeaseHolders: those that can serve until their lease ends, and those that can until they are isolated. */
unsigned lease_holders : 3;
unsigned unfenced_holders : 3;

/* The leader's volatile state. */
unsigned last_ballot : 4;
unsigned round_ballot : 4;
unsigned round_answers : 3;
Evidence evidence[REPLICA_COUNT];
bit decision_proven;
int decision_point;
unsigned promotion_requests : 3;
/* holder_lease is the leader's upper bound on each holder's lease. */
byte holder_lease[REPLICA_COUNT];

/* Ghost state for the properties. visible_log is the newest state that a client can have observed. */
int visible_log;
unsigned visible_ballot : 4;
/* Bit d of approved_decrees is set when an approved loss report covers decree d. */
byte approved_decrees;
/* lossy_disks holds the nodes that lost synced entries and have not been assembled, or made a member or a learner, since. */
unsigned lossy_disks : 3;
#define marked_images (LIE_KEEPS_MARK -> lossy_disks : 0)
bit outside_fault_model;

unsigned write_count : 3;
unsigned timeout_count : 3;
unsigned crash_count : 3;
unsigned power_cut_count : 3;
unsigned lie_count : 3;
unsigned wipe_count : 3;
unsigned leader_change_count : 3;
unsigned approval_count : 3;
unsigned late_record_count : 3;
unsigned progress_report_count : 3;

/* Temporary values within one d_step. */
hidden byte peer, decree, sender;

#define is_follower(n) (replicas[n].role == BACKUP || replicas[n].role == LEARNER)
#define is_server(n) (replicas[n].role == PRIMARY || replicas[n].role == READER && replicas[n].complete)
#define get_committed_log(n) get_prefix(replicas[n].log, replicas[n].committed)
#define has_server() (record.role[record.server] == PRIMARY || record.role[record.server] == READER)

/* Record.IsVoid: a seal below the entry's decree has a fence above the entry's ballot. */
#define is_fenced_at(seals, index, ballot, decree) ((index) < (decree) && get_digit(seals, index) > (ballot))
#define is_void(seals, ballot, decree) (is_fenced_at(seals, 0, ballot, decree) || is_fenced_at(seals, 1, ballot, decree) || \
  is_fenced_at(seals, 2, ballot, decree) || is_fenced_at(seals, 3, ballot, decree) || is_fenced_at(seals, 4, ballot, decree))

/* Removes the void entries from the variable clipped. */
inline clip_log(clipped, seal_list) {
  do
  :: decree = get_last_decree(clipped);
    if
    :: decree > 0 && is_void(seal_list, get_ballot(clipped, decree), decree) -> clipped = get_prefix(clipped, decree - 1)
    :: else -> break
    fi
  od;
  skip
}
