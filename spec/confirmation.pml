/*
 * The confirmed metadata log: holders, roster changes, snapshots, unconfirmed assignments and the proven rebuild.
 * A service is one Raft group. Service 0 is the original, and each other one is a rebuild whose epoch is its number. With
 * HAS_RESTORE, service 1 is instead a silently restored majority of service 0, and with HAS_FORCE a forced rebuild. All
 * services may run at once.
 * Sets of entries and of nodes are bit masks.
 */
#include "guard.pml"

#ifndef NODES
#define NODES 3
#endif
#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef ROSTER_SIZE
#define ROSTER_SIZE NODES
#endif
#ifndef RACK_SIZE
#define RACK_SIZE 1
#endif
#ifndef SERVICES
#define SERVICES 2
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 1
#endif
#ifndef MAX_SNAPSHOTS
#define MAX_SNAPSHOTS 0
#endif
#ifndef MAX_ASSIGNMENTS
#define MAX_ASSIGNMENTS 0
#endif
#ifndef MAX_LIES
#define MAX_LIES 0
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 0
#endif
#ifndef HAS_RESTORE
#define HAS_RESTORE 0
#endif
#ifndef HAS_FORCE
#define HAS_FORCE 0
#endif

mtype = {
  NO_GUARD, EPOCH_PROMISE, UNHEARD_MARGIN, HEARD_GENERATION, JOINT_ROSTER, JOINT_CONFIRMED, HIGHEST_EPOCH, SNAPSHOT_QUORUM,
  UNIQUE_LOG, CONFIRMATION_RACK_CAP, UNHEARD_RACK_CAP, CONFIRMED_OUTCOME, ENTRIES_BEFORE_ASSIGNMENT, FORCED_QUORUM
};

#define FORMER 0
#define JOINT 1
#define NEXT 2

/* Entry 0 is the bootstrap. Service 0 appends up to MAX_ENTRIES, and each other service one. */
#define ENTRIES (MAX_ENTRIES + SERVICES)
#define get_first_entry(service) ((service) == 0 -> 0 : MAX_ENTRIES + (service))
#define is_restored(service) (HAS_RESTORE && (service) == 1)
#define get_service_epoch(service) (is_restored(service) -> 0 : (service))
#define get_entry_epoch(entry) ((entry) <= MAX_ENTRIES -> 0 : get_service_epoch((entry) - MAX_ENTRIES))
#define is_forced(service) (HAS_FORCE && (service) == 1)
/* A forced rebuild lowers the quorum to 2 without a rack cap. The replaced roster confirms its first entry too. */
#define has_lowered_quorum(entry) (HAS_FORCE && contains(entries[entry].lineage, get_first_entry(1)))
#define contains(set, element) ((set) >> (element) & 1)

/* If ROSTER_SIZE is below NODES, service 0 replaces the roster of the first nodes with that of the last. */
#define ALL_NODES ((1 << NODES) - 1)
#define FORMER_ROSTER ((1 << ROSTER_SIZE) - 1)
#define NEXT_ROSTER (FORMER_ROSTER << (NODES - ROSTER_SIZE))
#define uses_former_roster(entry) (entries[entry].stage == FORMER || entries[entry].stage == JOINT && has_guard(JOINT_ROSTER))
#define uses_next_roster(entry) (entries[entry].stage != FORMER)

/* The first RACK_SIZE nodes share a rack. Each other node has its own. */
#define RACK ((1 << RACK_SIZE) - 1)
#define count_triple(set) (59796 >> 2 * ((set) & 7) & 3)
#define count_nodes(set) (count_triple(set) + count_triple((set) >> 3))
#define count_excess(set) (count_nodes((set) & RACK) > QUORUM / 2 -> count_nodes((set) & RACK) - QUORUM / 2 : 0)

typedef Entry {
  /* The entry and its predecessors. */
  byte lineage;
  byte parent, stage;
  /* The wiped nodes whose new disks are registered. */
  byte replaced_nodes;
  /* The nodes that have acknowledged the entry, until it is confirmed. */
  byte holders
};

typedef Disk { byte entries_held, snapshots_held, epoch, confirmed, applied };

typedef Service {
  bool is_leading;
  byte head, first_unconfirmed;
  /* What a rebuild has heard so far. */
  byte heard_nodes, heard_replaced_nodes, heard_entries, heard_snapshots, heard_confirmed, heard_applied
};

