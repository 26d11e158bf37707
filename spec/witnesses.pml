/*
 * Log witnesses, which are not built yet (journal/log-witnesses.md): one ballot of one partition, its three members, the witnesses of its
 * primary, and the recovery that ends the ballot. The primary may run on after that recovery, cut off from the leader.
 * A history is its last decree. The ballot opens at SEALED_DECREE, and 0 is no position.
 */
#include "guard.pml"

#ifndef WITNESSES
#define WITNESSES 3
#endif
/* The number of open streams that a commit does not await: 0 for "all", and 1 for "all but one". */
#ifndef TOLERANCE
#define TOLERANCE 1
#endif
/* The witnesses that are recorded, and those whose streams have a position, in the initial state. */
#ifndef GRANTED
#define GRANTED WITNESSES
#endif
#ifndef OPENED
#define OPENED GRANTED
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef MAX_GRANT_CHANGES
#define MAX_GRANT_CHANGES 0
#endif
#ifndef MAX_MEMBER_CHANGES
#define MAX_MEMBER_CHANGES 0
#endif
#ifndef MAX_WITNESS_FAULTS
#define MAX_WITNESS_FAULTS 0
#endif
#ifndef MAX_LOST_SEALS
#define MAX_LOST_SEALS 0
#endif
#ifndef HAS_LARGE_VALUES
#define HAS_LARGE_VALUES 0
#endif
#ifndef HAS_DISCARDS
#define HAS_DISCARDS 0
#endif
#ifndef HAS_RELEASES
#define HAS_RELEASES 0
#endif
#ifndef HAS_APPROVALS
#define HAS_APPROVALS 0
#endif
#ifndef HAS_OLD_STREAM
#define HAS_OLD_STREAM 0
#endif
#ifndef HAS_SHARED_NODE
#define HAS_SHARED_NODE 0
#endif
#ifndef HAS_QUORUM
#define HAS_QUORUM 1
#endif
#ifndef HAS_READS
#define HAS_READS 1
#endif
#ifndef HAS_EXTENSION
#define HAS_EXTENSION 0
#endif

#define MEMBERS 3
#define PRIMARY 0
#define SEALED_DECREE 1
#define LAST_DECREE (SEALED_DECREE + MAX_WRITES)
/* An extension (voters.pml) permits service after the isolation timeout, and one decree above the recorded limit. */
#define DECREE_LIMIT (LAST_DECREE - HAS_EXTENSION)
/* Disks are numbered with the members first. With HAS_SHARED_NODE, witness 0 runs on the node of SHARED_MEMBER. */
#define SHARED_MEMBER 1
#define get_witness_disk(w) (HAS_SHARED_NODE && w == 0 -> SHARED_MEMBER : MEMBERS + w)
#define NO_DISK (MEMBERS + WITNESSES)

mtype = {
  NO_GUARD, STREAM_WAIT, SPARE_STREAM, DISCARD_COMMITTED, FENCE_KEEPS_ENTRIES, VALUE_WITH_POSITION, SKIP_PREPARED, PROMOTION_AFTER_SKIP,
  REACH_POSITION, STREAM_POSITION, STREAM_BALLOT, STREAM_GRANT, OPEN_AT_COMMITTED, RECORDED_STREAM_DROP, STREAM_FENCE, SEAL_CHECKS_GRANTS,
  RECORD_WITH_GRANTS, STREAM_RUN, STREAM_GENERATION, ENOUGH_DISKS, THIRD_SHORTEST, DISTINCT_DISKS, ONE_LYING_DISK, MEMBER_RECEIPT,
  MEMBER_ABSENCE, STREAM_READ_CHECK, STREAM_LEASE_WAIT, UNFENCED_WAIT, RUNNING_STREAMS, RUNNING_STREAM_COUNT, ALARM_BY_COMMIT,
  RELEASE_KEEPS_FENCE, RELEASE_REFUSES_OPENING, EXTENDED_RANGE, EXTENDED_WAIT,
  LONE_PROOF, SUPPLIED_ENTRY, REPAIRED_LIE, ADDED_WITNESS_PROOF, LEARNER_PROOF, SKIPPED_VALUE_PROOF, EXACT_RANGE, LIE_ALARM,
  FENCED_PRIMARY, COMMIT_WITHOUT_WITNESS, FENCED_EXTENSION
};
mtype:Phase = { OPEN, DECIDED, SEALED, ASSEMBLED, REOPENED };
/* The primary's time since its last renewal. */
mtype:Period = { LEASED, UNLEASED, ISOLATED, EXTENSION_ENDED };

