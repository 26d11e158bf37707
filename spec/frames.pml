/*
 * The commit of a frame, sector by sector, on the two surviving members of one partition's write set. Node 0 may have a mark
 * holder. Frame f of both logs has the same entry of the partition, or none. A frame is two sectors, and the copy of its
 * identifiers is a third. Grants, runs and generations are in marks.pml.
 */
#include "guard.pml"

#ifndef FRAMES
#define FRAMES 2
#endif
#ifndef HOLDERS
#define HOLDERS 1
#endif
#ifndef MAX_BAD_SECTORS
#define MAX_BAD_SECTORS 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#ifndef HAS_EARLY_MARKS
#define HAS_EARLY_MARKS 0
#endif

mtype = {
  NO_GUARD, BLANK_MEANS_TORN, BAD_IS_NOT_BLANK, AWAIT_COPY, ERASE_TO_BLANK, REPAIR_COPY, MARK_FOLLOWS_FRAME, MARK_NAMES_SYNCED,
  MARK_NAMES_PARTITIONS
};

/* A blank sector has the checksummed content that it had before the frame. A bad one has anything else, zeros included. */
#define BLANK 0
#define VALID 1
#define BAD 2

#define TABLE 0
#define PAYLOAD 1
#define COPY 2

typedef Log {
  byte sectors[3 * FRAMES];
  /* Frames are numbered from 1. acknowledged <= prepared <= submitted <= prepared + 1. */
  byte submitted, prepared, acknowledged;
  bool is_down
};

Log logs[2];
bool has_entry[FRAMES + 1];
/* The newest mark that was sent, and the one that the holder has stored: the last frame that it covers, and the last synced one. */
byte sent_upper, sent_lower, stored_upper, stored_lower;
byte bad_sector_count, restart_count;
/* Ghost variables. liars has one bit for each node, and one for the holder. */
byte committed, liars;
bool frame_proof_complete = true, frame_tear_is_harmless = true, mark_alarm_true = true;
hidden byte slot, ends[2], last;
hidden byte is_proven, is_complete;

#define HOLDER_BIT 4
#define sends_early (HAS_EARLY_MARKS || !has_guard(MARK_FOLLOWS_FRAME))
#define get_sector(n, f, part) logs[n].sectors[3 * ((f) - 1) + part]
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define may_lie(mask) ((liars | (mask)) == (mask))
#define is_intact(n, f) (get_sector(n, f, TABLE) == VALID && get_sector(n, f, PAYLOAD) == VALID)
#define looks_blank(sector) (sector == BLANK || sector == BAD && !has_guard(BAD_IS_NOT_BLANK))
#define has_blank_sector(n, f) (looks_blank(get_sector(n, f, TABLE)) || looks_blank(get_sector(n, f, PAYLOAD)))
#define has_valid_sector(n, f) (get_sector(n, f, TABLE) == VALID || get_sector(n, f, PAYLOAD) == VALID || get_sector(n, f, COPY) == VALID)
#define is_proven_prepared(n, f) (f < FRAMES && has_valid_sector(n, f + 1))
/* wal.classifyFrame */
#define is_torn(n, f) (!is_intact(n, f) && !is_proven_prepared(n, f) && \
  (get_sector(n, f, COPY) != VALID || has_guard(BLANK_MEANS_TORN) && has_blank_sector(n, f)))
#define supplies_entry(n, f) (f <= ends[n] && is_intact(n, f))

inline find_end(n) {
  ends[n] = 0;
  for (slot : 1 .. FRAMES) { ends[n] = (ends[n] == slot - 1 && !is_torn(n, slot) -> slot : ends[n]) }
  skip
}

/* The recovery needs every entry through the frame last. */
inline check_recovery() {
  is_complete = true;
  for (slot : 1 .. FRAMES) {
    is_proven = is_proven && !(has_entry[slot] && slot <= last && !supplies_entry(0, slot) && !supplies_entry(1, slot));
    is_complete = is_complete && !(has_entry[slot] && last < slot && slot <= committed)
  }
  check_property(frame_proof_complete, !is_proven || is_complete)
}

