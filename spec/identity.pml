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
/* With 1, an image that has been restored can be restored again, any number of times, and a former disk resumes its generation. */
#ifndef REPEATS_RESTORES
#define REPEATS_RESTORES 0
#endif
/* With 1, a run whose disk takes no write registers before it is stored. */
#ifndef HAS_UNSTORED_RUNS
#define HAS_UNSTORED_RUNS 0
#endif
/* The ID of the run that is read-only, because it cannot read its log (read_only_run.go), or 0. */
#ifndef READ_ONLY_RUN
#define READ_ONLY_RUN 0
#endif

mtype = {
  NO_GUARD, CONTINUITY, STORE_FIRST, COMPLETION, REPLACES,
  TAIL_EPOCH, MARK_FIRST, MARK_RUN, MARK_MATCH, MARK_KEPT, MARK_BEFORE_STORE, STOP_MATCH, FORMER_END,
  UNCHANGED_DISK, UNCHANGED_END, STORE_CONFIRMED, READ_ONLY_END, READ_ONLY_RESUMES
};
#include "guard.pml"

#define DOWN 0
#define COMPLETING 1
#define MARKING 2
#define STORING 3
#define STORED 4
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
  unsigned short_run : 3;
  unsigned short_lsn : 2;
  unsigned log_length : 2;
  unsigned replica_tail_epoch : 3;
};

Disk disk, image, empty_disk;
/* The mark of each run plus 1, or 0. */
byte marks[MAX_RUNS + 1];
hidden byte run_index;

/* The running process. Run IDs count from 1. */
unsigned phase : 3;
unsigned run_id : 3;
unsigned last_run : 3;
unsigned tail_epoch : 3;
unsigned short_run : 3;
unsigned short_lsn : 2;
bit has_role;
bit is_unstored;
/* Stopped and LastLSN of readOnlyRun.intact */
bit is_intact_end_known;
unsigned intact_end : 2;

/* meta.NodeRecord, and the generation that a write set names. */
unsigned registered_run : 3;
unsigned generation : 3;
unsigned member_generation : 3;
unsigned highest_generation : 3;
/* The FormerDisk of member_generation. */
unsigned former_run : 3;
unsigned former_end : 2;
/* UnchangedDisk */
unsigned unchanged_run : 3;
unsigned min_log_end : 2;

/*
 * A Register that was sent can arrive at any later time, and many times. Bit x of requests[r] is set once run r
 * has sent one with Replaces x, and bit r of stored_requests once a later run has sent that of run r with Stored.
 */
byte requests[MAX_RUNS + 1], stored_requests;
typedef Request {
  unsigned last_run : 3;
  unsigned last_run_end : 2;
  unsigned short_run : 3;
  unsigned short_lsn : 2;
  bit is_unstored;
  bit is_read_only;
};
Request contents[MAX_RUNS + 1];

/* Ghost state for the properties. */
unsigned acknowledged_length : 2;
unsigned disk_fault_count : 2;
bit has_lied;
bit was_replaced;
bit was_restored;
bit has_rebooted;
hidden byte verified_tail_complete, witness_complete, generation_stable, run_stable, crash_keeps_tail, short_stays_known;

inline copy_disk(target, source) {
  target.last_run = source.last_run; target.run_id = source.run_id; target.registered = source.registered;
  target.tail_epoch = source.tail_epoch; target.stopped = source.stopped; target.last_lsn = source.last_lsn;
  target.short_run = source.short_run; target.short_lsn = source.short_lsn;
  target.log_length = source.log_length; target.replica_tail_epoch = source.replica_tail_epoch
}

inline write_identity() {
  disk.last_run = last_run; disk.run_id = run_id; disk.tail_epoch = tail_epoch;
  disk.short_run = short_run; disk.short_lsn = short_lsn;
  disk.registered = phase == REGISTERED && !is_unstored; disk.stopped = is_intact_end_known; disk.last_lsn = intact_end
}

