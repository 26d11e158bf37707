/* internal/meta. A step that changes the record is one Raft entry. */

inline issue_ballot() {
  assert(last_ballot < MAX_BALLOT);
  last_ballot++
}

/* Without approvals nothing depends on the decree limit, so it is never reached. */
#define DECREE_LEAD (MAX_APPROVALS > 0 -> 1 : MAX_WRITES)

#define is_steady() (!record.sealed && round_ballot == 0)

/* A node hears of the record, and the leader of its applied revision, which ends its time as a lease holder. */
inline receive_assignment(n) {
  replicas[n].record_pending = false;
  release_holder(n);
  if
  :: late_node == n && has_guard(REVISION_ORDER) -> clear_late_record()
  :: else
  fi;
  apply_record(n, record, LEASED)
}

/* dropBackups, or the removal of a learner, and the learner grant that follows. */
#define count_backups(excluded) count_nodes(record.write_set & ~get_bit(record.server) & ~(excluded))
#define can_drop_follower(n) (is_steady() && n != record.server && \
  (record.role[n] == LEARNER || count_backups(get_bit(n) | record.restarted) > 0 || !has_guard(TWO_MEMBERS)))
inline drop_follower(n) {
  record.role[n] = LEARNER;
  record.since[n]++;
  record.restarted = record.restarted & ~get_bit(n);
  record.write_set = record.write_set & ~get_bit(n);
  record.witnesses = record.witnesses & ~get_bit(n);
  promotion_requests = promotion_requests & ~get_bit(n);
  replicas[n].record_pending = true;
  replicas[record.server].record_pending = true
}

/* planLearners */
#define can_promote_learner(n) (is_steady() && has_node(promotion_requests & ~record.restarted, n))
inline promote_learner(n) {
  record.role[n] = BACKUP;
  record.write_set = record.write_set | get_bit(n);
  record.witnesses = record.witnesses | get_bit(n);
  promotion_requests = promotion_requests & ~get_bit(n)
}

/* planLimit */
#define is_current_primary(n) (replicas[n].role == PRIMARY && replicas[n].ballot == record.ballot)
#define can_raise_limit(n) (is_steady() && is_current_primary(n) && has_write(n) && get_next_decree(n) > record.decree_limit)
inline raise_limit(n) {
  record.decree_limit++;
  replicas[n].record_pending = true
}

#define can_save_progress(n) (is_steady() && is_current_primary(n) && progress_report_count < MAX_PROGRESS_REPORTS && \
  replicas[n].committed > saved_committed)
inline save_progress(n) {
  progress_report_count++;
  saved_committed = replicas[n].committed
}

/* planOpen: the causes of a recovery that need no timeout. */
#define reports_no_role(n) (has_guard(FENCE_REPORT) && !has_node(record.restarted, n) && replicas[n].promised > record.ballot)
#define needs_recovery() (has_node(record.restarted, record.server) || has_guard(TWO_MEMBERS) && count_backups(record.restarted) == 0 || \
  reports_no_role(0) || reports_no_role(1) || reports_no_role(2))
inline start_round() {
  issue_ballot();
  round_ballot = last_ballot;
  promotion_requests = 0
}

/* Every node gets a new grant under a new ballot. */
inline grant_roles(new_role) {
  for_each_node(peer) {
    record.role[peer] = new_role;
    record.since[peer] = 0;
    replicas[peer].record_pending = true
  }
  record.ballot = last_ballot;
  record.restarted = 0;
  record.server = 0
}

/* proposeSeal and propose */
inline seal_record() {
  check_seal(decision_point);
  if
  :: !has_guard(HOLDER_LIST) -> release_all_holders()
  :: else
  fi;
  if
  :: has_server() && (record.sealed || !has_node(round_answers, record.server)) ->
    add_holder(!record.sealed && (round_answers & record.witnesses) == 0 && has_guard(ISOLATION_WAIT))
  :: else
  fi;
  grant_roles(ASSEMBLER);
  decree = get_last_decree(decision_point);
  record.seals = get_prefix(record.seals, decree) | record.ballot << (4 * decree);
  record.seal_position = decision_point;
  record.sealed = true;
  /* No step reads these while the record is sealed. */
  record.write_set = 0; record.witnesses = 0; record.decree_limit = 0;
  saved_committed = (has_guard(FLOOR_RESET) -> 0 : saved_committed);
  if
  :: has_guard(EVIDENCE_EPOCH) -> end_round()
  :: else -> round_ballot = 0
  fi
}

