/*
 * Remote marks: one node that is the only witness of a partition, its mark holders, and the metadata service.
 * The partition's other members acknowledge everything and never return, so each record that the node
 * acknowledges is a committed write. A log is its length; the ghost variable has_lost_write tells whether an
 * acknowledged record was lost, even if a later run has used its LSN again.
 */
#include "guard.pml"

#ifndef HOLDERS
#define HOLDERS 1
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#ifndef MAX_RUNS
#define MAX_RUNS 2
#endif
#ifndef MAX_GRANTS
#define MAX_GRANTS 1
#endif
#ifndef MAX_HOLDER_FAULTS
#define MAX_HOLDER_FAULTS 0
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 0
#endif
#ifndef MAX_COPIES
#define MAX_COPIES 0
#endif
#ifndef HAS_IMAGES
#define HAS_IMAGES 0
#endif
#ifndef HAS_HOLDER_IMAGES
#define HAS_HOLDER_IMAGES 0
#endif

mtype = {
  NO_GUARD, MARK_AFTER_SYNC, AWAIT_EVERY_HOLDER, RECORD_HOLDER_DROP, FRESH_GRANT, HOLDER_RUN, HOLDER_GENERATION,
  HOLDER_LOG_BOUNDED, MARK_PRESENT, END_AT_NEXT_START, MARK_OF_MEMBER_RUN, SHORT_LOG_GENERATION, SHARED_WRITE_SET, HOLDER_FENCE,
  MISSED_MARK, LATE_MARK, SEAL_KEEPS_RUN, REACHED_MARK, REFUTED_HOLDER
};

/* Grants are numbered from 1. Each belongs to one run of the node and one run of one holder. */
typedef Grant {
  byte node_run, holder, holder_run, holder_generation;
  bool is_recorded;
  /* The newest mark and confirmation that were sent. Each can arrive any number of times. */
  byte sent_mark, sent_confirmation;
  /* The node's view. */
  bool is_awaited;
  byte confirmed;
  /* The holder's memory and log. 0 is no mark. */
  byte received, stored;
  bool is_fenced;
  /* The mark on the holder's own disk while it runs on an empty mount point. */
  byte unmounted;
  /* The highest mark that was stored while the node's records had a write set with both. */
  byte stored_while_shared;
  /* The holder's answer to the leader. */
  bool is_answered;
  byte answer;
  /* The seal's model.DiskProof lists the holder's run. */
  bool is_reached;
  /* The holder has lost this mark although the node's disk has lied too (a ghost variable), and a mark of its own has shown that. */
  bool is_holder_short, is_holder_refuted
};

typedef Holder {
  byte run_count, generation, unmounted_generation;
  bool is_unmounted;
  /* The recorded write sets, and those that the node has applied, have none with both. */
  bool is_moved, is_known_moved
};

Grant grants[MAX_GRANTS + 1];
Holder holders[HOLDERS];

/* The node's process and disk. The log starts with the first run's identity. */
byte own_run, written = 1, synced = 1, start_lsn = 1, acknowledged;
bool is_up = true;

/* The metadata service. member_run holds the role in the partition's record. */
byte registered_run, member_run, run_end[MAX_RUNS];
bool is_witness = true, is_proven;
/* A seal, with the run of its model.DiskProof. is_seal_short is a ghost variable. */
bool is_sealed, is_stopped, is_seal_short;
byte sealed_run;

bool has_lost_write, has_node_lied, has_peer_lied, have_both_lied;
byte write_count, grant_count, holder_fault_count, move_count;
bool mark_proof_complete = true, mark_alarm_true = true, mark_exposes_loss = true, mark_stop_needed = true;
hidden byte slot;

#define is_copied (registered_run != own_run)
#define for_each_grant for (slot : 1 .. MAX_GRANTS)
#define holder_of(g) holders[grants[g].holder]
#define get_end(g) (has_guard(END_AT_NEXT_START) -> run_end[grants[g].node_run] : synced)
#define has_confirmed(g) (grants[g].confirmed > acknowledged && !(has_guard(SHARED_WRITE_SET) && holder_of(g).is_known_moved))
#define is_blocking(g) (g <= MAX_GRANTS && grants[g].is_awaited && !has_confirmed(g))
#define is_releasing(g) (g <= MAX_GRANTS && grants[g].is_awaited && has_confirmed(g))
#define is_held_by(g, h) (g <= grant_count && grants[g].holder == h && grants[g].node_run == registered_run)
#define is_above_end(g, r) (g <= grant_count && grants[g].is_answered && grants[g].node_run == r && grants[g].answer > run_end[r])
#define has_missed_mark(r) (is_above_end(1, r) || is_above_end(2, r) || is_above_end(3, r))
#define upholds_seal(g) (g <= grant_count && grants[g].is_reached && !(has_guard(REFUTED_HOLDER) && grants[g].is_holder_refuted))
#define was_reached(g) (g <= grant_count && grants[g].is_reached)
#define hides_loss(g) (g <= grant_count && grants[g].is_holder_short && !grants[g].is_holder_refuted)
#define has_grant(h) (is_held_by(1, h) && grants[1].is_recorded || is_held_by(2, h) && grants[2].is_recorded)

