/*
 * How `meta rebuild` tells a cold image of one node from its current disk, by the run that one peer's record names:
 * internal/meta/state/former_runs.go and internal/meta/restore_images.go. The members are empty at the rebuild.
 */

#ifndef MAX_RUNS
#define MAX_RUNS 5
#endif
/* The runs that an identity lists. */
#ifndef LISTED_RUNS
#define LISTED_RUNS 3
#endif
/* The runs of the image that a restored service registers. */
#ifndef MAX_RESTORED_RUNS
#define MAX_RESTORED_RUNS (LISTED_RUNS - 1)
#endif
#ifndef MAX_LEADER_CHANGES
#define MAX_LEADER_CHANGES 1
#endif

/* The node changes between two disks, of which the second is empty at first. */
#ifndef MAX_DISK_SWAPS
#define MAX_DISK_SWAPS 0
#endif

mtype = { NO_GUARD, FORMER_RUN, REBUILT_FORMER_RUN, COMMON_LEADERSHIP, LEADERSHIP_REVISION, FORGOTTEN_RUN, EARLIER_GENERATION, LATER_GENERATION, RESUMED_GENERATION, REPLACED_RUN,
  FORKED_GENERATION, VERSION2_DISK, FOLLOWED_GENERATION };
#include "guard.pml"

/* Element 0 is the newest. revisions holds the newest revision that each run has logged. */
typedef Disk {
  byte runs[LISTED_RUNS];
  byte revisions[LISTED_RUNS];
  byte leaderships[MAX_LEADER_CHANGES + 2]; /* The newest logged revision of each leadership. */
  bit generation;
  byte replaced_run; /* The last run of the other generation, from the disk's definition. */
};

Disk disk, image, spare;
hidden Disk swapped;
hidden byte run_index;

/* The metadata service. Run IDs count from 1. */
byte revision, backup_revision, run_count, registration, leader_change_count, restored_run_count, swap_count;

/* The restored service has leaderships of its own. The peer hears none after peer_leadership. */
#define get_leadership() (leader_change_count + is_restored)
byte peer_leadership;
/* Ghost state: the disk in use has logged a revision of peer_leadership that follows the peer's record. */
bit has_seen_record;

/* The record on the peer: a grant or a FormerRun, and its revision. The peer hears no restored service. */
byte named_run, named_revision, granted_run;
bit has_grant, named_generation;
/* The last run of the generation other than named_generation, from the peer's definition. */
byte named_replaced_run;

/* Ghost state for the properties. is_image_stale is set once a run that the image lacks has held a role, unless the image
 * is the complete disk of an ended generation. is_named_run_superseded is set if a later run continues named_run. */
bit is_image_stale, is_restored, is_named_run_superseded;
hidden byte stale_image_exposed, intact_disk_heard;

inline copy_disk(target, source) {
  for (run_index : 0 .. LISTED_RUNS - 1) {
    target.runs[run_index] = source.runs[run_index]; target.revisions[run_index] = source.revisions[run_index]
  };
  for (run_index : 0 .. MAX_LEADER_CHANGES + 1) { target.leaderships[run_index] = source.leaderships[run_index] };
  target.generation = source.generation; target.replaced_run = source.replaced_run
}

inline store_record() {
  revision++; peer_leadership = get_leadership(); has_seen_record = false
}

/* deriveIdentity, State.applyRegistration and saveRevision */
inline register_run() {
  for (run_index : 1 .. LISTED_RUNS - 1) {
    disk.runs[LISTED_RUNS - run_index] = disk.runs[LISTED_RUNS - run_index - 1];
    disk.revisions[LISTED_RUNS - run_index] = disk.revisions[LISTED_RUNS - run_index - 1]
  };
  run_count++; revision++;
  registration = revision; disk.runs[0] = run_count; disk.revisions[0] = revision;
  disk.leaderships[get_leadership()] = revision; has_seen_record = has_seen_record || get_leadership() == peer_leadership;
  is_named_run_superseded = is_named_run_superseded || MAX_DISK_SWAPS > 0 && disk.generation == named_generation
}

/* NodeRecord.GetGeneration and proposeRetainedState */
inline swap_disks() {
  copy_disk(swapped, disk); copy_disk(disk, spare); copy_disk(spare, swapped);
  swap_count++; has_seen_record = false; disk.generation = 1 - spare.generation; disk.replaced_run = spare.runs[0];
  register_run()
}