/* deriveIdentity and beginRegistration */
#define has_mark() (marks[disk.run_id] != 0)
#define get_known_end() (disk.stopped -> disk.last_lsn : (has_mark() -> marks[disk.run_id] - 1 : 0))
#define is_read_only_run() (contents[run_id].is_read_only)
#define is_short() (!is_read_only_run() && disk.log_length < get_known_end() && (disk.stopped -> has_guard(STOP_MATCH) : has_guard(MARK_MATCH)))
#define is_tail_verified() (disk.run_id != 0 && !is_short() && (disk.stopped || has_mark() || !has_guard(MARK_RUN)))
inline start_run() {
  run_id++;
  contents[run_id].is_read_only = run_id == READ_ONLY_RUN && disk.run_id != 0;
  last_run = (is_short() -> 0 : disk.run_id);
  short_run = (is_short() -> disk.run_id : disk.short_run);
  short_lsn = (is_short() -> get_known_end() : disk.short_lsn);
  contents[run_id].last_run = last_run; contents[run_id].last_run_end = disk.log_length * (REPEATS_RESTORES || HAS_UNSTORED_RUNS);
  contents[run_id].short_run = short_run; contents[run_id].short_lsn = short_lsn;
  tail_epoch = (is_tail_verified() -> disk.tail_epoch : disk.tail_epoch + 1);
  if
  :: is_read_only_run() ->
    is_intact_end_known = is_tail_verified(); intact_end = get_known_end();
    contents[run_id].last_run_end = 0
  :: else
  fi;
  if
  :: !has_guard(TAIL_EPOCH) && is_tail_verified() && disk.replica_tail_epoch != 0 -> disk.replica_tail_epoch = tail_epoch
  :: else
  fi;
  if
  :: disk.run_id != 0 && !disk.registered && has_guard(COMPLETION) ->
    phase = COMPLETING;
    stored_requests = stored_requests | 1 << disk.run_id
  :: else -> phase = MARKING
  fi
}

inline erase_marks() {
  for (run_index : 1 .. MAX_RUNS) { marks[run_index] = 0 }
}

inline store_mark(is_enabled) {
  if
  :: !has_guard(MARK_KEPT) && last_run == 0 -> erase_marks()
  :: else
  fi;
  marks[run_id] = ((is_enabled) && !is_read_only_run() -> disk.log_length + 1 : 0)
}

inline send_register(replaced_run) {
  requests[run_id] = requests[run_id] | 1 << replaced_run
}

/* State.register */
#define get_unchanged_end() (contents[registered_run].last_run_end)
#define reaches_end(request, end) (contents[request].last_run_end >= end || contents[request].is_read_only && has_guard(READ_ONLY_RESUMES))
#define has_unchanged_disk(request) (unchanged_run != 0 && unchanged_run == contents[request].last_run && has_guard(UNCHANGED_DISK) && \
  (reaches_end(request, get_unchanged_end()) || !has_guard(UNCHANGED_END)))
#define has_registered_disk(request) (registered_run == contents[request].last_run && \
  (reaches_end(request, min_log_end) || !has_guard(READ_ONLY_END)))
#define is_continuous(request) (registered_run != 0 && (has_registered_disk(request) || has_unchanged_disk(request) || !has_guard(CONTINUITY)))
#define replaces_registered_run(request) ((requests[request] >> registered_run) & 1 || !has_guard(REPLACES))
#define resumes_former(request) (former_run != 0 && former_run == contents[request].last_run && \
  (reaches_end(request, former_end) || !has_guard(FORMER_END)))
inline register_run(request, is_stored) {
  if
  /* Leader.handleChallenge: a former disk replaces no live run. */
  :: (resumes_former(request) || has_unchanged_disk(request)) && phase != DOWN && registered_run == run_id
  :: request == registered_run || !is_continuous(request) && !resumes_former(request) && (is_stored || !replaces_registered_run(request))
  :: else ->
    /* Without CONTINUITY this would hide the violation of witness_complete. */
    check_property(run_stable, phase == DOWN || registered_run != run_id || !has_guard(CONTINUITY));
    if
    :: is_continuous(request) ->
      min_log_end = (has_unchanged_disk(request) -> get_unchanged_end() : min_log_end);
      unchanged_run = (contents[request].is_unstored && !is_stored -> contents[request].last_run : 0)
    :: !is_continuous(request) && resumes_former(request) -> generation = member_generation; min_log_end = former_end; former_run = 0; unchanged_run = 0
    :: else ->
      former_end = (generation == member_generation -> min_log_end : former_end);
      former_run = (REPEATS_RESTORES && generation == member_generation -> registered_run : former_run);
      highest_generation++; unchanged_run = 0; min_log_end = 0;
      generation = highest_generation
    fi;
    former_end = (former_run == contents[request].short_run && former_end < contents[request].short_lsn -> contents[request].short_lsn : former_end);
    registered_run = request; min_log_end = (contents[request].is_read_only -> min_log_end : 0);
    check_property(generation_stable, was_replaced || contents[request].short_run != 0 || HAS_UNSTORED_RUNS && has_lied ||
      member_generation == 0 || generation == member_generation)
  fi;
  unchanged_run = (is_stored && request == registered_run -> 0 : unchanged_run)
}

