/*
 * Forced rebuilds and their reports, for one partition. The entries of all services form a tree. An entry that changes the
 * partition is its record, and the entry's number is that record's ballot. Numbers are compared only within one lineage.
 * A rebuild may hear any lineage, any record on it, and any committed point of that record. Sets are bit masks.
 */
#include "guard.pml"

#ifndef MAX_ENTRIES
#define MAX_ENTRIES 4
#endif
#ifndef MAX_DECREE
#define MAX_DECREE 2
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif

mtype = { NO_GUARD, OPEN_REPORT, LATER_BALLOTS, SEAL_BEFORE_FORK, REPORTED_FORK, INHERITED_FORK, INHERITED_REPORT };

/* A write is the bit of its receipt. MAX_DECREE is at most 2. */
#define get_receipt(ballot, decree) (1 << 2 * (ballot) + (decree) - 1)
#define list_ballot_receipts(ballot) (3 << 2 * (ballot))
#define list_receipts_through(decree) ((decree) == 0 -> 0 : ((decree) == 1 -> 5461 : 16383))
#define contains(set, element) ((set) >> (element) & 1)
#define get_minimum(left, right) ((left) < (right) -> (left) : (right))

typedef Entry {
  /* The entry and its predecessors. */
  byte lineage;
  /* The newest record in lineage. */
  byte record;
  bool has_child;
  /* The other fields are those of a record. history has the writes through the decree committed. */
  short history;
  byte sealed, committed;
  /* is_forked is set once two services have continued from the record, so that each may seal it from a stale copy. */
  bool is_fenced, is_forked;
  /* A forced rebuild reports from the revision reports_from, after the decree reports_after, and above the ballot kept_ballot. */
  bool is_forced, is_stopped;
  byte reports_from, reports_after, kept_ballot
};

Entry entries[MAX_ENTRIES + 1];
byte last, write_count;
/* Ghost variables: the acknowledged writes, and those that an ordinary approval has given up. */
short acknowledged, abandoned;
/* The arguments of the next step. */
byte tip, kept, point, fork;

hidden byte loss_reported, entry_index, other, common, is_halted, is_reported;
hidden short covered;

#define added entries[last]
#define current entries[entries[tip].record]

inline append_entry() {
  last++;
  added.lineage = entries[tip].lineage | 1 << last; added.record = entries[tip].record; entries[tip].has_child = true
}

/* An ordinary entry whose predecessor already has a child is one of restored or replaced members. */
inline append_ordinary_entry() {
  current.is_forked = current.is_forked || entries[tip].has_child;
  append_entry()
}

inline seal_record(source) {
  added.record = last; added.history = entries[source].history & list_receipts_through(point); added.sealed = point; added.committed = point
}

/* Lowers the start of the added report to the last seal before revision, if the kept record follows that. */
inline report_from(revision) {
  added.reports_after = (kept > revision && has_guard(SEAL_BEFORE_FORK) ->
    get_minimum(added.reports_after, entries[entries[revision].record].sealed) : added.reports_after)
}

inline force_rebuild() {
  append_entry(); seal_record(kept);
  added.is_forced = true; added.is_stopped = true; added.reports_from = fork; added.reports_after = point; added.kept_ballot = kept;
  report_from(fork);
  for (entry_index : kept + 1 .. tip) {
    if
    :: contains(added.lineage, entry_index) && entries[entry_index].is_forced && has_guard(INHERITED_FORK) -> report_from(entries[entry_index].reports_from)
    :: else
    fi
  }
  if
  :: entries[kept].is_stopped && has_guard(INHERITED_REPORT) ->
    added.reports_after = get_minimum(added.reports_after, entries[kept].reports_after); added.kept_ballot = entries[kept].kept_ballot
  :: else
  fi
}

/* Sets is_halted to whether a disk with some entry would contradict the lineage of tip. */
inline find_contradiction() {
  is_halted = false;
  for (other : 0 .. last) {
    common = entries[other].lineage & entries[tip].lineage;
    is_reported = contains(entries[tip].lineage, other) || contains(common, tip);
    for (entry_index : 1 .. tip) {
      is_reported = is_reported || contains(entries[tip].lineage & ~common, entry_index) && entries[entry_index].is_forced &&
        (contains(common, entries[entry_index].reports_from) || !has_guard(REPORTED_FORK))
    }
    is_halted = is_halted || !is_reported
  }
}

/* Requires that the service at tip has each acknowledged write, or an approval of it, unless a disk can still halt that service. */
inline check_reports() {
  find_contradiction();
  covered = current.history | abandoned;
  for (entry_index : 1 .. tip) {
    for (other : 0 .. last) {
      if
      :: !contains(entries[tip].lineage, entry_index) || !entries[entry_index].is_forced || entries[entry_index].is_stopped
      :: else ->
        covered = covered | list_ballot_receipts(other) & (!contains(entries[tip].lineage, other) -> (has_guard(OPEN_REPORT) -> -1 : 0) :
          (other >= entry_index -> 0 :
          (other > entries[entry_index].kept_ballot && has_guard(LATER_BALLOTS) -> -1 : ~list_receipts_through(entries[entry_index].reports_after))))
      fi
    }
  }
  check_property(loss_reported, is_halted || (acknowledged & ~covered) == 0)
}

init {
  entries[0].lineage = 1;
  do
  :: atomic {
      select(tip : 0 .. last);
      if
      :: d_step { write_count < MAX_WRITES && current.committed < MAX_DECREE && !current.is_stopped && (!current.is_fenced || current.is_forked) ->
          write_count++; current.committed++;
          current.history = current.history | get_receipt(entries[tip].record, current.committed);
          acknowledged = acknowledged | current.history
        }
      :: d_step { last < MAX_ENTRIES -> append_ordinary_entry() }
      /* A recovery. Only on a forked record can it lose a write without an approval. */
      :: last < MAX_ENTRIES && !current.is_stopped ->
        select(point : 0 .. current.committed); skip;
        d_step {
          append_ordinary_entry(); seal_record(entries[tip].record);
          current.is_fenced = true;
          abandoned = abandoned | (current.is_forked && point >= current.sealed -> 0 : current.history & ~added.history)
        }
      :: last < MAX_ENTRIES ->
        select(kept : 0 .. tip); select(fork : 0 .. tip); select(point : 0 .. entries[kept].committed);
        if
        :: d_step { contains(entries[tip].lineage, kept) && entries[kept].record == kept && contains(entries[tip].lineage, fork) -> force_rebuild() }
        :: else
        fi
      :: d_step { current.is_stopped && !entries[tip].has_child -> current.is_stopped = false }
      :: d_step { !current.is_stopped && !entries[tip].has_child -> check_reports() }
      :: true
      fi;
      tip = 0; kept = 0; point = 0; fork = 0
    }
  od
}
