/*
 * The end of a loss range by remote marks: the members of one write set, none of which returns, and two mark holders.
 * Holder h serves member h % MEMBERS. The members may run on, cut off from the leader, also after the approval.
 * A seal by the rule marked_decree is an approval of an empty range, which needs two holders. Only that rule tolerates MAX_IMAGES.
 * A log record is an entry of the partition, or belongs to another one. Each log starts with decree 1, from an earlier run.
 */
#include "guard.pml"

#ifndef MEMBERS
#define MEMBERS 1
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#ifndef MAX_HOLDER_FAULTS
#define MAX_HOLDER_FAULTS 2
#endif
#ifndef MAX_DROPS
#define MAX_DROPS 0
#endif
#ifndef MAX_IMAGES
#define MAX_IMAGES 0
#endif
#define HOLDERS 2

mtype = {
  NO_GUARD, COMPLETE_FIRST_MARK, UNRELEASED_REPLICAS, RECORDED_GRANT, APPROVAL_FENCE, SECOND_HOLDER, HOLDERS_WERE_PEERS, HIGHER_OF_TWO,
  BOUND_GENERATION, TWO_FOR_A_SEAL, INDEPENDENT_HOLDERS
};

typedef Member {
  byte written = 1, released = 1;
  /* The partition's last decree after each record, and the last record with an entry. */
  byte decree_at[MAX_WRITES + 2] = 1;
  byte entry_lsn
};

/* A mark with the decree 0 does not name the partition. */
typedef Mark { byte lsn, decree };

typedef Holder {
  /* A grant that the member has not applied yet is one that was made later. */
  bool is_recorded = true, is_awaited;
  /* The newest mark that was sent. It can be lost, or arrive any number of times. */
  Mark sent;
  byte confirmed;
  /* The merged marks in the holder's log, and the state to which a lie returns. */
  Mark stored, older;
  bool is_fenced, has_restarted, has_other_disk, has_lied;
  bool is_answered, is_answer_from_granted_run;
  byte answer
};

Member members[MEMBERS];
Holder holders[HOLDERS];

/* are_peers: the granted runs of the holders share a write set, so at most one of them lies. */
bool are_peers, is_approved;
byte acknowledged, last_decree, fault_count, drop_count, image_count;
bool mark_bound_covers = true;

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define owner_of(h) members[h % MEMBERS]
#define get_released_decree(m) members[m].decree_at[members[m].released]
#define get_committed() get_min(get_released_decree(0), get_released_decree(MEMBERS - 1))
#define is_blocking(h, m) (h % MEMBERS == m && holders[h].is_awaited && holders[h].confirmed <= members[m].released)
#define names_partition(h) (has_guard(COMPLETE_FIRST_MARK) && holders[h].confirmed == 0 || \
  owner_of(h).entry_lsn > (has_guard(UNRELEASED_REPLICAS) -> owner_of(h).released : holders[h].sent.lsn))
#define is_usable(h) (holders[h].is_answered && (holders[h].is_recorded || !has_guard(RECORDED_GRANT)))
#define may_lie(h) (!(are_peers && holders[1 - h].has_lied))

#define approve_through(decree) is_approved = true; last_decree = decree; check_property(mark_bound_covers, acknowledged <= last_decree)

inline lose_marks(h) {
  holders[h].stored.lsn = holders[h].older.lsn; holders[h].stored.decree = holders[h].older.decree
}

#define member_steps(m) \
  :: d_step { members[m].written <= MAX_WRITES -> members[m].written++; \
       members[m].decree_at[members[m].written] = members[m].decree_at[members[m].written - 1] + 1; members[m].entry_lsn = members[m].written } \
  :: d_step { members[m].written <= MAX_WRITES -> members[m].written++; \
       members[m].decree_at[members[m].written] = members[m].decree_at[members[m].written - 1] } \
  /* Node.releaseRecords */ \
  :: d_step { members[m].released < members[m].written && !is_blocking(0, m) && !is_blocking(1, m) -> \
       members[m].released++; acknowledged = get_max(acknowledged, get_committed()); \
       check_property(mark_bound_covers, !is_approved || acknowledged <= last_decree) }