/* The evidence of a registered run that holds no role. */
#define is_witness() (generation == member_generation)
/* A read-only run gives none. It is checked for the next run, which gets a new generation if its log ends before either bound. */
#define holds_acknowledged() (disk.log_length >= acknowledged_length || intact_end > disk.log_length || \
  min_log_end > disk.log_length && has_guard(READ_ONLY_END))
inline check_evidence() {
  check_property(verified_tail_complete, !is_witness() || disk.replica_tail_epoch != tail_epoch || holds_acknowledged());
  check_property(witness_complete, !is_witness() || has_lied || holds_acknowledged());
  check_property(short_stays_known, !is_witness() || has_rebooted && former_end == 0 || holds_acknowledged());
  check_property(crash_keeps_tail, !is_witness() || has_rebooted || disk_fault_count > 0 || disk.replica_tail_epoch == tail_epoch)
}

inline end_run() {
  /* No start reads the mark of a run that neither the disk nor the image names. */
  for (run_index : 1 .. MAX_RUNS) {
    marks[run_index] = (run_index == disk.run_id || run_index == image.run_id -> marks[run_index] : 0)
  };
  is_intact_end_known = false; intact_end = 0;
  phase = DOWN; last_run = 0; tail_epoch = 0; short_run = 0; short_lsn = 0; has_role = false; is_unstored = false
}

inline stop_run() {
  write_identity(); disk.stopped = true; disk.last_lsn = disk.log_length; end_run()
}

inline restore_image() {
  copy_disk(disk, image); was_replaced = true; was_restored = REPEATS_RESTORES;
  has_lied = has_lied || image.run_id == registered_run || image.run_id == former_run
}

#define step(condition, action) d_step { (condition) -> action; skip }
#define can_fail_disk() (phase == DOWN && disk_fault_count < MAX_DISK_FAULTS)
#define is_current() (phase == REGISTERED && registered_run == run_id)

active proctype run_node() {
  byte request;
end:
  do
  :: step(phase == DOWN && run_id < MAX_RUNS, start_run())
  :: step(phase == COMPLETING, register_run(disk.run_id, true); phase = MARKING)
  :: step(phase == MARKING, store_mark(has_guard(MARK_BEFORE_STORE)); phase = STORING)
  :: step(phase == STORING && !has_guard(STORE_FIRST), send_register(0))
  :: step(phase == STORING, write_identity(); phase = STORED)
  :: step(phase == STORING && HAS_UNSTORED_RUNS && last_run != 0 && !is_read_only_run(),
      is_unstored = true; contents[run_id].is_unstored = true; phase = STORED)
  :: step(is_current() && is_unstored && disk.run_id == run_id,
      unchanged_run = (has_guard(STORE_CONFIRMED) -> 0 : unchanged_run); is_unstored = false)
  :: step(phase == STORED, store_mark(true); send_register(0); phase = REGISTERING)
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
  :: step(is_current() && !has_role && !is_unstored && !is_read_only_run(), has_role = true; disk.replica_tail_epoch = tail_epoch;
      member_generation = generation; acknowledged_length = disk.log_length; has_lied = false; has_rebooted = false;
      former_run = 0; former_end = 0)
  :: step(has_role && disk.log_length < MAX_WRITES, disk.log_length++)
  :: step(has_role, store_mark(true))
  :: step(has_role, acknowledged_length = (has_guard(MARK_FIRST) -> marks[run_id] - 1 : disk.log_length))

  /* A clean shutdown, a process crash, and the reboot that makes either a power cut. */
  :: step(phase >= REGISTERING && !is_read_only_run() && (!is_unstored || disk.run_id == run_id), stop_run())
  /* The record after the shutdown marker matters only to a read-only run. */
  :: step(READ_ONLY_RUN && has_role && disk.log_length < MAX_WRITES, stop_run(); disk.log_length++)
  :: step(phase != DOWN, end_run())
  :: step(phase == DOWN, erase_marks(); has_rebooted = member_generation != 0)

  /* A lie, a wipe and a restore. An image of the registered run counts as a lie. */
  :: step(can_fail_disk() && disk.log_length > 0, disk_fault_count++; disk.log_length--; has_lied = true)
  :: step(can_fail_disk(), disk_fault_count++; copy_disk(disk, empty_disk); was_replaced = true)
  :: step(disk_fault_count < MAX_DISK_FAULTS && image.run_id == 0, copy_disk(image, disk))
  :: step(can_fail_disk() && image.run_id != 0, disk_fault_count++; restore_image())
  :: step(phase == DOWN && was_restored, restore_image())
  od
}
