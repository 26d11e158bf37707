/*
 * Registration (I5) and tail verification of one node: internal/node/identity.go, stop.go and State.register.
 * It checks what faults.pml assumes about a node that has restarted.
 */

#ifndef MAX_RUNS
#define MAX_RUNS 4
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
/* Lies, wipes and restores together. */
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 1
#endif

mtype = {
  NO_GUARD, CONTINUITY, STORE_FIRST, COMPLETION, REPLACES,
  TAIL_EPOCH, MARK_FIRST, MARK_RUN, MARK_MATCH, MARK_LAST_RUN, MARK_BEFORE_STORE, STOP_MATCH
};
#include "guard.pml"

#define DOWN 0
#define COMPLETING 1
#define MARKING_LAST_RUN 2
#define STORING 3
#define MARKING 4
#define REGISTERING 5
#define REGISTERED 6

/* model.Identity, the length of the log, and ReplicaState.TailEpoch */
typedef Disk {
  unsigned last_run : 3;
  unsigned run_id : 3;
  bit registered;
  unsigned tail_epoch : 3;
  bit stopped;
  unsigned last_lsn : 2;
  unsigned log_length : 2;
  unsigned replica_tail_epoch : 3;
};

Disk disk, image, empty_disk;
unsigned mark_run : 3;
unsigned mark_lsn : 2;

/* The running process. Run IDs count from 1. */
unsigned phase : 3;
unsigned run_id : 3;
unsigned last_run : 3;
unsigned tail_epoch : 3;
bit has_role;

/* meta.NodeRecord, and the generation that a write set names. */
unsigned registered_run : 3;
unsigned generation : 3;
unsigned member_generation : 3;

/*
 * A Register that was sent can arrive at any later time, and many times. Bit x of requests[r] is set once run r
 * has sent one with Replaces x, and bit r of stored_requests once a later run has sent that of run r with Stored.
 */
byte requests[MAX_RUNS + 1], stored_requests;
byte request_last_run[MAX_RUNS + 1];

/* Ghost state for the properties. */
unsigned acknowledged_length : 2;
unsigned disk_fault_count : 2;
bit has_lied;
bit was_replaced;
bit has_rebooted;
hidden byte verified_tail_complete, witness_complete, generation_stable, run_stable, crash_keeps_tail;

inline copy_disk(target, source) {
  target.last_run = source.last_run; target.run_id = source.run_id; target.registered = source.registered;
  target.tail_epoch = source.tail_epoch; target.stopped = source.stopped; target.last_lsn = source.last_lsn;
  target.log_length = source.log_length; target.replica_tail_epoch = source.replica_tail_epoch
}

inline write_identity() {
  disk.last_run = last_run; disk.run_id = run_id; disk.tail_epoch = tail_epoch;
  disk.registered = phase == REGISTERED; disk.stopped = false; disk.last_lsn = 0
}

/* deriveIdentity and beginRegistration */
#define is_own_mark() (mark_run != 0 && (mark_run == disk.run_id || mark_run == disk.last_run && has_guard(MARK_LAST_RUN)))
#define is_tail_verified() (disk.run_id != 0 && (disk.stopped -> disk.last_lsn <= disk.log_length || !has_guard(STOP_MATCH) : \
  (is_own_mark() || !has_guard(MARK_RUN)) && (mark_lsn <= disk.log_length || !has_guard(MARK_MATCH))))
inline start_run() {
  run_id++;
  last_run = disk.run_id;
  tail_epoch = (is_tail_verified() -> disk.tail_epoch : disk.tail_epoch + 1);
  if
  :: !has_guard(TAIL_EPOCH) && is_tail_verified() && disk.replica_tail_epoch != 0 -> disk.replica_tail_epoch = tail_epoch
  :: else
  fi;
  if
  :: disk.run_id != 0 && !disk.registered && has_guard(COMPLETION) ->
    phase = COMPLETING;
    stored_requests = stored_requests | 1 << disk.run_id
  :: else -> phase = MARKING_LAST_RUN
  fi
}

/* storeRegistration, before the write. */
inline mark_last_run() {
  if
  :: tail_epoch == disk.tail_epoch && has_guard(MARK_BEFORE_STORE) -> mark_run = last_run; mark_lsn = disk.log_length
  :: else
  fi
}

inline send_register(replaced_run) {
  requests[run_id] = requests[run_id] | 1 << replaced_run;
  request_last_run[run_id] = last_run
}