#define holder_steps(h) \
  /* Sender.ApplyHolders. After the approval, an Assignment also has the record that ends the member's role. */ \
  :: d_step { !is_approved && holders[h].is_awaited != holders[h].is_recorded -> holders[h].is_awaited = holders[h].is_recorded } \
  :: d_step { !is_approved && holders[h].is_recorded && drop_count < MAX_DROPS -> drop_count++; holders[h].is_recorded = false } \
  /* Sender.sendMark */ \
  :: d_step { holders[h].is_awaited && holders[h].sent.lsn < owner_of(h).written -> \
       holders[h].sent.decree = (names_partition(h) -> owner_of(h).decree_at[owner_of(h).written] : 0); \
       holders[h].sent.lsn = owner_of(h).written } \
  /* Store.HoldMark */ \
  :: d_step { holders[h].sent.lsn > holders[h].stored.lsn && !holders[h].is_fenced && !holders[h].has_restarted -> \
       holders[h].older.lsn = holders[h].stored.lsn; holders[h].older.decree = holders[h].stored.decree; \
       holders[h].stored.lsn = holders[h].sent.lsn; holders[h].stored.decree = get_max(holders[h].stored.decree, holders[h].sent.decree); \
       holders[h].confirmed = holders[h].stored.lsn } \
  :: atomic { !is_approved && fault_count < MAX_HOLDER_FAULTS -> fault_count++; holders[h].has_restarted = true; \
       if \
       :: skip \
       :: d_step { may_lie(h) -> holders[h].has_lied = true; lose_marks(h) } \
       /* An image of an earlier run, or a log that has lost a record that it cannot identify. */ \
       :: d_step { holders[h].has_other_disk = true; lose_marks(h) } \
       fi } \
  /* An image with memory: the granted run continues from an earlier state, which may precede its fence. */ \
  :: d_step { image_count < MAX_IMAGES && !holders[h].has_restarted && may_lie(h) -> \
       image_count++; holders[h].has_lied = true; holders[h].is_fenced = false; lose_marks(h) } \
  /* Store.AnswerSurvey, for an approval. */ \
  :: d_step { holders[h].is_recorded && holders[h].stored.lsn != 0 && !is_approved && !(has_guard(BOUND_GENERATION) && holders[h].has_other_disk) -> \
       holders[h].is_answered = true; holders[h].answer = holders[h].stored.decree; \
       holders[h].is_answer_from_granted_run = !holders[h].has_restarted; holders[h].is_fenced = has_guard(APPROVAL_FENCE) } \
  /* recovery.FindMarkBound, from one holder that has never stopped. */ \
  :: d_step { MAX_IMAGES == 0 && !is_approved && is_usable(h) && (holders[h].is_answer_from_granted_run || !has_guard(SECOND_HOLDER)) -> approve_through(holders[h].answer) } \
  :: d_step { !has_guard(TWO_FOR_A_SEAL) && !is_approved && is_usable(h) && holders[h].is_answer_from_granted_run -> approve_through(holders[h].answer) }

active proctype system() {
  if
  :: skip
  :: are_peers = true
  fi;
  acknowledged = 1;
end:
  do
  member_steps(0)
#if MEMBERS > 1
  member_steps(1)
#endif
  holder_steps(0)
  holder_steps(1)
  /* recovery.FindMarkBound, from two holders. */
  :: d_step { !is_approved && is_usable(0) && is_usable(1) && (are_peers || !has_guard(HOLDERS_WERE_PEERS)) ->
       approve_through((has_guard(HIGHER_OF_TWO) -> get_max(holders[0].answer, holders[1].answer) : get_min(holders[0].answer, holders[1].answer))) }
  /* recovery.hasIndependentHolders, from two that are no peers. */
  :: d_step { !is_approved && is_usable(0) && is_usable(1) && holders[0].is_answer_from_granted_run &&
       (holders[1].is_answer_from_granted_run || !has_guard(INDEPENDENT_HOLDERS)) -> approve_through(get_max(holders[0].answer, holders[1].answer)) }
  od
}