/* The restored service gives an empty disk the generation after the one in its backup. */
inline replace_restored_disk() {
  disk.replaced_run = disk.runs[0]; disk.generation = 1;
  for (run_index : 0 .. LISTED_RUNS - 1) { disk.runs[run_index] = 0; disk.revisions[run_index] = 0 };
  for (run_index : 0 .. MAX_LEADER_CHANGES + 1) { disk.leaderships[run_index] = 0 };
  register_run()
}

inline name_generation() {
  named_generation = disk.generation; named_replaced_run = disk.replaced_run; is_named_run_superseded = false
}

/* ListFormerRuns */
inline drop_copy() {
  store_record(); has_grant = false;
  named_run = (has_guard(FORMER_RUN) -> run_count : 0); named_revision = registration; name_generation()
}

/* branch.restoreRecord, with the node in --gone */
inline rebuild_without_node() {
  named_run = (has_grant && !has_guard(REBUILT_FORMER_RUN) -> 0 : named_run);
  store_record(); has_grant = false; registration = 0
}

/* predatesFormerRun */
#define has_common_leadership() (disk.leaderships[peer_leadership] >= (has_guard(LEADERSHIP_REVISION) -> named_revision : 1))
#define ends_its_generation(checked) (checked.generation != named_generation && checked.runs[0] == named_replaced_run)
#define has_followed_generation() (disk.generation != named_generation && disk.replaced_run != 0 && has_guard(FOLLOWED_GENERATION))
#define may_follow_disk() (disk.generation <= named_generation || named_replaced_run != 0 && has_guard(RESUMED_GENERATION))
/* A disk of cluster version 2 lists no starts, and only the leadership of its newest revision. */
#define may_have_forked(is_version2) \
  ((disk.replaced_run != named_run || !has_guard(REPLACED_RUN)) && \
   (is_version2 -> has_guard(VERSION2_DISK) && !has_common_leadership() : \
    (may_follow_disk() -> named_revision > disk.revisions[LISTED_RUNS - 1] && !has_followed_generation() || has_guard(COMMON_LEADERSHIP) && !has_common_leadership() : \
     named_replaced_run == 0 && has_guard(FORKED_GENERATION) && !has_common_leadership())))
hidden byte is_exposed;
inline check_disk(is_version2) {
  is_exposed = named_run != 0 && (named_revision > disk.revisions[0] || may_have_forked(is_version2) || !has_guard(FORGOTTEN_RUN));
  is_exposed = is_exposed && (disk.generation >= named_generation || has_guard(EARLIER_GENERATION));
  is_exposed = is_exposed && (disk.generation <= named_generation || has_guard(LATER_GENERATION));
  for (run_index : 0 .. LISTED_RUNS - 1) { is_exposed = is_exposed && disk.runs[run_index] != named_run };
  is_exposed = is_exposed && !ends_its_generation(disk);
  check_property(stale_image_exposed, is_exposed || !is_restored || !is_image_stale);
  check_property(intact_disk_heard, !is_exposed || is_restored ||
    !has_seen_record && !has_common_leadership() &&
    (named_revision <= disk.revisions[LISTED_RUNS - 1] || is_named_run_superseded && disk.generation != named_generation))
}

#define step(condition, action) d_step { (condition) -> action; skip }

active proctype run_cluster() {
end:
  do
  :: step(!is_restored && run_count < MAX_RUNS, register_run())
  :: step(!is_restored && registration != 0 && granted_run != run_count,
      store_record(); has_grant = true; granted_run = run_count; named_run = run_count; named_revision = revision; name_generation();
      is_image_stale = image.runs[0] != 0 && image.runs[0] != run_count && !ends_its_generation(image))
  :: step(!is_restored && run_count > 0 && run_count < MAX_RUNS && swap_count < MAX_DISK_SWAPS, swap_disks())
  :: step(!is_restored && has_grant, drop_copy())
  :: step(!is_restored && registration != 0, rebuild_without_node())
  :: step(leader_change_count < MAX_LEADER_CHANGES, leader_change_count++; revision = revision + 3 * MAX_RUNS)

  /* A backup of the node and of the members, and their restore, after which the revisions are those of another branch. */
  :: step(image.runs[0] == 0 && run_count > 0, copy_disk(image, disk); backup_revision = revision)
  :: step(image.runs[0] != 0 && !is_restored, copy_disk(disk, image); revision = backup_revision; is_restored = true)
  :: step(is_restored && restored_run_count < MAX_RESTORED_RUNS, restored_run_count++; register_run())
  :: step(is_restored && restored_run_count == 0 && MAX_DISK_SWAPS > 0 && swap_count == 0, restored_run_count++; replace_restored_disk())
  :: step(true, check_disk(false))
  :: step(is_restored && MAX_DISK_SWAPS == 0, check_disk(true))
  od
}
