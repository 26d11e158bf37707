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

mtype = { NO_GUARD, CONTINUITY, STORE_FIRST, COMPLETION, PREVIOUS_RUN, TAIL_EPOCH, MARK_FIRST, MARK_RUN, MARK_MATCH, STOP_MATCH, REGISTER_DELAY };
#include "guard.pml"

#define DOWN 0
#define COMPLETING 1
#define STORING 2
#define MARKING 3
#define REGISTERING 4
#define REGISTERED 5

/* proto.Identity, the length of the log, and ReplicaState.TailEpoch */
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
unsigned previous_run : 3;
unsigned generation : 3;
unsigned member_generation : 3;

/* Bit r is set while a Register of run r is in flight, without or with Stored. It can arrive many times. */
byte requests, stored_requests;
byte request_last_run[MAX_RUNS + 1];

/* Ghost state for the properties. */
unsigned acknowledged_length : 2;
unsigned disk_fault_count : 2;
bit has_lied;
bit was_replaced;
hidden byte verified_tail_complete, witness_complete, generation_stable;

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
#define is_tail_verified() (disk.run_id != 0 && (disk.stopped -> disk.last_lsn <= disk.log_length || !has_guard(STOP_MATCH) : \
  (mark_run == disk.run_id || !has_guard(MARK_RUN)) && (mark_lsn <= disk.log_length || !has_guard(MARK_MATCH))))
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
  :: else -> phase = STORING
  fi
}

inline send_register() {
  requests = requests | 1 << run_id;
  request_last_run[run_id] = last_run
}

/* State.register */
#define is_continuous(request) (registered_run != 0 && (registered_run == request_last_run[request] || !has_guard(CONTINUITY)))
inline register_run(request, is_stored) {
  if
  :: request == registered_run || request == previous_run && has_guard(PREVIOUS_RUN) || is_stored && !is_continuous(request)
  :: else ->
    generation = generation + !is_continuous(request);
    previous_run = registered_run;
    registered_run = request;
    /* The assumption REGISTER_DELAY: of the earlier runs' requests, only the previous registration can still arrive. */
    requests = requests & (has_guard(REGISTER_DELAY) -> 255 << request | 1 << previous_run : 255) & 255;
    check_property(generation_stable, was_replaced || member_generation == 0 || generation == member_generation)
  fi
}

/* The evidence of a registered run that holds no role. */
#define is_witness() (generation == member_generation)
#define holds_acknowledged() (disk.log_length >= acknowledged_length)
inline check_evidence() {
  check_property(verified_tail_complete, !is_witness() || disk.replica_tail_epoch != tail_epoch || holds_acknowledged());
  check_property(witness_complete, !is_witness() || has_lied || holds_acknowledged())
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
  :: step(phase == COMPLETING, register_run(disk.run_id, true); phase = STORING)
  :: step(phase == STORING && !has_guard(STORE_FIRST), send_register())
  :: step(phase == STORING, write_identity(); request_last_run[run_id] = last_run; phase = MARKING)
  :: step(phase == MARKING, mark_run = run_id; mark_lsn = disk.log_length; send_register(); phase = REGISTERING)
  :: step(phase == REGISTERING && registered_run == run_id, phase = REGISTERED; check_evidence())
  :: step(phase == REGISTERED, write_identity())
  :: atomic {
      select (request : 1 .. MAX_RUNS);
      if
      :: step((requests >> request) & 1, register_run(request, false))
      :: step((stored_requests >> request) & 1, register_run(request, true))
      :: true
      fi;
      request = 0
    }

  /* The replica is assembled and joins a write set, and then syncs, marks and acknowledges entries. */
  :: step(is_current() && !has_role, has_role = true; disk.replica_tail_epoch = tail_epoch;
      member_generation = generation; acknowledged_length = disk.log_length; has_lied = false)
  :: step(has_role && disk.log_length < MAX_WRITES, disk.log_length++)
  :: step(has_role, mark_lsn = disk.log_length)
  :: step(has_role, acknowledged_length = (has_guard(MARK_FIRST) -> mark_lsn : disk.log_length))

  /* A clean shutdown, a process crash, and the reboot that makes either a power cut. */
  :: step(phase >= REGISTERING, write_identity(); disk.stopped = true; disk.last_lsn = disk.log_length; end_run())
  :: step(phase != DOWN, end_run())
  :: step(phase == DOWN, mark_run = 0; mark_lsn = 0)

  /* A lie, a wipe and a restore. An image of the registered run counts as a lie. */
  :: step(can_fail_disk() && disk.log_length > 0, disk_fault_count++; disk.log_length--; has_lied = true)
  :: step(can_fail_disk(), disk_fault_count++; copy_disk(disk, empty_disk); was_replaced = true)
  :: step(disk_fault_count < MAX_DISK_FAULTS && image.run_id == 0, copy_disk(image, disk))
  :: step(can_fail_disk() && image.run_id != 0, disk_fault_count++; copy_disk(disk, image); was_replaced = true;
      has_lied = has_lied || image.run_id == registered_run)
  od
}
