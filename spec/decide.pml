/* recovery.Decide, without damaged entries. */

hidden int longest_log, longest_witness, shortest_witness, lowest_running, witness_end;
hidden byte floor_decree, witness_count, running_count, has_verified;

/*
 * An image that includes memory is outside the fault model if it answers alone, so no decision rests on it alone here:
 * planRecovery waits for every live witness.
 *
 * Sets decision_proven, and decision_point to the recovery point or else to the best copy.
 */
inline decide_recovery() {
  floor_decree = get_max(saved_committed, get_last_decree(record.seal_position));
  longest_log = 0; longest_witness = 0; witness_count = 0; running_count = 0; has_verified = false;
  for_each_node(peer) {
    if
    :: has_node(round_answers, peer) ->
      floor_decree = get_max(floor_decree, evidence[peer].committed);
      longest_log = get_max(longest_log, evidence[peer].log);
      if
      :: has_node(record.witnesses, peer) || !has_guard(WITNESS) ->
        witness_end = (evidence[peer].was_primary -> get_prefix(evidence[peer].log, evidence[peer].committed) : evidence[peer].log);
        longest_witness = get_max(longest_witness, witness_end);
        shortest_witness = (witness_count == 0 -> witness_end : get_min(shortest_witness, witness_end));
        witness_count++;
        has_verified = has_verified || evidence[peer].tail_verified || !has_guard(VERIFIED_TAIL);
        if
        :: evidence[peer].tail_verified && (!has_node(record.restarted, peer) || !has_guard(RUNNING_WITNESS)) ->
          lowest_running = (running_count == 0 -> witness_end : get_min(lowest_running, witness_end));
          running_count++
        :: else
        fi
      :: else
      fi
    :: else
    fi
  }

  decision_proven = true;
  if
  :: record.sealed -> decision_point = record.seal_position
  :: !record.sealed && running_count >= 2 -> decision_point = lowest_running
  :: !record.sealed && running_count < 2 && (witness_count >= 2 || has_verified && (marked_images & record.witnesses & round_answers) == 0) ->
    decision_point = (has_guard(LONGEST_WITNESS) -> longest_witness : shortest_witness)
  :: else -> decision_proven = false
  fi;
  if
  :: decision_proven && has_guard(FLOOR) && get_last_decree(decision_point) < floor_decree ->
    check_property(floor_attainable, outside_fault_model || is_other_guard_removed(FLOOR_RESET));
    decision_proven = false
  :: else
  fi;
  decision_proven = decision_proven && get_last_decree(longest_log) >= get_last_decree(decision_point);
  decision_point = (decision_proven -> decision_point : longest_log)
}

inline forget_evidence(n) {
  round_answers = round_answers & ~get_bit(n);
  evidence[n].log = 0; evidence[n].committed = 0; evidence[n].tail_verified = false; evidence[n].was_primary = false
}

inline end_round() {
  for_each_node(peer) { forget_evidence(peer) }
  round_ballot = 0;
  decision_point = 0;
  /* With no evidence, only a seal at the empty history is proven. */
  decision_proven = record.sealed && record.seal_position == 0
}