typedef Member {
  byte prepared = SEALED_DECREE, acknowledged = SEALED_DECREE;
  bool is_recorded = true, is_awaited = true, is_learner, is_fenced
};

typedef Witness {
  bool is_recorded;
  /* The primary awaits the stream, which it has opened at base. An acknowledgement can arrive at any later time. */
  bool is_open;
  byte base, acknowledged;
  /* The log has the entries after discarded, through position. */
  byte position, discarded;
  /* The position is of an earlier ballot. */
  bool is_old;
  bool is_fenced, has_restarted, has_other_disk;
  /* Only without RECORDED_STREAM_DROP: the members have stored that the primary no longer awaits the stream. */
  bool is_abandoned
};

Member members[MEMBERS];
Witness witnesses[WITNESSES];

/* The primary. skipped is the highest position that it has sent without its entry, and large_decrees is a bit set. */
byte last = SEALED_DECREE, committed = SEALED_DECREE, skipped, large_decrees;
mtype:Period period = LEASED;

/* The decision keeps the history through seal, and reports the decrees after it through covered as lost. */
mtype:Phase phase = OPEN;
byte seal, covered;
/* The answers that it has counted, as bit sets, and the end of the longest log among those members. */
byte member_set, witness_set, member_end;
bool has_fenced_primary;

/* Ghost variables: the disk that lies, the last decree with a receipt or a read, and the first that was proven absent. */
byte liar = NO_DISK, exposed = SEALED_DECREE, refused = LAST_DECREE + 1;
byte grant_change_count, member_change_count, fault_count, lost_seal_count;
/* The end to which the liar's log returns in the decision that is being made. */
byte lie_end;

bool witness_no_lost_write = true, witness_no_void_write = true, witness_no_stale_read = true, witness_proof_attainable = true;
bool witness_alarm_true = true, witness_stalls_nothing = true, goal_unreached = true;
hidden byte slot, count, disk_count, running_count, required, readable, longest, ends[NO_DISK];

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define has_bit(set, index) ((set) >> (index) & 1)
#define for_each_member for (slot : 0 .. MEMBERS - 1)
#define for_each_witness for (slot : 0 .. WITNESSES - 1)
#define all_members(predicate) (predicate(0) && predicate(1) && predicate(2))
#if WITNESSES == 2
#define count_witnesses(predicate) (predicate(0) + predicate(1))
#elif WITNESSES == 3
#define count_witnesses(predicate) (predicate(0) + predicate(1) + predicate(2))
#else
#define count_witnesses(predicate) (predicate(0) + predicate(1) + predicate(2) + predicate(3))
#endif

#define is_sealed (phase != OPEN && phase != DECIDED)
#define is_primary (!members[PRIMARY].is_fenced)
#define is_serving (is_primary && period != EXTENSION_ENDED && (period != ISOLATED || HAS_EXTENSION))
#define accepts_messages(w) (!(has_guard(STREAM_FENCE) && witnesses[w].is_fenced) && !(has_guard(STREAM_RUN) && witnesses[w].has_restarted))
#define has_stream(w) (witnesses[w].position != 0 && !witnesses[w].is_old)

