/*
 * Raft with single-server changes on four machines. Machine 0 can be wiped. Its second disk is server 4, and its first can
 * return. An election and an append are each one step with any set of receivers, and an append sends the leader's whole log.
 */
#include "guard.pml"

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 3
#endif
#ifndef FOUNDERS
#define FOUNDERS 7
#endif
#ifndef HAS_WIPE
#define HAS_WIPE 0
#endif

mtype = { NO_GUARD, ONE_CHANGE, OWN_TERM_FIRST, NEW_SERVER_ID, ANSWER_OF_ID };

#define MACHINES 4
#define SECOND_DISK 4
#define DISKS (MACHINES + HAS_WIPE)

/* Each entry has the voters, as bits of server IDs, that apply from it on. Element 0 holds the founders. */
typedef Disk {
  byte terms[MAX_LENGTH + 1], voters[MAX_LENGTH + 1];
  byte length, term;
  bool is_leader;
  /* Only for a leader: the last index that it has committed. */
  byte commit_index
};

Disk disks[DISKS];
/* The disk that runs on machine 0. */
byte mounted;
/* Ghost variables: the terms that have had a leader, as bits, and the last committed entry. */
byte led_terms, committed_index, committed_term;
bool one_leader, leader_complete;

/* Scratch variables, which are zero between steps. */
byte actor, peers, answers, disk, index, count, total;

#define has_bit(bits, position) (((bits) >> (position)) & 1)
#define is_running(d) ((d) == mounted || (d) != 0 && (d) != SECOND_DISK)
#define get_machine(d) ((d) % MACHINES)
#define get_id(d) ((d) == SECOND_DISK && !has_guard(NEW_SERVER_ID) -> 0 : (d))
#define get_voters(d) disks[d].voters[disks[d].length]
#define get_last_term(d) disks[d].terms[disks[d].length]
#define is_log_current(a, b) (get_last_term(a) > get_last_term(b) || get_last_term(a) == get_last_term(b) && disks[a].length >= disks[b].length)

inline note_answer(d) {
  answers = answers | (1 << get_id(d));
  if
  :: !has_guard(ANSWER_OF_ID) && get_machine(d) == 0 -> answers = answers | 1 | (1 << SECOND_DISK)
  :: else
  fi
}

/* Leaves count above total / 2 if answers has a quorum of the actor's newest configuration. */
inline count_answers() {
  for (index : 0 .. SECOND_DISK) {
    total = total + has_bit(get_voters(actor), index);
    count = count + has_bit(get_voters(actor) & answers, index)
  }
}

inline append_entry(next_voters) {
  index = next_voters;
  disks[actor].length++;
  disks[actor].terms[disks[actor].length] = disks[actor].term;
  disks[actor].voters[disks[actor].length] = index
}

inline follow_actor(d) {
  disks[d].term = disks[actor].term;
  disks[d].is_leader = false;
  disks[d].commit_index = 0
}

/* A disk votes only in a term above its own, which stands for one vote in each term. */
inline run_election() {
  disks[actor].term++;
  follow_actor(actor);
  note_answer(actor);
  for (disk : 0 .. DISKS - 1) {
    if
    :: disk != actor && is_running(disk) && has_bit(peers, get_machine(disk)) && disks[disk].term < disks[actor].term && is_log_current(actor, disk) ->
      follow_actor(disk);
      note_answer(disk)
    :: else
    fi
  };
  count_answers();
  if
  :: 2 * count > total ->
    check_property(one_leader, !has_bit(led_terms, disks[actor].term));
    check_property(leader_complete, disks[actor].term < committed_term || disks[actor].terms[committed_index] == committed_term);
    led_terms = led_terms | (1 << disks[actor].term);
    disks[actor].is_leader = true
  :: else
  fi
}

inline replicate_log() {
  note_answer(actor);
  for (disk : 0 .. DISKS - 1) {
    if
    :: disk != actor && is_running(disk) && has_bit(peers, get_machine(disk)) && disks[disk].term <= disks[actor].term ->
      follow_actor(disk);
      disks[disk].length = disks[actor].length;
      for (index : 1 .. MAX_LENGTH) {
        disks[disk].terms[index] = disks[actor].terms[index];
        disks[disk].voters[index] = disks[actor].voters[index]
      };
      note_answer(disk)
    :: else
    fi
  };
  count_answers();
  if
  :: 2 * count > total ->
    disks[actor].commit_index = disks[actor].length;
    if
    :: disks[actor].term >= committed_term -> committed_index = disks[actor].length; committed_term = disks[actor].term
    :: else -> check_property(leader_complete, disks[actor].length <= committed_index)
    fi
  :: else
  fi
}

inline clear_scratch() { actor = 0; peers = 0; answers = 0; disk = 0; index = 0; count = 0; total = 0; one_leader = 0; leader_complete = 0 }

#define has_own_entry (get_last_term(actor) == disks[actor].term)
#define can_append (disks[actor].is_leader && disks[actor].length < MAX_LENGTH)
#define may_change ((disks[actor].commit_index > 0 || !has_guard(OWN_TERM_FIRST) && !has_own_entry) && \
  (disks[actor].commit_index == disks[actor].length || !has_own_entry || !has_guard(ONE_CHANGE)))

active proctype group() {
  d_step {
    for (disk : 0 .. DISKS - 1) { disks[disk].voters[0] = FOUNDERS };
    clear_scratch()
  };
  do
  :: atomic {
      select(actor : 0 .. DISKS - 1);
      if
      :: is_running(actor) && disks[actor].term < MAX_TERM && has_bit(get_voters(actor), get_id(actor)) ->
        select(peers : 0 .. 15);
        d_step { run_election(); skip }
      :: can_append && !has_own_entry -> append_entry(get_voters(actor))
      :: can_append && may_change ->
        /* A leader hands over instead of removing itself. */
        select(disk : 0 .. DISKS - 1);
        if
        :: get_id(disk) != get_id(actor) -> append_entry(get_voters(actor) ^ (1 << get_id(disk)))
        :: else
        fi
      :: disks[actor].is_leader && has_own_entry ->
        select(peers : 0 .. 15);
        d_step { replicate_log(); skip }
      :: HAS_WIPE && actor == mounted ->
        follow_actor(actor);
        mounted = SECOND_DISK - mounted
      :: skip
      fi;
      clear_scratch()
    }
  od
}