/* State.register */
#define is_continuous(request) (registered_run != 0 && (registered_run == request_last_run[request] || !has_guard(CONTINUITY)))
#define replaces_registered_run(request) ((requests[request] >> registered_run) & 1 || !has_guard(REPLACES))
inline register_run(request, is_stored) {
  if
  :: request == registered_run || !is_continuous(request) && (is_stored || !replaces_registered_run(request))
  :: else ->
    /* Without CONTINUITY this would hide the violation of witness_complete. */
    check_property(run_stable, phase == DOWN || registered_run != run_id || !has_guard(CONTINUITY));
    generation = generation + !is_continuous(request);
    registered_run = request;
    check_property(generation_stable, was_replaced || member_generation == 0 || generation == member_generation)
  fi
}

/* The evidence of a registered run that holds no role. */
#define is_witness() (generation == member_generation)
#define holds_acknowledged() (disk.log_length >= acknowledged_length)
inline check_evidence() {
  check_property(verified_tail_complete, !is_witness() || disk.replica_tail_epoch != tail_epoch || holds_acknowledged());
  check_property(witness_complete, !is_witness() || has_lied || holds_acknowledged());
  check_property(crash_keeps_tail, !is_witness() || has_rebooted || disk_fault_count > 0 || disk.replica_tail_epoch == tail_epoch)
}

inline end_run() {
  phase = DOWN; last_run = 0; tail_epoch = 0; has_role = false
}

#define step(condition, action) d_step { (condition) -> action; skip }
#define can_fail_disk() (phase == DOWN && disk_fault_count < MAX_DISK_FAULTS)
#define is_current() (phase == REGISTERED && registered_run == run_id)

active proctype run_node() {
  byte request;
end:
  do
  :: step(phase == DOWN && run_id < MAX_RUNS, start_run())
  :: step(phase == COMPLETING, register_run(disk.run_id, true); phase = MARKING_LAST_RUN)
  :: step(phase == MARKING_LAST_RUN, mark_last_run(); phase = STORING)
  :: step(phase == STORING && !has_guard(STORE_FIRST), send_register(0))
  :: step(phase == STORING, write_identity(); request_last_run[run_id] = last_run; phase = MARKING)
  :: step(phase == MARKING, mark_run = run_id; mark_lsn = disk.log_length; send_register(0); phase = REGISTERING)
  :: step(phase == REGISTERING && registered_run != run_id && !is_continuous(run_id), send_register(registered_run))
  :: step(phase == REGISTERING && registered_run == run_id, phase = REGISTERED; check_evidence())
  :: step(phase == REGISTERED, write_identity())
  :: atomic {
      select (request : 1 .. MAX_RUNS);
      if
      :: step(requests[request] != 0, register_run(request, false))
      :: step((stored_requests >> request) & 1, register_run(request, true))
      :: true
      fi;
      request = 0
    }

  /* The replica is assembled and joins a write set, and then syncs, marks and acknowledges entries. */
  :: step(is_current() && !has_role, has_role = true; disk.replica_tail_epoch = tail_epoch;
      member_generation = generation; acknowledged_length = disk.log_length; has_lied = false; has_rebooted = false)
  :: step(has_role && disk.log_length < MAX_WRITES, disk.log_length++)
  :: step(has_role, mark_lsn = disk.log_length)
  :: step(has_role, acknowledged_length = (has_guard(MARK_FIRST) -> mark_lsn : disk.log_length))

  /* A clean shutdown, a process crash, and the reboot that makes either a power cut. */
  :: step(phase >= REGISTERING, write_identity(); disk.stopped = true; disk.last_lsn = disk.log_length; end_run())
  :: step(phase != DOWN, end_run())
  :: step(phase == DOWN, mark_run = 0; mark_lsn = 0; has_rebooted = member_generation != 0)

  /* A lie, a wipe and a restore. An image of the registered run counts as a lie. */
  :: step(can_fail_disk() && disk.log_length > 0, disk_fault_count++; disk.log_length--; has_lied = true)
  :: step(can_fail_disk(), disk_fault_count++; copy_disk(disk, empty_disk); was_replaced = true)
  :: step(disk_fault_count < MAX_DISK_FAULTS && image.run_id == 0, copy_disk(image, disk))
  :: step(can_fail_disk() && image.run_id != 0, disk_fault_count++; copy_disk(disk, image); was_replaced = true;
      has_lied = has_lied || image.run_id == registered_run)
  od
}