/* Sender.ApplyHolders, with the records of the same Assignment. */
inline apply_assignment() {
  for_each_grant { grants[slot].is_awaited = grants[slot].is_recorded && grants[slot].node_run == own_run }
  for (slot : 0 .. HOLDERS - 1) { holders[slot].is_known_moved = holders[slot].is_moved }
  skip
}

/* Executor.StopRefutedPartitions */
inline stop_if_refuted() {
  is_stopped = is_stopped || is_sealed && has_guard(LATE_MARK) && has_missed_mark((has_guard(SEAL_KEEPS_RUN) -> sealed_run : member_run)) &&
               !(has_guard(REACHED_MARK) && (upholds_seal(1) || upholds_seal(2) || upholds_seal(3)));
  check_property(mark_stop_needed, !is_stopped || have_both_lied || !(was_reached(1) || was_reached(2) || was_reached(3)))
}

inline cut_log(length) {
  has_lost_write = has_lost_write || length < acknowledged;
  synced = length;
  written = synced
}

/* Ends a run of the holder h. statement changes the stored mark of grants[slot]. */
#define restart_holder(h, statement) \
  holder_fault_count++; \
  holders[h].run_count++; \
  for_each_grant { \
    if \
    :: grants[slot].holder == h -> statement; grants[slot].received = grants[slot].stored; grants[slot].is_fenced = false \
    :: else \
    fi \
  } \
  skip
#define lose_newest_mark grants[slot].stored = (grants[slot].stored > 0 -> grants[slot].stored - 1 : 0)

#define holder_steps(h) \
  /* Tracker.planHolders */ \
  :: d_step { grant_count < MAX_GRANTS && !has_grant(h) && !holders[h].is_moved && !is_copied -> \
       grant_count++; \
       grants[grant_count].node_run = registered_run; grants[grant_count].holder = h; grants[grant_count].is_recorded = true; \
       grants[grant_count].holder_run = holders[h].run_count; grants[grant_count].holder_generation = holders[h].generation } \
  :: d_step { move_count < MAX_MOVES && !holders[h].is_moved -> move_count++; holders[h].is_moved = true } \
  /* A second lie in one write set, which is case U3. */ \
  :: d_step { HAS_HOLDER_IMAGES && has_node_lied && !have_both_lied -> have_both_lied = true; \
       restart_holder(h, grants[slot].is_holder_short = grants[slot].stored > 0; lose_newest_mark) } \
  :: atomic { holder_fault_count < MAX_HOLDER_FAULTS -> \
       if \
       /* An honest power cut. */ \
       :: d_step { restart_holder(h, skip) } \
       /* A lie: any if the node's disk is honest, and else one about the time in which they shared no write set. */ \
       :: d_step { !has_node_lied -> has_peer_lied = true; restart_holder(h, lose_newest_mark) } \
       :: d_step { holders[h].is_known_moved -> restart_holder(h, grants[slot].stored = \
            (grants[slot].stored > grants[slot].stored_while_shared -> grants[slot].stored_while_shared : grants[slot].stored)) } \
       /* An image of an earlier run. */ \
       :: d_step { holders[h].generation = holders[h].run_count + 1; restart_holder(h, lose_newest_mark) } \
       /* A wiped disk, or an empty mount point, after which the disk may return with its generation. */ \
       :: d_step { !holders[h].is_unmounted -> \
            holders[h].is_unmounted = true; holders[h].unmounted_generation = holders[h].generation; \
            holders[h].generation = holders[h].run_count + 1; \
            restart_holder(h, grants[slot].unmounted = grants[slot].stored; grants[slot].stored = 0) } \
       :: d_step { holders[h].is_unmounted -> \
            holders[h].is_unmounted = false; holders[h].generation = holders[h].unmounted_generation; \
            restart_holder(h, grants[slot].stored = grants[slot].unmounted) } \
       /* The log has lost a record that it cannot identify, and knows that. */ \
       :: d_step { restart_holder(h, lose_newest_mark; grants[slot].stored = (has_guard(HOLDER_LOG_BOUNDED) -> 0 : grants[slot].stored)) } \
       fi }

