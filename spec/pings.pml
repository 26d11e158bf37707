/*
 * The reads of a run that has been replaced by a copy of its directory, and still runs: its pings, three mark holders, and the time at which
 * the leader opens a successor. All clocks are one, and advance by one step. Each ping and each echo can be late or lost.
 */
#include "guard.pml"

#ifndef LEASE
#define LEASE 1
#endif
#ifndef PING_TIMEOUT
#define PING_TIMEOUT 2
#endif
#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#define HOLDERS 3
#define LOST_HOLDER_COUNT 2

mtype = { NO_GUARD, PING_FENCE, PING_HOLDER_RUN, PING_SEND_TIME, TWO_FENCED_HOLDERS, FENCED_HOLDER_HAS_MARK, PING_AFTER_RENEWAL, PING_LEASE_WAIT };

typedef Holder {
  /* The run has applied the grant. Only then can the holder have a mark. */
  bool is_known;
  /* The fence is in the memory of the holder's process. */
  bool is_fenced, has_restarted;
  bool is_answered;
  /* The send times of the newest ping that the holder has echoed, and of the newest whose echo has arrived. */
  byte echoed_at, pinged_at
};

Holder holders[HOLDERS];

/* renewed_at is the send time of the last renewed heartbeat, and fenced_at the time of the answer that completed the fence. */
byte now, renewed_at, fenced_at, answer_count;
bool is_replaced, is_open;
bool pings_end_reads = true;

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define required_answer_count (has_guard(TWO_FENCED_HOLDERS) -> LOST_HOLDER_COUNT : 1)
/* Sender.HasLostHolders */
#define count_if_lost(h) (holders[h].is_known && now >= get_max(holders[h].pinged_at, renewed_at) + PING_TIMEOUT -> 1 : 0)
#define may_confirm_read() (now < renewed_at + LEASE || count_if_lost(0) + count_if_lost(1) + count_if_lost(2) < LOST_HOLDER_COUNT)

#define holder_steps(h) \
  :: d_step { !is_replaced && !holders[h].is_known -> holders[h].is_known = true } \
  /* Store.EchoPing. A ping that has just been sent extends the reads furthest, so older ones are omitted. */ \
  :: d_step { holders[h].is_known && !(has_guard(PING_FENCE) && holders[h].is_fenced) && \
       !(has_guard(PING_HOLDER_RUN) && holders[h].has_restarted) -> holders[h].echoed_at = now } \
  /* Sender.HandleEcho */ \
  :: d_step { holders[h].echoed_at > holders[h].pinged_at -> holders[h].pinged_at = (has_guard(PING_SEND_TIME) -> holders[h].echoed_at : now) } \
  :: d_step { !holders[h].has_restarted -> holders[h].has_restarted = true; holders[h].is_fenced = false } \
  /* Tracker.FindFenceTime. The holder may be fenced before the copy registers, as by a survey for an approval. */ \
  :: d_step { !holders[h].is_answered && answer_count < required_answer_count && (holders[h].is_known || !has_guard(FENCED_HOLDER_HAS_MARK)) -> \
       holders[h].is_fenced = true; holders[h].is_answered = true; answer_count++; fenced_at = now }

active proctype system() {
end:
  do
  holder_steps(0)
  holder_steps(1)
  holder_steps(2)
  :: d_step { now < MAX_TIME -> now++ }
  :: d_step { !is_replaced -> renewed_at = now }
  :: d_step { !is_replaced -> is_replaced = true }
  /* Planner.getWitnessServiceEnd */
  :: d_step { is_replaced && answer_count == required_answer_count && (now >= renewed_at + LEASE || !has_guard(PING_LEASE_WAIT)) &&
       now >= (has_guard(PING_AFTER_RENEWAL) -> get_max(fenced_at, renewed_at) : fenced_at) + PING_TIMEOUT -> is_open = true }
  :: d_step { is_open -> check_property(pings_end_reads, !may_confirm_read()) }
  od
}