/* planRecovery. It can seal on any subset of the answers, because any node can be slow or down. */
#define can_seal_proven() (round_ballot != 0 && decision_proven)
inline seal_proven() {
  check_property(floor_respected, get_last_decree(decision_point) >= saved_committed || is_other_guard_removed(FLOOR));
  seal_record()
}

/* planApproval and reportLoss */
#define can_approve_loss() (approval_count < MAX_APPROVALS && (round_ballot != 0 || record.sealed) && !decision_proven)
hidden byte last_lost_decree;
inline approve_loss() {
  approval_count++;
  if
  :: record.sealed -> issue_ballot(); last_lost_decree = get_last_decree(record.seal_position)
  :: else -> last_lost_decree = (has_guard(RANGE_TO_LIMIT) -> record.decree_limit : get_last_decree(decision_point))
  fi;
  for (decree : get_last_decree(decision_point) + 1 .. last_lost_decree) { approved_decrees = approved_decrees | get_bit(decree) }
  record.lost_through = get_max(record.lost_through, last_lost_decree);
  seal_record()
}

/* addAssemblers */
#define can_grant_assembler(n) (record.sealed && has_node(record.restarted, n))
inline grant_assembler(n) {
  record.server = (record.server == n -> 0 : record.server);
  record.role[n] = ASSEMBLER;
  record.restarted = record.restarted & ~get_bit(n);
  replicas[n].record_pending = true
}

/* planSealed */
#define is_complete(n) (record.sealed && replicas[n].complete && replicas[n].ballot == record.ballot)
#define can_grant_reader(n) (is_complete(n) && !has_server() && are_leases_over(n))
inline grant_reader(n) {
  release_all_holders();
  record.role[n] = READER;
  record.server = n;
  replicas[n].record_pending = true
}

#define can_replace_reader(n) (record.role[n] == READER && (is_complete((n + 1) % REPLICA_COUNT) || is_complete((n + 2) % REPLICA_COUNT)))
inline replace_reader(n) {
  if
  :: has_guard(READER_LEASE_WAIT) -> add_holder(false)
  :: else
  fi;
  record.role[n] = ASSEMBLER;
  record.server = 0;
  replicas[n].record_pending = true
}

/* listReadyCopies: the evidence of a copy without a role shows that it holds point. */
#define holds_point(n, point) (has_node(round_answers, n) && \
  (get_prefix(evidence[n].log, get_last_decree(point)) == (point) || !has_guard(READY_COPY)))
#define is_ready(n) (is_complete(n) || record.sealed && has_node(record.restarted, n) && holds_point(n, record.seal_position))

/* proposeOpen, with n as the primary. */
#define can_open_record(n) (is_ready(n) && (!has_server() || record.server == n) && are_leases_over(n))
inline open_record(n, backups) {
  release_all_holders();
  issue_ballot();
  grant_roles(LEARNER);
  for_each_node(peer) { record.role[peer] = (peer == n -> PRIMARY : (has_node(backups, peer) -> BACKUP : LEARNER)) }
  record.server = n;
  record.write_set = backups | get_bit(n);
  record.witnesses = record.write_set;
  lossy_disks = lossy_disks & ~record.write_set;
  record.sealed = false;
  record.decree_limit = get_max(get_last_decree(record.seal_position), record.lost_through) + DECREE_LEAD;
  if
  :: has_guard(EVIDENCE_EPOCH) -> end_round()
  :: else
  fi
}

/*
 * planDirectOpen: one Raft entry seals and opens. A primary that is not fenced has had no renewal for a lease, and gets
 * none between the proposal and its commit.
 */
#define is_ready_unsealed(n) (can_seal_proven() && !outside_fault_model && holds_point(n, decision_point))
hidden byte former_primary;
inline seal_and_open(n, backups) {
  former_primary = record.server;
  seal_proven();
  if
  :: can_advance_time() && has_guard(DIRECT_LEASE_WAIT) -> advance_time()
  :: else
  fi;
  if
  :: !has_guard(RENEWAL_BARRIER) && is_server(former_primary) -> replicas[former_primary].lease = LEASED
  :: else
  fi;
  open_record(n, backups)
}

/* newLeader: the round, the requests and the renewal times are lost. */
inline change_leader() {
  leader_change_count++;
  end_round();
  promotion_requests = 0;
  for_each_node(peer) { holder_lease[peer] = (has_node(lease_holders, peer) && has_guard(ASSUMED_RENEWAL) -> LEASED : ISOLATED) }
  skip
}
