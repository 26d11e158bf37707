/*
 * Service without a metadata quorum, which is not built yet (journal/log-witnesses.md): one run that gets no renewals, the voters that
 * extend its isolation timeout, and a leader that approves a loss for which neither members nor log witnesses answer.
 * All clocks are one, and advance by one step. The run's last renewal is at time 0.
 */
#include "guard.pml"

#ifndef VOTERS
#define VOTERS 4
#endif
#ifndef REQUIRED_VOTES
#define REQUIRED_VOTES 3
#endif
#ifndef MAX_ALLOWANCE
#define MAX_ALLOWANCE 1
#endif
#ifndef MAX_VOTER_FAULTS
#define MAX_VOTER_FAULTS 0
#endif
#ifndef MAX_LIES
#define MAX_LIES 0
#endif
#ifndef CAP
#define CAP 5
#endif
#define ISOLATION_TIMEOUT 2

mtype = {
  NO_GUARD, ALLOWANCE_SYNC, VOTER_FENCE, DURABLE_VOTER_FENCE, VOTER_GENERATION, VOTER_MARGIN, VOTE_SEND_TIME, WAIT_AFTER_VOTE,
  HIGHEST_ALLOWANCE, EXTENSION_CAP,
  EXTENDED_SERVICE, ORDINARY_APPROVAL, APPROVAL_BEFORE_CAP
};

typedef Voter {
  /* The decrees above the run's limits that the voter has permitted, or 0 if it has never voted. */
  byte allowance;
  /* The voter has stored a later extension epoch than that of the run's last renewal. */
  bool is_fenced;
  bool has_other_disk, is_answered;
  /* It has voted for the run's present request. The vote can arrive at any later time. */
  bool has_voted
};

Voter voters[VOTERS];

/* The run. It has one request at a time, and may give it up. */
byte now, service_end = ISOLATION_TIMEOUT, allowance, requested_at, requested_allowance;
/* The leader. fenced_at is the time of its last answer. */
byte answer_count, fenced_at, highest_allowance, covered;
bool is_approved;

byte fault_count, lie_count;
bool extension_ends_first = true, extension_is_covered = true, goal_unreached = true;
hidden byte slot;

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define has_voted_at(v) (v < VOTERS && voters[v % VOTERS].has_voted)
#define vote_count (has_voted_at(0) + has_voted_at(1) + has_voted_at(2) + has_voted_at(3) + has_voted_at(4))
/* So many answers include an honest voter of each extension. */
#define required_answer_count (VOTERS - REQUIRED_VOTES + 1 + (has_guard(VOTER_MARGIN) -> MAX_LIES : 0))

inline end_request() {
  requested_at = 0; requested_allowance = 0;
  for (slot : 0 .. VOTERS - 1) { voters[slot].has_voted = false }
  skip
}

inline check_approval() {
  check_property(extension_ends_first, !is_approved || now >= service_end);
  check_property(extension_is_covered, !is_approved || allowance <= covered)
}

#define lose_state(v) voters[v].allowance = 0; voters[v].is_fenced = false

#define voter_steps(v) \
  :: d_step { requested_allowance != 0 && !voters[v].has_voted && !voters[v].has_other_disk && !(has_guard(VOTER_FENCE) && voters[v].is_fenced) -> \
       voters[v].has_voted = true; voters[v].allowance = get_max(voters[v].allowance, requested_allowance) } \
  :: d_step { answer_count < required_answer_count && !voters[v].is_answered && !(has_guard(VOTER_GENERATION) && voters[v].has_other_disk) -> \
       voters[v].is_fenced = true; voters[v].is_answered = true; answer_count++; fenced_at = now; \
       highest_allowance = (has_guard(HIGHEST_ALLOWANCE) -> get_max(highest_allowance, voters[v].allowance) : voters[v].allowance) } \
  /* A power cut. It changes nothing that is synced. */ \
  :: d_step { fault_count < MAX_VOTER_FAULTS -> fault_count++; \
       voters[v].allowance = (has_guard(ALLOWANCE_SYNC) -> voters[v].allowance : 0); \
       voters[v].is_fenced = voters[v].is_fenced && has_guard(DURABLE_VOTER_FENCE) } \
  /* A wiped disk, or an image of an earlier run. It is no longer the voter that the run knows. */ \
  :: d_step { fault_count < MAX_VOTER_FAULTS -> fault_count++; voters[v].has_other_disk = true; lose_state(v) } \
  :: d_step { lie_count < MAX_LIES -> lie_count++; lose_state(v) }

active proctype system() {
end:
  do
  :: d_step { now < CAP -> now++; reach_goal(EXTENDED_SERVICE, now == CAP - 1 && now < service_end && fault_count > 0) }
  /* A run may also ask after its isolation timeout. */
  :: d_step { requested_allowance == 0 && allowance > 0 -> requested_at = now; requested_allowance = allowance }
  :: d_step { requested_allowance == 0 && allowance < MAX_ALLOWANCE -> requested_at = now; requested_allowance = allowance + 1 }
  :: d_step { requested_allowance != 0 -> end_request() }
  :: d_step { vote_count >= REQUIRED_VOTES ->
       service_end = (has_guard(VOTE_SEND_TIME) -> requested_at : now) + ISOLATION_TIMEOUT;
       service_end = (has_guard(EXTENSION_CAP) -> get_min(service_end, CAP) : service_end);
       allowance = requested_allowance;
       end_request();
       check_approval() }
  voter_steps(0)
  voter_steps(1)
  voter_steps(2)
#if VOTERS > 3
  voter_steps(3)
#endif
#if VOTERS > 4
  voter_steps(4)
#endif
  /* If no answer has an allowance, the run has never had an extension, and the approval waits as long as it does today. */
  :: d_step { !is_approved && answer_count == required_answer_count &&
              now >= (highest_allowance != 0 && has_guard(WAIT_AFTER_VOTE) -> fenced_at : 0) + ISOLATION_TIMEOUT ->
       is_approved = true; covered = highest_allowance;
       check_approval();
       reach_goal(ORDINARY_APPROVAL, now == ISOLATION_TIMEOUT && fenced_at == now && covered == 0);
       reach_goal(APPROVAL_BEFORE_CAP, now < CAP && service_end > ISOLATION_TIMEOUT) }
  :: d_step { !is_approved && now == CAP -> is_approved = true; covered = MAX_ALLOWANCE; check_approval() }
  od
}