#define has_member_prepared(m, decree) (!members[m].is_awaited || members[m].acknowledged >= decree)
#define is_prepared(decree) (has_member_prepared(0, decree) && has_member_prepared(1, decree) && has_member_prepared(2, decree))
#define lacks_next_entry(w) (witnesses[w].is_open && witnesses[w].acknowledged <= committed)
#define may_commit (committed < last && is_prepared(committed + 1) && \
  (count_witnesses(lacks_next_entry) <= (has_guard(SPARE_STREAM) -> TOLERANCE : 0) || !has_guard(STREAM_WAIT)))

/* Without a lease, a read awaits the echoes of the same nodes as a commit. */
#define echoes_check(m) (!members[m].is_awaited || !members[m].is_fenced)
#define ignores_check(w) (witnesses[w].is_open && !accepts_messages(w))
#define may_confirm_read (is_serving && \
  (period == LEASED || all_members(echoes_check) && (count_witnesses(ignores_check) <= TOLERANCE || !has_guard(STREAM_READ_CHECK))))

#define is_member_view_current(m) (members[m].is_awaited == (members[m].is_recorded || members[m].is_learner))
#define is_dropped(w) (witnesses[w].is_open && !witnesses[w].is_recorded)
#define has_failed(w) (witnesses[w].has_restarted)

#define is_lying(disk) (disk == liar || !has_guard(ONE_LYING_DISK) && liar < MEMBERS && disk == MEMBERS)
#define get_answer(disk, end) (is_lying(disk) -> get_min(end, lie_end) : end)
#define may_count(w) (witnesses[w].is_recorded && \
  (witnesses[w].position != 0 || !has_guard(STREAM_POSITION)) && (!witnesses[w].is_old || !has_guard(STREAM_BALLOT)) && \
  (!witnesses[w].has_other_disk || !has_guard(STREAM_GENERATION)) && \
  (!has_bit(member_set, get_witness_disk(w)) || !has_guard(DISTINCT_DISKS)))
#define is_lone_member (member_set == 1 || member_set == 2 || member_set == 4)
#define has_two_members (member_set != 0 && !is_lone_member)
#define has_lying_member (liar < MEMBERS && has_bit(member_set, liar))
#define is_answered_by(w) (has_bit(witness_set, w) && get_witness_disk(w) == liar)
#define has_lying_witness (count_witnesses(is_answered_by) > 0)
#define supplies_next_entry(w) (has_bit(witness_set, w) && witnesses[w].discarded <= readable && readable < ends[MEMBERS + w])

/* Sets readable to the end of the longest history that the members' logs and the entries of witness_set form. */
inline find_readable_end() {
  readable = member_end;
  do
  :: count_witnesses(supplies_next_entry) > 0 -> readable++
  :: else -> break
  od;
  skip
}

/* Sets ends to the answers, with 0 for a disk that does not count. */
inline collect_answers() {
  disk_count = 0; running_count = 0; member_end = SEALED_DECREE; longest = 0;
  for_each_member {
    ends[slot] = 0;
    if
    :: has_bit(member_set, slot) ->
       ends[slot] = get_answer(slot, members[slot].prepared);
       member_end = get_max(member_end, ends[slot]);
       disk_count++
    :: else
    fi
  }
  for_each_witness {
    ends[MEMBERS + slot] = 0;
    if
    :: has_bit(witness_set, slot) && (!witnesses[slot].is_abandoned || has_lying_member) ->
       ends[MEMBERS + slot] = get_answer(get_witness_disk(slot), get_max(witnesses[slot].position, SEALED_DECREE));
       longest = get_max(longest, ends[MEMBERS + slot]);
       disk_count++;
       /* A disk that lies has restarted. As with remote marks, the end of a report assumes that no image includes memory. */
       running_count = running_count + (!witnesses[slot].has_restarted && !is_lying(get_witness_disk(slot)) || !has_guard(RUNNING_STREAMS))
    :: else
    fi
  }
  skip
}

/* The liar may be a copy, whose original runs on without a fence. */
inline fence_answering_nodes() {
  for_each_member { members[slot].is_fenced = members[slot].is_fenced || has_bit(member_set, slot) && !is_lying(slot) }
  for_each_witness { witnesses[slot].is_fenced = witnesses[slot].is_fenced || has_bit(witness_set, slot) && !is_lying(get_witness_disk(slot)) }
  skip
}