Entry entries[ENTRIES];
Disk disks[NODES], image;
Service services[SERVICES];
/* The snapshot that service 0 distributes, or 0. */
byte snapshot, snapshot_holders;
bool is_snapshot_confirmed, has_lied;
byte wiped_nodes, imaged_node = NODES, assignment_count;
/* Ghost variables: the confirmed entries, and those under which a node has given a write outcome. */
byte confirmed_entries = 1, outcome_entries;

hidden byte one_sequence, outcome_confirmed, proof_attainable, proof_keeps_reads;
hidden byte entry_index, other, former_weight, next_weight, counted, top_epoch, complete, extended, candidate, candidate_count, result;

inline weigh_nodes(set, has_cap) {
  counted = (set) & FORMER_ROSTER;
  former_weight = count_nodes(counted) - (has_cap -> count_excess(counted) : 0);
  counted = (set) & NEXT_ROSTER;
  next_weight = count_nodes(counted) - (has_cap -> count_excess(counted) : 0)
}

inline check_quorum(entry, set) {
  weigh_nodes(set, has_guard(CONFIRMATION_RACK_CAP));
  result = (!uses_former_roster(entry) || former_weight >= QUORUM) && (!uses_next_roster(entry) || next_weight >= QUORUM);
  result = (has_lowered_quorum(entry) -> count_nodes(set) >= 2 && (result || !has_guard(FORCED_QUORUM)) : result)
}

inline copy_disk(target, source) {
  target.entries_held = source.entries_held; target.snapshots_held = source.snapshots_held;
  target.epoch = source.epoch; target.confirmed = source.confirmed; target.applied = source.applied
}

inline erase_disk(target) {
  target.entries_held = 0; target.snapshots_held = 0; target.confirmed = 0; target.applied = 0
}

inline check_sequence() {
  for (entry_index : 0 .. ENTRIES - 1) {
    for (other : 0 .. ENTRIES - 1) {
      result = !contains(confirmed_entries, entry_index) || contains(entries[entry_index].lineage, other) || contains(entries[other].lineage, entry_index);
      check_property(one_sequence, result || !contains(confirmed_entries, other));
      check_property(outcome_confirmed, result || !contains(outcome_entries, other))
    }
  }
  skip
}

inline append_entry(service, entry, predecessor) {
  entries[entry].parent = predecessor; entries[entry].lineage = entries[predecessor].lineage | 1 << (entry);
  entries[entry].stage = entries[predecessor].stage; entries[entry].replaced_nodes = entries[predecessor].replaced_nodes;
  services[service].head = entry
}

inline start_service(service, predecessor) {
  append_entry(service, get_first_entry(service), predecessor);
  entries[get_first_entry(service)].replaced_nodes = wiped_nodes;
  services[service].is_leading = true; services[service].first_unconfirmed = get_first_entry(service)
}

/* Sets candidate to the end of the selected log, and result to whether that log is proven. */
inline select_log(rebuild) {
  top_epoch = 0; complete = 0; extended = 0; candidate = 0; candidate_count = 0;
  for (entry_index : 0 .. ENTRIES - 1) {
    top_epoch = (contains(rebuild.heard_snapshots, entry_index) && has_guard(HIGHEST_EPOCH) -> get_entry_epoch(entry_index) : top_epoch)
  }
  for (entry_index : 0 .. ENTRIES - 1) {
    if
    :: get_entry_epoch(entry_index) == top_epoch &&
       (contains(rebuild.heard_snapshots, entry_index) || contains(rebuild.heard_entries, entry_index) && contains(complete, entries[entry_index].parent)) ->
      complete = complete | 1 << entry_index; extended = extended | entries[entry_index].lineage & ~(1 << entry_index)
    :: else
    fi
  }
  for (entry_index : 0 .. ENTRIES - 1) {
    if
    :: contains(complete & ~extended, entry_index) && (rebuild.heard_confirmed & ~entries[entry_index].lineage) == 0 ->
      candidate = entry_index; candidate_count++
    :: else
    fi
  }
  other = ALL_NODES & ~rebuild.heard_nodes;
  other = other | (has_guard(HEARD_GENERATION) -> rebuild.heard_replaced_nodes ^ entries[candidate].replaced_nodes : 0);
  weigh_nodes(other, has_guard(UNHEARD_RACK_CAP));
  counted = QUORUM - (has_guard(UNHEARD_MARGIN) -> 2 : 1);
  result = (candidate_count == 1 || candidate_count > 1 && !has_guard(UNIQUE_LOG)) &&
    (!uses_former_roster(candidate) || former_weight <= counted) && (!uses_next_roster(candidate) || next_weight <= counted) &&
    (!has_lowered_quorum(candidate) || other == 0)
}

