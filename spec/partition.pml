/* One partition on three nodes. README.md lists the properties, the bounds and the abstractions. */

#include "state.pml"
#include "properties.pml"
#include "lease.pml"
#include "decide.pml"
#include "replica.pml"
#include "meta.pml"

#define step(condition, action) d_step { !has_ended() && (condition) -> action; skip }
/* A step that follows a timeout: a node seems dead, whether or not it is. It also covers a planned handoff. */
#define timeout_step(condition, action) step(timeout_count < MAX_TIMEOUTS && (condition), timeout_count++; action)

/* The steps of node n, and the leader's steps that concern it. */
proctype run_node(byte n) {
  byte first_peer = (n + 1) % REPLICA_COUNT, second_peer = (n + 2) % REPLICA_COUNT;
end:
  do
  :: step(replicas[n].record_pending || needs_renewal(n), receive_assignment(n))
  :: step(!has_guard(RENEWAL_REVISION) && needs_renewal(n), replicas[n].lease = LEASED)
#if MAX_LATE_RECORDS > 0
  :: step(can_delay_record(n), delay_record(n))
  :: step(late_node == n, apply_record(n, late_record, late_lease); clear_late_record())
#endif

  :: step(can_assign_decree(n), assign_decree(n))
  :: step(can_accept_prepare(n), accept_prepare(n))
  :: step(can_commit_write(n), commit_write(n))
  :: step(can_start_stale_read(n), start_stale_read(n))
  :: step(can_finish_stale_read(n), check_property(p4_no_stale_read, false))
  :: step(can_raise_limit(n), raise_limit(n))
  :: step(can_save_progress(n), save_progress(n))

  :: step(can_drop_follower(n) && has_node(record.restarted, n), drop_follower(n))
  :: timeout_step(can_drop_follower(n) && !has_node(record.restarted, n), drop_follower(n))
  :: step(can_await_learner(n, first_peer), await_learner(n, first_peer))
  :: step(can_await_learner(n, second_peer), await_learner(n, second_peer))
  :: step(can_stop_waiting(n), stop_waiting(n))
  :: step(is_steady() && can_request_promotion(record.server, n), request_promotion(n))
  :: step(can_promote_learner(n), promote_learner(n))

  :: step(can_answer_fence(n), answer_fence(n))
  :: step(can_grant_assembler(n), grant_assembler(n))
  :: step(can_fetch_entry(n), fetch_entry(n))
  :: step(can_grant_reader(n), grant_reader(n))
  :: timeout_step(can_replace_reader(n), replace_reader(n))
  :: step(can_open_record(n) && is_ready(first_peer), open_record(n, get_bit(first_peer)))
  :: step(can_open_record(n) && is_ready(second_peer), open_record(n, get_bit(second_peer)))
  :: step(can_open_record(n) && is_ready(first_peer) && is_ready(second_peer), open_record(n, ALL_NODES))
  :: step(is_ready_unsealed(n) && is_ready_unsealed(first_peer), seal_and_open(n, get_bit(first_peer)))
  :: step(is_ready_unsealed(n) && is_ready_unsealed(second_peer), seal_and_open(n, get_bit(second_peer)))
  :: step(is_ready_unsealed(n) && is_ready_unsealed(first_peer) && is_ready_unsealed(second_peer), seal_and_open(n, ALL_NODES))
  od
}

#include "faults.pml"

/* The partition has just opened, with node 0 as its primary, and node 2 as a backup or a learner. */
init {
  byte backups;
  atomic {
    if
    :: backups = get_bit(1) | get_bit(2)
    :: backups = get_bit(1)
    fi;
    d_step {
      open_record(0, backups);
      for_each_node(peer) { replicas[peer].tail_verified = true }
      backups = 0
    }
    run run_node(0); run run_node(1); run run_node(2);
    run inject_faults()
  }
  do
  :: step(is_steady() && needs_recovery(), start_round())
  :: timeout_step(is_steady() && !needs_recovery(), start_round())
  :: step(can_seal_proven(), seal_proven())
  :: step(can_approve_loss(), approve_loss())
  :: step(can_advance_time(), advance_time())
  :: step(leader_change_count < MAX_LEADER_CHANGES, change_leader())
  :: timeout && is_valid_end_state() -> break
  od
}