/* Sets required to the rank-th shortest of ends, or to 0 if fewer disks have answered. */
inline find_required_end(rank) {
  required = 0; count = 0;
  do
  :: count < rank && disk_count >= rank ->
     required++;
     for (slot : 0 .. NO_DISK - 1) { count = count + (ends[slot] == required) }
  :: else -> break
  od;
  skip
}

inline forget_decision() {
  phase = OPEN; seal = 0; covered = 0; member_set = 0; witness_set = 0; member_end = 0; has_fenced_primary = false
}

/* One disk may lie, and TOLERANCE witnesses may lag, so the next disk has every committed entry. Two members decide as they do today. */
#define proof_rank (has_two_members || !has_guard(THIRD_SHORTEST) || !has_guard(ENOUGH_DISKS) && disk_count == 2 -> 2 : TOLERANCE + 2)

inline decide() {
  collect_answers();
  find_required_end(proof_rank);
  required = (has_two_members || disk_count >= TOLERANCE + 2 || !has_guard(ENOUGH_DISKS) -> required : 0);
  find_readable_end();
  /* A witness has heard at most the primary's committed point. */
  check_property(witness_alarm_true, !is_lone_member || witness_set == 0 || has_lying_member ||
                 member_end >= (has_guard(ALARM_BY_COMMIT) -> committed : longest));
  reach_goal(LIE_ALARM, is_lone_member && witness_set != 0 && member_end < committed);
  phase = DECIDED; seal = readable; has_fenced_primary = required != 0;
  if
  :: required != 0 && (readable >= required || !has_guard(REACH_POSITION)) ->
     covered = seal;
     reach_goal(LONE_PROOF, is_lone_member && seal == LAST_DECREE && committed == seal);
     reach_goal(SUPPLIED_ENTRY, is_lone_member && liar == NO_DISK && seal > member_end);
     reach_goal(REPAIRED_LIE, is_lone_member && member_end < committed);
     reach_goal(ADDED_WITNESS_PROOF, is_lone_member && disk_count == TOLERANCE + 2 && has_bit(witness_set, WITNESSES - 1) && committed == LAST_DECREE);
     reach_goal(LEARNER_PROOF, member_set == 4 && member_change_count == 2 && committed == LAST_DECREE);
     reach_goal(SKIPPED_VALUE_PROOF, is_lone_member && large_decrees != 0 && committed == LAST_DECREE)
  :: else ->
     check_property(witness_proof_attainable, required == 0 || member_set == 0 || liar != NO_DISK);
     if
     :: required != 0 -> covered = required
     :: required == 0 && running_count > (has_guard(RUNNING_STREAM_COUNT) -> TOLERANCE : 0) -> covered = get_max(longest, seal)
     :: else -> covered = get_max((has_guard(EXTENDED_RANGE) -> LAST_DECREE : DECREE_LIMIT), seal)
     fi;
     reach_goal(EXACT_RANGE, member_set == 0 && seal < covered && covered == committed && covered < LAST_DECREE);
     if
     :: !HAS_APPROVALS -> forget_decision(); liar = (lost_seal_count == 0 -> NO_DISK : liar)
     :: else
     fi
  fi;
  fence_answering_nodes();
  lie_end = 0
}

#define choose_member(m) if :: members[m].is_recorded && !has_two_members -> member_set = member_set | 1 << m :: skip fi
#define choose_witness(w) if :: w < WITNESSES && !has_two_members && may_count(w % WITNESSES) -> witness_set = witness_set | 1 << w :: skip fi

#define member_steps(m) \
  :: d_step { members[m].is_awaited && !members[m].is_fenced && members[m].prepared < last -> \
       members[m].prepared++; members[m].acknowledged = members[m].prepared }

