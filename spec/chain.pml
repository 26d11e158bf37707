/*
 * The recovery with no member left, which is not built yet (journal/log-witnesses.md): the archive and the entries of log witnesses,
 * across changes of the witnesses and one failover. The members have every entry until all are destroyed, which can happen in any state.
 * witnesses.pml has the fences, so a decision here only checks its result. A set of entries is a bit set of their decrees.
 */
#include "guard.pml"

#ifndef WITNESSES
#define WITNESSES 3
#endif
#ifndef GRANTED
#define GRANTED WITNESSES
#endif
#ifndef TOLERANCE
#define TOLERANCE 1
#endif
#ifndef MAX_DECREE
#define MAX_DECREE 2
#endif
#ifndef MAX_GRANT_CHANGES
#define MAX_GRANT_CHANGES 0
#endif
#ifndef MAX_FAILOVERS
#define MAX_FAILOVERS 0
#endif
#ifndef MAX_SKIPS
#define MAX_SKIPS 0
#endif
#ifndef MAX_OVERFLOWS
#define MAX_OVERFLOWS 0
#endif

mtype = {
  NO_GUARD, DISCARD_ARCHIVED, BACKFILL, BACKFILL_REACHED, SKIP_COMMITTED, SKIP_AFTER_BACKFILL, OVERFLOW_KEEPS_POSITION, GAPLESS_CHAIN,
  CHAIN_CLIP, WITNESS_FOR_MEMBER,
  RESTORE_BEYOND_ARCHIVE, RESTORE_FROM_TWO_DONORS, RESTORE_AFTER_FAILOVER, RESTORE_AFTER_REPLACEMENT, EXACT_GAP
};

typedef Witness {
  bool is_recorded, is_open;
  /* The opening that the primary has sent. The stream counts once its position reaches counts_from. */
  byte base, counts_from;
  /* has_stream: the opening is stored. Until then, entries may be those of the earlier ballot. */
  bool has_stream;
  byte position, acknowledged, entries
};

Witness witnesses[WITNESSES];

/* sealed is the decree at which the last failover has ended the earlier ballot. */
byte last, committed, archived, sealed;
byte grant_change_count, failover_count, skip_count, overflow_count;

bool chain_no_lost_write = true, chain_is_history = true, chain_attainable = true, goal_unreached = true;
hidden byte slot, witness_set, liar, lie_end, disk_count, count, required, readable, ends[WITNESSES];
/* The entries that the answers supply, those among them that are of the history, and whether one answer has all unarchived ones. */
hidden byte supplied, genuine, held, has_single_donor;

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define has_bit(set, index) ((set) >> (index) & 1)
#define get_decrees_through(decree) ((2 << (decree)) - 2)
#define for_each_witness for (slot : 0 .. WITNESSES - 1)
#if WITNESSES == 2
#define count_witnesses(predicate) (predicate(0) + predicate(1))
#elif WITNESSES == 3
#define count_witnesses(predicate) (predicate(0) + predicate(1) + predicate(2))
#else
#define count_witnesses(predicate) (predicate(0) + predicate(1) + predicate(2) + predicate(3))
#endif

#define lacks_next_entry(w) (witnesses[w].is_open && witnesses[w].acknowledged <= committed)
#define has_backfill(w) (witnesses[w].has_stream && witnesses[w].position >= witnesses[w].counts_from)
#define may_count(w) (witnesses[w].is_recorded && (has_backfill(w) || !has_guard(BACKFILL_REACHED) && witnesses[w].has_stream))
#define proof_rank (has_guard(WITNESS_FOR_MEMBER) -> TOLERANCE + 2 : TOLERANCE + 1)
#define unarchived_decrees (get_decrees_through(committed) & ~get_decrees_through(archived))

/* Decides from the answers of witness_set, of which liar has lost its records after lie_end. A witness that does not count still donates. */
inline check_decision() {
  disk_count = 0; supplied = 0; genuine = 0; has_single_donor = false;
  for_each_witness {
    ends[slot] = MAX_DECREE + 1;
    if
    :: has_bit(witness_set, slot) ->
       held = witnesses[slot].entries & get_decrees_through((slot == liar -> lie_end : MAX_DECREE));
       genuine = genuine | held & get_decrees_through((witnesses[slot].has_stream -> MAX_DECREE : sealed));
       supplied = (has_guard(CHAIN_CLIP) -> genuine : supplied | held);
       has_single_donor = has_single_donor || (unarchived_decrees & ~held) == 0;
       if
       :: may_count(slot) -> disk_count++; ends[slot] = (slot == liar -> get_min(lie_end, witnesses[slot].position) : witnesses[slot].position)
       :: else
       fi
    :: else
    fi
  }
  if
  :: disk_count >= proof_rank ->
     required = 0;
     do
     :: count = 0;
        for_each_witness { count = count + (ends[slot] <= required) }
        if
        :: count >= proof_rank -> break
        :: else -> required++
        fi
     od;
     readable = archived;
     do
     :: has_bit(supplied, readable + 1) || !has_guard(GAPLESS_CHAIN) && supplied >> readable + 1 != 0 -> readable++
     :: else -> break
     od;
     /* The seal is at readable. If that is below required, the report has the decrees between them. */
     check_property(chain_no_lost_write, committed <= get_max(readable, required));
     check_property(chain_is_history, (get_decrees_through(readable) & ~get_decrees_through(archived) & ~genuine) == 0);
     check_property(chain_attainable, readable >= required || overflow_count > 0);
     reach_goal(RESTORE_BEYOND_ARCHIVE, readable >= required && committed == MAX_DECREE && archived > 0 && archived < committed);
     reach_goal(RESTORE_FROM_TWO_DONORS, readable >= required && !has_single_donor);
     reach_goal(RESTORE_AFTER_FAILOVER, readable >= required && archived < sealed && sealed < committed);
     reach_goal(RESTORE_AFTER_REPLACEMENT, readable >= required && grant_change_count >= 2 && archived < witnesses[WITNESSES - 1].counts_from);
     reach_goal(EXACT_GAP, readable < required && required == committed && committed < MAX_DECREE)
  :: else
  fi
}