#define leader services[service]
#define disk disks[node]
#define leader_lineage entries[leader.head].lineage
/* A restored service is contradicted by the entries of service 0, and the reverse. */
#define EPOCH_0_ENTRIES ((1 << MAX_ENTRIES + 1 + HAS_RESTORE) - 1)
#define is_contradicted (!contains(leader_lineage, disk.confirmed) || \
  get_service_epoch(service) == 0 && (disk.entries_held & EPOCH_0_ENTRIES & ~leader_lineage) != 0)
#define is_usable (leader.is_leading && disk.epoch <= get_service_epoch(service) && !is_contradicted && \
  !contains(wiped_nodes ^ entries[leader.head].replaced_nodes, node))
#define unconfirmed_entries (leader_lineage & ~((1 << leader.first_unconfirmed) - 1))
#define may_store(entry) (is_usable && (entry) >= get_first_entry(service) && (entry) <= leader.head && (entry) > disk.confirmed)

/* The newest roster judges every pending entry. A restored service that confirms one is outside the fault model (U1). */
inline store_entry(entry) {
  disk.epoch = get_service_epoch(service);
  if
  :: get_service_epoch(service) > 0 -> disk.snapshots_held = disk.snapshots_held | 1 << (entry)
  :: else -> disk.entries_held = disk.entries_held | 1 << (entry)
  fi;
  entries[entry].holders = ((entry) >= leader.first_unconfirmed && !is_restored(service) -> entries[entry].holders | 1 << node : 0);
  do
  :: leader.first_unconfirmed > leader.head -> break
  :: else ->
    check_quorum(leader.head, entries[leader.first_unconfirmed].holders);
    if
    :: !result -> break
    :: else ->
      entries[leader.first_unconfirmed].holders = 0;
      confirmed_entries = confirmed_entries | 1 << leader.first_unconfirmed;
      leader.first_unconfirmed++
    fi
  od;
  check_sequence()
}

/* The messages between one service and one node. */
proctype connection(byte service; byte node) {
end:
  do
  :: d_step { may_store(leader.head) -> store_entry(leader.head) }
  :: d_step { may_store(leader.head - 1) -> store_entry(leader.head - 1) }
  :: d_step { may_store(leader.head - 2) -> store_entry(leader.head - 2) }
  :: d_step { service == 0 && snapshot != 0 && !is_snapshot_confirmed && is_usable ->
      disk.snapshots_held = disk.snapshots_held | 1 << snapshot; snapshot_holders = snapshot_holders | 1 << node;
      check_quorum(leader.head, snapshot_holders);
      is_snapshot_confirmed = result || !has_guard(SNAPSHOT_QUORUM);
      snapshot_holders = (is_snapshot_confirmed -> 0 : snapshot_holders)
    }
  /* The node deletes what precedes a confirmed snapshot, which it need not hold. */
  :: d_step { service == 0 && is_snapshot_confirmed && is_usable && disk.confirmed < snapshot ->
      disk.confirmed = snapshot;
      disk.entries_held = disk.entries_held & ~((2 << snapshot) - 1); disk.snapshots_held = disk.snapshots_held & ~((1 << snapshot) - 1)
    }
  /* The node applies an assignment, and may serve reads under it. */
  :: d_step { assignment_count < MAX_ASSIGNMENTS && is_usable && disk.applied != leader.head &&
      ((unconfirmed_entries & ~(disk.entries_held | disk.snapshots_held)) == 0 || !has_guard(ENTRIES_BEFORE_ASSIGNMENT)) ->
      assignment_count++; disk.applied = leader.head; disk.epoch = get_service_epoch(service)
    }
  /* The node syncs that its assignment is confirmed, and gives a write outcome. */
  :: d_step { MAX_ASSIGNMENTS > 0 && is_usable && contains(leader_lineage, disk.applied) && disk.applied >= get_first_entry(service) &&
      (disk.applied < leader.first_unconfirmed || !has_guard(CONFIRMED_OUTCOME)) ->
      disk.confirmed = (disk.applied < leader.first_unconfirmed && disk.applied > disk.confirmed -> disk.applied : disk.confirmed);
      outcome_entries = outcome_entries | 1 << disk.applied;
      check_sequence()
    }
  /* The node syncs the epoch of a rebuild, and lists what it holds. */
  :: d_step { !leader.is_leading && !is_restored(service) && disk.epoch < service && !contains(leader.heard_nodes, node) ->
      disk.epoch = (has_guard(EPOCH_PROMISE) -> service : disk.epoch);
      leader.heard_nodes = leader.heard_nodes | 1 << node;
      leader.heard_replaced_nodes = leader.heard_replaced_nodes | wiped_nodes & 1 << node;
      leader.heard_entries = leader.heard_entries | disk.entries_held; leader.heard_snapshots = leader.heard_snapshots | disk.snapshots_held;
      leader.heard_confirmed = leader.heard_confirmed | 1 << disk.confirmed; leader.heard_applied = leader.heard_applied | 1 << disk.applied
    }
  od
}

