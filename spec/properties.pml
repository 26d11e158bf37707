/* The promises of the partition model. */

hidden byte p1_no_lost_write, p2_no_stale_server, p3_one_primary, p4_no_stale_read, p4_no_void_write;
hidden byte floor_respected, floor_attainable;
hidden byte is_retained;

/* Sets is_retained to whether history holds each visible entry that no approved loss report covers. */
inline find_lost_write(history) {
  is_retained = true;
  for (decree : 1 .. MAX_DECREE) {
    is_retained = is_retained && (get_ballot(visible_log, decree) == 0 || has_node(approved_decrees, decree) ||
      get_ballot(visible_log, decree) == get_ballot(history, decree))
  }
}

/* The floor catches the removal of some other guards before a promise breaks, so those checks leave it out. */
#define is_other_guard_removed(name) (REMOVED_GUARD != NO_GUARD && has_guard(name))

/* With a second lying disk in a write set, only the floor is promised, and the execution ends at the seal. */
#define has_ended() (outside_fault_model && record.sealed)

/* The leader is about to seal point. The client of a void write can have been told that it was not applied. */
inline check_seal(point) {
  find_lost_write(point);
  check_property(p1_no_lost_write, is_retained || outside_fault_model);
  decree = get_last_decree(point);
  check_property(p4_no_void_write, decree == 0 || !is_void(record.seals, get_ballot(point, decree), decree))
}

/* Node n begins to serve. */
inline check_server(n) {
  if
  :: replicas[n].ballot >= visible_ballot ->
    find_lost_write(get_committed_log(n));
    check_property(p2_no_stale_server, is_retained);
    visible_log = get_committed_log(n);
    visible_ballot = replicas[n].ballot
  :: else
  fi
}

/* Primary n acknowledges the write at its committed point. */
inline check_acknowledgement(n) {
  decree = replicas[n].committed;
  check_property(p3_one_primary, replicas[n].first_late_decree == 0 || decree < replicas[n].first_late_decree);
  check_property(p1_no_lost_write, !is_void(record.seals, replicas[n].ballot, decree) || has_node(approved_decrees, decree));
  if
  :: replicas[n].ballot == visible_ballot -> visible_log = get_committed_log(n)
  :: else
  fi
}

#define holds_role(n) (replicas[n].role != NO_ROLE && replicas[n].ballot == record.ballot)
#define is_writable() (!record.sealed && record.write_set == ALL_NODES && holds_role(0) && holds_role(1) && holds_role(2) && \
  get_committed_log(record.server) == replicas[record.server].log)
#define reaches_seal(n) (get_prefix(replicas[n].log, get_last_decree(record.seal_position)) == record.seal_position)
#define lacks_proof() (record.sealed -> \
  wipe_count + lie_count > 0 && !reaches_seal(0) && !reaches_seal(1) && !reaches_seal(2) : \
  wipe_count > 0 && round_answers == ALL_NODES && !decision_proven)

/* Progress: when no step is enabled, the partition has three members, or a disk fault has destroyed the proof. */
#define is_valid_end_state() (is_writable() || lacks_proof() || outside_fault_model)
