/*
 * Faults of nodes and disks. A node that is down takes no steps, so its failure, its start and its registration
 * are one step. identity.pml shows that registration yields the generation and the tail state used here.
 */

#define CRASH 1
#define POWER_CUT 2
#define LIE 3
#define WIPE 4

#define can_lie(n) (lie_count < MAX_LIES && count_nodes(lossy_disks & record.write_set & ~get_bit(n)) < LOSSY_DISKS_PER_WRITE_SET)

/* A primary sends an entry before its own sync, so it can lose the uncommitted ones. A bad disk can lose any. */
#define get_durable_decree(n, fault) \
  (fault >= LIE -> 0 : (replicas[n].role == PRIMARY -> replicas[n].committed : get_last_decree(replicas[n].log)))

inline restart_node(n, fault, stored_log) {
  if
  :: fault == LIE ->
    lie_count++;
    lossy_disks = lossy_disks | get_bit(n);
    outside_fault_model = outside_fault_model || count_nodes(lossy_disks & record.write_set) > 1
  :: fault == WIPE && has_guard(GENERATION) -> record.witnesses = record.witnesses & ~get_bit(n)
  :: else
  fi;
  replicas[n].log = stored_log;
  replicas[n].committed = get_min(replicas[n].committed, get_last_decree(stored_log));
  replicas[n].tail_verified = replicas[n].tail_verified && (fault == CRASH || LIE_KEEPS_MARK && fault == LIE);
  /* A promise is stored only with a later change of the state, so a restart may keep it or lose it. */
  replicas[n].promised = (fault >= POWER_CUT || CRASH_LOSES_PROMISE -> 0 : replicas[n].promised);
  replicas[n].primary_ballot = 0;
  replicas[n].record_pending = !has_guard(RUN_MATCH);
  drop_role(n);

  record.restarted = record.restarted | has_guard(RUN_MATCH) << n;
  late_record.restarted = late_record.restarted | (late_node != REPLICA_COUNT) << n;
  for_each_node(peer) {
    replicas[peer].restarted = replicas[peer].restarted | (replicas[peer].role == PRIMARY && has_guard(RUN_MATCH)) << n;
    replicas[peer].untruncated_log = (lie_count < MAX_LIES -> replicas[peer].untruncated_log : 0)
  }
  if
  :: late_node == n -> clear_late_record()
  :: else
  fi;
  release_holder(n);
  forget_evidence(n);
  decide_recovery()
}

/* A power cut hits any set of nodes. WIPE includes the restore of an earlier run's image. */
proctype inject_faults() {
  byte event, fault, victims, node;
  int stored_log;
end:
  do
  :: atomic {
      !has_ended() && (crash_count < MAX_CRASHES || power_cut_count < MAX_POWER_CUTS || wipe_count < MAX_WIPES) ->
      if
      :: crash_count < MAX_CRASHES -> crash_count++; event = CRASH
      :: power_cut_count < MAX_POWER_CUTS -> power_cut_count++; event = POWER_CUT
      :: wipe_count < MAX_WIPES -> wipe_count++; event = WIPE
      fi;
      if
      :: event == POWER_CUT -> select (victims : 1 .. ALL_NODES)
      :: else -> select (node : 0 .. 2); victims = get_bit(node)
      fi;
      for_each_node(node) {
        if
        :: has_node(victims, node) ->
          stored_log = replicas[node].log;
          if
          :: fault = event
          :: event == POWER_CUT && can_lie(node) && stored_log != 0 -> fault = LIE; stored_log = get_prefix(stored_log, get_last_decree(stored_log) - 1)
          :: event == POWER_CUT && can_lie(node) && replicas[node].untruncated_log != 0 -> fault = LIE; stored_log = replicas[node].untruncated_log
          fi;
          do
          :: get_last_decree(stored_log) > get_durable_decree(node, fault) -> stored_log = get_prefix(stored_log, get_last_decree(stored_log) - 1)
          :: true -> break
          od;
          skip;
          d_step { restart_node(node, fault, stored_log) }
        :: else
        fi
      }
      event = 0; fault = 0; victims = 0; node = 0; stored_log = 0
    }
  od
}