inline forget_answers() {
  leader.heard_nodes = 0; leader.heard_replaced_nodes = 0; leader.heard_entries = 0;
  leader.heard_snapshots = 0; leader.heard_confirmed = 0; leader.heard_applied = 0
}

/* A rebuild may try its proof after any answer. */
proctype rebuild_metadata(byte service) {
end:
  do
  /* A forced rebuild needs no proof. Its reports cover the writes of every entry of service 0, so it counts as their successor. */
  :: d_step { !leader.is_leading && is_forced(service) && leader.heard_nodes != 0 ->
      start_service(service, 0);
      entries[leader.head].lineage = (2 << leader.head) - 1;
      forget_answers()
    }
  :: d_step { !leader.is_leading && !is_forced(service) ->
      select_log(leader);
      weigh_nodes(ALL_NODES & ~leader.heard_nodes, true);
      check_property(proof_attainable,
        result || has_lied || wiped_nodes != 0 || HAS_RESTORE || has_lowered_quorum(candidate) ||
        former_weight > QUORUM - 2 || next_weight > QUORUM - 2);
      if
      :: result ->
        check_property(proof_keeps_reads, top_epoch > 0 || HAS_RESTORE || (leader.heard_applied & ~entries[candidate].lineage) == 0);
        start_service(service, candidate);
        forget_answers()
      :: else
      fi
    }
  od
}

/* A wiped disk keeps its epoch here: replaced members that register it are outside the fault model (U1). */
proctype inject_disk_faults(byte node) {
end:
  do
  :: d_step { MAX_LIES > 0 && !has_lied && imaged_node == NODES -> imaged_node = node; copy_disk(image, disk) }
  :: d_step { imaged_node == node -> copy_disk(disk, image); erase_disk(image); image.epoch = 0; imaged_node = NODES; has_lied = true }
  :: d_step { count_nodes(wiped_nodes) < MAX_WIPES && !contains(wiped_nodes, node) -> wiped_nodes = wiped_nodes | 1 << node; erase_disk(disk) }
  od
}

#define original services[0]

init {
  d_step {
    entries[0].lineage = 1; original.is_leading = true; original.first_unconfirmed = 1;
    for (entry_index : 0 .. NODES - 1) { disks[entry_index].snapshots_held = contains(FORMER_ROSTER, entry_index) }
    skip
  }
  byte number;
  atomic {
    for (number : 0 .. SERVICES * NODES - 1) { run connection(number / NODES, number % NODES) }
    for (number : 1 + HAS_RESTORE .. SERVICES - 1) { run rebuild_metadata(number) }
    for (number : 0 .. NODES - 1) { run inject_disk_faults(number) }
  }
end:
  do
  /* An entry registers the wiped nodes, and advances the change of the roster. */
  :: d_step { original.head < MAX_ENTRIES ->
      other = original.head;
      append_entry(0, other + 1, other);
      entries[original.head].replaced_nodes = wiped_nodes;
      entries[original.head].stage = entries[other].stage + (ROSTER_SIZE < NODES && (entries[other].stage == FORMER ||
        entries[other].stage == JOINT && (original.first_unconfirmed > 1 || !has_guard(JOINT_CONFIRMED))))
    }
  :: d_step { MAX_SNAPSHOTS > 0 && snapshot == 0 && original.first_unconfirmed > 1 -> snapshot = original.first_unconfirmed - 1 }
  :: d_step { HAS_RESTORE && !services[1].is_leading -> start_service(1, original.head) }
  od
}