/* A change of the write set starts a new epoch, so none happens between a decision and its seal. */
#define may_change_members (HAS_QUORUM && phase == OPEN && member_change_count < MAX_MEMBER_CHANGES)
#define follower_steps(m) \
  :: d_step { may_change_members && members[1].is_recorded && members[2].is_recorded -> member_change_count++; members[m].is_recorded = false } \
  :: d_step { may_change_members && is_primary && !members[m].is_awaited -> members[m].is_learner = true; members[m].is_awaited = true } \
  :: d_step { may_change_members && members[m].is_learner && members[m].acknowledged >= committed && \
              (members[m].acknowledged >= skipped || !has_guard(PROMOTION_AFTER_SKIP)) -> \
       member_change_count++; members[m].is_learner = false; members[m].is_recorded = true }

#define may_change_grants (HAS_QUORUM && grant_change_count < MAX_GRANT_CHANGES)
#define may_fail(w) (fault_count < MAX_WITNESS_FAULTS && witnesses[w].is_recorded)
#define witness_steps(w) \
  /* The leader drops a grant. A seal that has counted it is then refused, which equals no decision. */ \
  :: d_step { may_change_grants && witnesses[w].is_recorded && !(phase == DECIDED && has_bit(witness_set, w) && has_guard(SEAL_CHECKS_GRANTS)) -> \
       grant_change_count++; witnesses[w].is_recorded = false } \
  /* A new grant, to the node's present run. One that precedes the primary's knowledge of the drop equals a grant to another node. */ \
  :: d_step { may_change_grants && !is_sealed && !witnesses[w].is_recorded && !witnesses[w].is_open -> \
       grant_change_count++; witnesses[w].is_recorded = true; \
       witnesses[w].is_fenced = false; witnesses[w].has_restarted = false; witnesses[w].has_other_disk = false; \
       if \
       :: has_guard(STREAM_GRANT) -> witnesses[w].position = 0; witnesses[w].discarded = 0; witnesses[w].is_old = false \
       :: else \
       fi } \
  /* The primary may open a stream at any time, or never. */ \
  :: d_step { is_primary && witnesses[w].is_recorded && !witnesses[w].is_open && !witnesses[w].is_abandoned -> \
       witnesses[w].is_open = true; witnesses[w].base = (has_guard(OPEN_AT_COMMITTED) -> committed : SEALED_DECREE) } \
  :: d_step { !has_guard(RECORDED_STREAM_DROP) && phase == OPEN && witnesses[w].is_open -> witnesses[w].is_open = false; witnesses[w].is_abandoned = true } \
  :: d_step { witnesses[w].base != 0 && accepts_messages(w) -> \
       witnesses[w].position = witnesses[w].base; witnesses[w].discarded = witnesses[w].base; witnesses[w].acknowledged = witnesses[w].base; \
       witnesses[w].base = 0; witnesses[w].is_old = false } \
  :: d_step { has_stream(w) && witnesses[w].is_open && accepts_messages(w) && witnesses[w].position < last && \
              (!has_bit(large_decrees, witnesses[w].position + 1) || !has_guard(VALUE_WITH_POSITION)) -> \
       witnesses[w].position++; witnesses[w].acknowledged = get_max(witnesses[w].acknowledged, witnesses[w].position); \
       witnesses[w].discarded = (has_bit(large_decrees, witnesses[w].position) -> witnesses[w].position : witnesses[w].discarded) } \
  /* A position without its entry, for a large value or a witness that lags. */ \
  :: d_step { HAS_LARGE_VALUES && has_stream(w) && witnesses[w].is_open && accepts_messages(w) && witnesses[w].position < last && \
              (witnesses[w].position < skipped || is_prepared(witnesses[w].position + 1) || !has_guard(SKIP_PREPARED)) -> \
       witnesses[w].position++; witnesses[w].acknowledged = get_max(witnesses[w].acknowledged, witnesses[w].position); \
       witnesses[w].discarded = witnesses[w].position; skipped = get_max(skipped, witnesses[w].position) } \
  :: d_step { HAS_DISCARDS && witnesses[w].discarded < witnesses[w].position && \
              (witnesses[w].is_fenced -> !has_guard(FENCE_KEEPS_ENTRIES) : witnesses[w].discarded < committed || !has_guard(DISCARD_COMMITTED)) -> \
       witnesses[w].discarded++ } \
  /* The witness deletes a stream whose grant was dropped. The primary has not learned that, and opens it again. */ \
  :: d_step { HAS_RELEASES && has_stream(w) && !witnesses[w].is_recorded -> \
       witnesses[w].position = 0; witnesses[w].discarded = 0; witnesses[w].is_fenced = has_guard(RELEASE_KEEPS_FENCE); \
       witnesses[w].base = (witnesses[w].is_open && !witnesses[w].is_fenced -> committed : 0) } \
  /* It deletes any other, as for lack of space. A duplicate of the first opening may still arrive. */ \
  :: d_step { HAS_RELEASES && has_stream(w) && w < OPENED && !witnesses[w].is_fenced -> \
       witnesses[w].position = 0; witnesses[w].discarded = 0; witnesses[w].is_fenced = has_guard(RELEASE_REFUSES_OPENING); \
       witnesses[w].base = (witnesses[w].is_fenced -> 0 : SEALED_DECREE) } \
  /* A restart forgets the fence, which is only in memory. */ \
  :: d_step { may_fail(w) && !witnesses[w].has_restarted -> fault_count++; witnesses[w].has_restarted = true } \
  :: d_step { may_fail(w) && witnesses[w].is_fenced -> fault_count++; witnesses[w].has_restarted = true; witnesses[w].is_fenced = false } \
  /* An image of an earlier run. A wiped disk has no position either, so it counts even less. */ \
  :: d_step { may_fail(w) && has_stream(w) -> \
       fault_count++; witnesses[w].has_restarted = true; witnesses[w].has_other_disk = true; witnesses[w].is_fenced = false; \
       witnesses[w].position = SEALED_DECREE; witnesses[w].discarded = SEALED_DECREE }