inline close_stream(w) {
  witnesses[w].is_open = false; witnesses[w].has_stream = false;
  witnesses[w].base = 0; witnesses[w].counts_from = 0; witnesses[w].position = 0; witnesses[w].acknowledged = 0
}

#define get_oldest_entry(w) (witnesses[w].entries & (256 - witnesses[w].entries))
#define holds_entry_through(w, decree) ((witnesses[w].entries & get_decrees_through(decree)) != 0)
#define discard_oldest_entry(w) witnesses[w].entries = witnesses[w].entries - get_oldest_entry(w)
#define may_change_grants (grant_change_count < MAX_GRANT_CHANGES)

#define witness_steps(w) \
  /* A dropped witness never returns with its entries. */ \
  :: d_step { may_change_grants && witnesses[w].is_recorded -> \
       grant_change_count++; witnesses[w].is_recorded = false; witnesses[w].entries = 0; close_stream(w) } \
  :: d_step { may_change_grants && !witnesses[w].is_recorded -> grant_change_count++; witnesses[w].is_recorded = true } \
  :: d_step { witnesses[w].is_recorded && !witnesses[w].is_open -> \
       witnesses[w].is_open = true; witnesses[w].base = (has_guard(BACKFILL) -> archived : committed); witnesses[w].counts_from = committed } \
  :: d_step { witnesses[w].is_open && !witnesses[w].has_stream -> \
       witnesses[w].has_stream = true; witnesses[w].entries = 0; \
       witnesses[w].position = witnesses[w].base; witnesses[w].acknowledged = witnesses[w].base; witnesses[w].base = 0 } \
  :: d_step { witnesses[w].has_stream && witnesses[w].position < last -> \
       witnesses[w].position++; witnesses[w].acknowledged = witnesses[w].position; \
       witnesses[w].entries = witnesses[w].entries | 1 << witnesses[w].position } \
  /* The primary sends a position without its entry to a witness that lags. */ \
  :: d_step { skip_count < MAX_SKIPS && witnesses[w].has_stream && (has_backfill(w) || !has_guard(SKIP_AFTER_BACKFILL)) && \
              witnesses[w].position < (has_guard(SKIP_COMMITTED) -> committed : last) -> \
       skip_count++; witnesses[w].position++; witnesses[w].acknowledged = witnesses[w].position } \
  :: d_step { holds_entry_through(w, (has_guard(DISCARD_ARCHIVED) -> archived : committed)) -> discard_oldest_entry(w) } \
  /* The witness is at its bound. */ \
  :: d_step { overflow_count < MAX_OVERFLOWS && holds_entry_through(w, committed) -> \
       overflow_count++; discard_oldest_entry(w); \
       witnesses[w].position = (has_guard(OVERFLOW_KEEPS_POSITION) || witnesses[w].entries != 0 -> witnesses[w].position : archived) } \
  /* So is the primary's backfill. */ \
  :: d_step { overflow_count < MAX_OVERFLOWS && witnesses[w].is_open && !witnesses[w].has_stream && witnesses[w].base < witnesses[w].counts_from -> \
       overflow_count++; witnesses[w].base++ }

active proctype system() {
  d_step {
    for_each_witness {
      witnesses[slot].is_recorded = slot < GRANTED; witnesses[slot].is_open = slot < GRANTED; witnesses[slot].has_stream = slot < GRANTED
    }
    skip
  }
end:
  do
  :: d_step { last < MAX_DECREE -> last++ }
  :: d_step { committed < last && count_witnesses(lacks_next_entry) <= TOLERANCE -> committed++ }
  :: d_step { archived < committed -> archived++ }
  /* The members seal the ballot at or above its committed point, so the history can get entries that no witness has. */
  :: atomic { failover_count < MAX_FAILOVERS ->
       select (sealed : committed .. last);
       skip;
       d_step { failover_count++; last = sealed; committed = sealed; for_each_witness { close_stream(slot) }; skip } }
  witness_steps(0)
  witness_steps(1)
#if WITNESSES > 2
  witness_steps(2)
#endif
#if WITNESSES > 3
  witness_steps(3)
#endif
  /* Each set of answers, with each lie. A lie through MAX_DECREE is none. */
  :: d_step { count_witnesses(may_count) >= proof_rank ->
       for (witness_set : 1 .. (1 << WITNESSES) - 1) {
         for (liar : 0 .. WITNESSES - 1) {
           for (lie_end : 0 .. MAX_DECREE) { check_decision() }
         }
       }
       skip }
  od
}