#define grant_steps(g) \
  :: d_step { grants[g].is_recorded && grants[g].node_run == registered_run -> grants[g].is_recorded = false } \
  :: d_step { !has_guard(FRESH_GRANT) && g <= grant_count && grants[g].node_run == registered_run -> grants[g].is_recorded = true } \
  :: d_step { !has_guard(RECORD_HOLDER_DROP) -> grants[g].is_awaited = false } \
  /* Sender.HandleSynced */ \
  :: d_step { grants[g].is_awaited -> grants[g].sent_mark = (has_guard(MARK_AFTER_SYNC) -> synced : written) } \
  /* Store.HoldMark */ \
  :: d_step { grants[g].sent_mark > grants[g].received && !(has_guard(HOLDER_FENCE) && grants[g].is_fenced) && \
              (!has_guard(HOLDER_RUN) || holder_of(g).run_count == grants[g].holder_run) -> grants[g].received = grants[g].sent_mark } \
  :: d_step { grants[g].received > grants[g].stored -> \
       grants[g].stored = grants[g].received; grants[g].sent_confirmation = grants[g].stored; \
       grants[g].stored_while_shared = (holder_of(g).is_known_moved -> grants[g].stored_while_shared : grants[g].stored) } \
  /* Sender.HandleStored */ \
  :: d_step { grants[g].is_awaited && grants[g].sent_confirmation > grants[g].confirmed -> grants[g].confirmed = grants[g].sent_confirmation } \
  /* Tracker.queryMarks and Store.ApplyAssignment. A new leader asks again. */ \
  :: d_step { grants[g].is_recorded && run_end[grants[g].node_run] != 0 && \
              (!has_guard(HOLDER_GENERATION) || holder_of(g).generation == grants[g].holder_generation) -> \
       grants[g].is_answered = true; grants[g].answer = grants[g].received; grants[g].is_fenced = true; \
       check_property(mark_alarm_true, grants[g].answer <= run_end[grants[g].node_run] || has_node_lied); \
       stop_if_refuted() } \
  /* A third node supplies a mark above the end of the holder's log. */ \
  :: d_step { hides_loss(g) -> grants[g].is_holder_refuted = true; stop_if_refuted() } \
  :: d_step { is_seal_short && grants[g].is_recorded && grants[g].is_answered && grants[g].node_run == sealed_run && grants[g].answer != 0 && \
              !grants[g].is_holder_short && !hides_loss(1) && !hides_loss(2) && !hides_loss(3) -> \
       check_property(mark_exposes_loss, is_stopped) } \
  /* recovery.Decide, on the answer of this holder alone. */ \
  :: d_step { is_up && is_witness && grants[g].is_answered && (!has_guard(MARK_OF_MEMBER_RUN) || grants[g].node_run == member_run) && \
              (!has_guard(MARK_PRESENT) || grants[g].answer != 0) && grants[g].answer <= get_end(g) -> \
       is_proven = true; \
       check_property(mark_proof_complete, !has_lost_write || have_both_lied) }

active proctype system() {
end:
  do
  :: d_step { is_up && write_count < MAX_WRITES -> write_count++; written++ }
  :: d_step { is_up && synced < written -> synced++ }
  :: d_step { is_up && !is_copied -> apply_assignment() }
  /* Node.releaseRecords. A run without the role acknowledges nothing of the partition. */
  :: d_step { is_up && own_run == member_run && acknowledged < synced &&
              (!is_blocking(1) && !is_blocking(2) && !is_blocking(3) || !has_guard(AWAIT_EVERY_HOLDER) && is_releasing(1)) ->
       acknowledged++;
       has_lost_write = has_lost_write || is_copied && acknowledged > run_end[own_run];
       check_property(mark_proof_complete, !(is_proven && has_lost_write) || have_both_lied) }
  /* A power cut. */
  :: d_step { is_up && !is_copied && own_run + 1 < MAX_RUNS ->
       is_up = false;
       written = synced;
       for_each_grant { grants[slot].is_awaited = false; grants[slot].confirmed = 0 }
       skip }
  /* The disk lies, also about the records of earlier runs. */
  :: d_step { !is_up && !has_peer_lied && synced > 1 -> has_node_lied = true; cut_log(synced - 1) }
  /* deriveIdentity and State.applyRegistration */
  :: d_step { !is_up ->
       is_witness = is_witness && !(has_guard(SHORT_LOG_GENERATION) && synced < start_lsn);
       run_end[own_run] = synced;
       start_lsn = synced;
       own_run++;
       registered_run = own_run;
       is_up = true }
  /* A copy of the directory registers while the original process, which the leader cannot reach, runs on. */
  :: d_step { MAX_COPIES > 0 && is_up && !is_copied && !has_peer_lied ->
       has_node_lied = true; run_end[own_run] = synced; registered_run++ }
  /* Planner.addDiskProof, after any rule. Without a reached mark, the disk is an image with memory, or a second witness is as short. */
  :: d_step { HAS_IMAGES && is_up && is_witness && !is_sealed && member_run != own_run &&
              !(has_guard(MISSED_MARK) && has_missed_mark(member_run)) ->
       is_sealed = true; sealed_run = member_run; is_seal_short = has_lost_write;
       for_each_grant {
         grants[slot].is_reached = grants[slot].node_run == sealed_run && grants[slot].answer != 0 && grants[slot].answer <= run_end[sealed_run]
       }
       skip }
  /* The other members bring a later run up to date, and it rejoins the write set. */
  :: d_step { is_up && !is_copied && member_run != own_run ->
       member_run = own_run; acknowledged = 0; has_lost_write = false; is_witness = true; is_proven = false }
  holder_steps(0)
  grant_steps(1)
#if HOLDERS > 1
  holder_steps(1)
#endif
#if MAX_GRANTS > 1
  grant_steps(2)
#endif
#if MAX_GRANTS > 2
  grant_steps(3)
#endif
  od
}