#define check_outcomes() \
  check_property(witness_no_lost_write, !is_sealed || exposed <= covered); \
  check_property(witness_no_void_write, !is_sealed || seal < refused)

active proctype system() {
  d_step {
    for_each_witness {
      witnesses[slot].is_recorded = slot < GRANTED;
      witnesses[slot].is_open = slot < OPENED;
      witnesses[slot].is_old = HAS_OLD_STREAM && slot == OPENED;
      witnesses[slot].position = (slot < OPENED || witnesses[slot].is_old -> SEALED_DECREE : 0);
      witnesses[slot].discarded = witnesses[slot].position;
      witnesses[slot].acknowledged = (slot < OPENED -> SEALED_DECREE : 0)
    }
    skip
  }
end:
  do
  :: d_step { is_serving && last < LAST_DECREE -> last++ }
  :: d_step { HAS_LARGE_VALUES && is_serving && last < LAST_DECREE -> last++; large_decrees = large_decrees | 1 << last }
  /* The commit gives the receipt, and makes the entry visible to reads. */
  :: d_step { is_primary && may_commit ->
       committed++; exposed = get_max(exposed, committed);
       check_outcomes();
       reach_goal(COMMIT_WITHOUT_WITNESS, committed == LAST_DECREE && count_witnesses(has_failed) == 1 && witnesses[0].acknowledged == SEALED_DECREE) }
  /* The primary applies an Assignment. After the seal, that has the record which ends its role. */
  :: d_step { is_primary && (!is_sealed || !has_guard(RECORD_WITH_GRANTS)) && (!all_members(is_member_view_current) || count_witnesses(is_dropped) > 0) ->
       for_each_member { members[slot].is_awaited = members[slot].is_recorded || members[slot].is_learner }
       for_each_witness {
         if
         :: is_dropped(slot) -> witnesses[slot].is_open = false; witnesses[slot].base = 0; witnesses[slot].acknowledged = 0
         :: else
         fi
       }
       skip }
  member_steps(0)
  member_steps(1)
  member_steps(2)
  follower_steps(1)
  follower_steps(2)
  witness_steps(0)
  witness_steps(1)
#if WITNESSES > 2
  witness_steps(2)
#endif
#if WITNESSES > 3
  witness_steps(3)
#endif
  /* A fenced node equals one that gets no further message, so the answers and the decision are one step. */
  :: atomic { HAS_QUORUM && phase == OPEN ->
       choose_member(0); choose_member(1); choose_member(2);
       choose_witness(0); choose_witness(1); choose_witness(2); choose_witness(3);
       if
       :: !HAS_APPROVALS && !has_two_members && witness_set == 0 -> member_set = 0
       :: else ->
          if
          :: liar == NO_DISK -> select (liar : 0 .. NO_DISK); liar = (has_lying_member || has_lying_witness -> liar : NO_DISK)
          :: else
          fi;
          if
          :: liar != NO_DISK -> select (lie_end : SEALED_DECREE .. last)
          :: else
          fi;
          skip;
          d_step { decide() }
       fi }
  :: d_step { phase == DECIDED -> phase = SEALED; check_outcomes() }
  /* A copy fetches the sealed entries from the witnesses that have answered. */
  :: d_step { phase == SEALED ->
       for_each_witness { ends[MEMBERS + slot] = witnesses[slot].position }
       find_readable_end();
       check_property(witness_proof_attainable, readable >= seal || has_lying_witness || fault_count > 0 || grant_change_count > 0);
       for_each_member {
         members[slot].prepared = (has_bit(member_set, slot) && members[slot].is_fenced -> get_max(members[slot].prepared, seal) : members[slot].prepared)
       }
       phase = ASSEMBLED; witness_set = 0; liar = (lost_seal_count < MAX_LOST_SEALS -> liar : NO_DISK) }
  /* Only an opening is confirmed, so a meta rebuild can lose the seal of a lone reader. It keeps the fences. */
  :: d_step { phase == ASSEMBLED && lost_seal_count < MAX_LOST_SEALS && covered == seal -> lost_seal_count++; forget_decision() }
  :: d_step { phase == ASSEMBLED && is_lone_member && !has_guard(MEMBER_RECEIPT) && seal > member_end -> exposed = get_max(exposed, seal) }
  :: d_step { phase == ASSEMBLED && is_lone_member && !has_guard(MEMBER_ABSENCE) && covered == seal -> refused = seal + 1 }
  /* A renewal after the seal would end the primary's role, so its periods start at the seal at the latest. */
  :: d_step { phase == ASSEMBLED && period == LEASED -> period = UNLEASED }
  :: d_step { phase == ASSEMBLED && period == UNLEASED && !has_fenced_primary -> period = ISOLATED }
  :: d_step { phase == ASSEMBLED && period == ISOLATED && HAS_EXTENSION -> period = EXTENSION_ENDED }
  /* A successor serves. A lone reader has the same wait, and a write set also answers each retry. */
  :: d_step { phase == ASSEMBLED && (period != LEASED || !has_guard(STREAM_LEASE_WAIT)) &&
              (has_fenced_primary || !has_guard(UNFENCED_WAIT) || period == (HAS_EXTENSION && has_guard(EXTENDED_WAIT) -> EXTENSION_ENDED : ISOLATED)) ->
       phase = REOPENED; exposed = get_max(exposed, seal); refused = covered + 1; member_end = 0;
       reach_goal(FENCED_PRIMARY, member_set == 0 && is_serving);
       reach_goal(FENCED_EXTENSION, member_set == 0 && is_serving && committed > DECREE_LIMIT && covered == committed) }
  :: d_step { HAS_READS && phase == REOPENED && may_confirm_read -> check_property(witness_no_stale_read, false) }
  :: !HAS_QUORUM && timeout ->
     period = UNLEASED;
     check_property(witness_stalls_nothing, count_witnesses(has_failed) > TOLERANCE || committed == LAST_DECREE && may_confirm_read);
     break
  od
}