#define sector_steps(n, part) \
  :: d_step { !logs[n].is_down && logs[n].submitted > 0 && get_sector(n, logs[n].submitted, part) != VALID -> \
       get_sector(n, logs[n].submitted, part) = VALID } \
  /* The loss of a frame and of its identifiers is a lie. */ \
  :: d_step { logs[n].is_down && bad_sector_count < MAX_BAD_SECTORS && logs[n].submitted > 0 && \
              (part == COPY -> is_intact(n, logs[n].submitted) : get_sector(n, logs[n].submitted, COPY) != BAD) -> \
       bad_sector_count++; get_sector(n, logs[n].submitted, part) = BAD } \
  /* A lying disk discards any of the synced sectors. */ \
  :: d_step { logs[n].is_down && may_lie(1 << n) && logs[n].submitted > 0 -> \
       liars = 1 << n; get_sector(n, logs[n].submitted, part) = BLANK; \
       logs[n].submitted = (has_valid_sector(n, logs[n].submitted) -> logs[n].submitted : logs[n].submitted - 1) }

#define node_steps(n) \
  :: d_step { !logs[n].is_down && logs[n].submitted == logs[n].prepared && logs[n].submitted < FRAMES -> logs[n].submitted++ } \
  /* Log.Sync returns. */ \
  :: d_step { !logs[n].is_down && logs[n].prepared < logs[n].submitted && is_intact(n, logs[n].submitted) && \
              (!has_guard(AWAIT_COPY) || get_sector(n, logs[n].submitted, COPY) == VALID) -> logs[n].prepared++ } \
  :: d_step { !logs[n].is_down && logs[n].acknowledged < logs[n].prepared && (n >= HOLDERS || logs[n].acknowledged < stored_upper) -> \
       logs[n].acknowledged++; committed = get_max(committed, get_min(logs[0].acknowledged, logs[1].acknowledged)) } \
  :: d_step { !logs[n].is_down -> logs[n].is_down = true; logs[n].prepared = 0 } \
  /* Log.repairTail. The node then rejoins, with a new grant, which needs every committed entry. */ \
  :: d_step { logs[n].is_down && restart_count < MAX_RESTARTS && liars == 0 && bad_sector_count == 0 -> \
       restart_count++; find_end(n); \
       for (slot : 0 .. 3 * FRAMES - 1) { \
         if \
         :: slot >= 3 * ends[n] && logs[n].sectors[slot] == VALID -> logs[n].sectors[slot] = (has_guard(ERASE_TO_BLANK) -> BLANK : BAD) \
         :: slot < 3 * ends[n] && has_guard(REPAIR_COPY) -> logs[n].sectors[slot] = VALID \
         :: else \
         fi \
       } \
       logs[n].submitted = ends[n]; logs[n].prepared = ends[n]; logs[n].is_down = false; \
       if \
       :: n < HOLDERS -> sent_upper = ends[n]; sent_lower = ends[n]; stored_upper = ends[n]; stored_lower = ends[n] \
       :: else \
       fi } \
  sector_steps(n, TABLE) \
  sector_steps(n, PAYLOAD) \
  sector_steps(n, COPY)

active proctype system() {
  byte frame;
  atomic {
    for (frame : 1 .. FRAMES) {
      if
      :: has_entry[frame] = true
      :: skip
      fi
    }
  }
end:
  do
  node_steps(0)
  node_steps(1)
  :: d_step { HOLDERS > 0 && !logs[0].is_down ->
       sent_upper = (sends_early -> logs[0].submitted : logs[0].prepared);
       sent_lower = (has_guard(MARK_NAMES_SYNCED) -> logs[0].prepared : sent_upper) }
  :: d_step { liars != HOLDER_BIT -> stored_upper = sent_upper; stored_lower = sent_lower }
  :: d_step { logs[0].is_down && may_lie(HOLDER_BIT) && stored_upper > 0 ->
       liars = HOLDER_BIT; stored_upper--; stored_lower = get_min(stored_lower, stored_upper) }
  /* The rule two_witnesses. No holder is reachable. */
  :: d_step { logs[0].is_down && logs[1].is_down ->
       find_end(0); find_end(1);
       last = get_max(ends[0], ends[1]); is_proven = true;
       check_recovery();
       check_property(frame_tear_is_harmless, is_proven || bad_sector_count > 0 || liars != 0) }
  /* The rule remote_mark. An early mark leaves unproven the partitions of the frames between the log's end and its own. */
  :: d_step { logs[0].is_down && stored_upper > 0 ->
       find_end(0); ends[1] = 0;
       last = ends[0]; is_proven = last >= stored_lower;
       check_property(mark_alarm_true, is_proven || liars == 1);
       for (slot : 1 .. FRAMES) {
         is_proven = is_proven && !(has_guard(MARK_NAMES_PARTITIONS) && has_entry[slot] && last < slot && slot <= stored_upper)
       }
       check_recovery();
       check_property(frame_tear_is_harmless, is_proven || bad_sector_count > 0 || liars != 0 || HAS_EARLY_MARKS && has_entry[stored_upper]) }
  od
}
