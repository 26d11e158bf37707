/* internal/node/replica, and the handlers of internal/node/heartbeat.go. */

hidden byte granted_role, is_same_grant;
hidden int clipped_log;

/*
 * Puts in flight every Prepare, Ack and check echo that can be sent now. No step has to use one, so each can be
 * lost, or arrive after its sender was fenced or restarted.
 */
inline send_messages() {
  for_each_node(peer) {
    for_each_node(sender) {
      if
      :: is_follower(peer) && replicas[sender].role == PRIMARY && !has_node(replicas[sender].restarted, peer) &&
          (replicas[sender].ballot == replicas[peer].ballot || !has_guard(BALLOT_MATCH)) ->
        replicas[peer].incoming_log = replicas[sender].log;
        /* HandleAck ignores an earlier grant's Ack. A later grant's can arrive once the primary knows that grant. */
        if
        :: replicas[peer].since >= replicas[sender].follower_since[peer] ->
          replicas[sender].answer_since[peer] = replicas[peer].since;
          replicas[sender].answered = replicas[sender].answered | get_bit(peer);
          replicas[sender].acknowledged[peer] = get_max(replicas[sender].acknowledged[peer], get_last_decree(replicas[peer].log));
          replicas[sender].echoed = replicas[sender].echoed | replicas[sender].stale_read << peer
        :: else
        fi
      :: else
      fi
    }
  }
  skip
}

inline drop_role(n) {
  replicas[n].role = NO_ROLE; replicas[n].ballot = 0; replicas[n].since = 0; replicas[n].primary = 0;
  replicas[n].incoming_log = 0; replicas[n].target = 0; replicas[n].missing_decree = 0; replicas[n].complete = false;
  replicas[n].lease = ISOLATED;
  replicas[n].awaited = 0; replicas[n].restarted = 0; replicas[n].answered = 0;
  replicas[n].decree_limit = 0; replicas[n].lost_through = 0;
  replicas[n].stale_read = false; replicas[n].echoed = 0; replicas[n].first_late_decree = 0;
  for_each_node(peer) { replicas[n].acknowledged[peer] = 0; replicas[n].answer_since[peer] = 0; replicas[n].follower_since[peer] = 0 }
  skip
}

inline truncate_log(n, kept_log) {
  if
  :: kept_log != replicas[n].log ->
    replicas[n].untruncated_log = (lie_count < MAX_LIES -> replicas[n].log : 0);
    replicas[n].log = kept_log;
    replicas[n].committed = get_min(replicas[n].committed, get_last_decree(replicas[n].log))
  :: else
  fi
}

/* Sets decree to that of the first entry of source_log beyond the log of n. */
inline find_next_decree(n, source_log) {
  decree = get_last_decree(replicas[n].log) + 1;
  do
  :: decree < MAX_DECREE && get_ballot(source_log, decree) == 0 -> decree++
  :: else -> break
  od;
  skip
}

inline verify_tail(n) {
  replicas[n].tail_verified = true;
  lossy_disks = lossy_disks & ~get_bit(n)
}

/* commitSeal */
inline commit_seal(n) {
  replicas[n].committed = (has_guard(MEMBER_COMMIT) -> get_last_decree(replicas[n].log) : replicas[n].committed);
  verify_tail(n)
}

/* continueAssembly and maybeFinishAssembly */
inline continue_assembly(n) {
  if
  :: replicas[n].log == replicas[n].target || !has_guard(ASSEMBLY) ->
    replicas[n].complete = true;
    replicas[n].missing_decree = 0;
    replicas[n].committed = get_last_decree(replicas[n].log);
    verify_tail(n)
  :: else -> find_next_decree(n, replicas[n].target); replicas[n].missing_decree = decree
  fi
}

/* updateFollowers */
inline update_followers(n, source) {
  for_each_node(peer) {
    if
    :: peer != n && !is_same_grant && source.role[peer] == BACKUP ->
      replicas[n].awaited = replicas[n].awaited | get_bit(peer);
      replicas[n].acknowledged[peer] = get_last_decree(source.seal_position)
    :: peer != n && is_same_grant && source.since[peer] != replicas[n].follower_since[peer] ->
      replicas[n].awaited = replicas[n].awaited & ~get_bit(peer);
      if
      :: replicas[n].answer_since[peer] != source.since[peer] ->
        replicas[n].answer_since[peer] = 0;
        replicas[n].echoed = replicas[n].echoed & ~get_bit(peer);
        replicas[n].answered = replicas[n].answered & ~get_bit(peer);
        replicas[n].acknowledged[peer] = 0
      :: else
      fi
    :: else
    fi;
    replicas[n].follower_since[peer] = source.since[peer]
  }
  replicas[n].restarted = source.restarted;
  replicas[n].decree_limit = source.decree_limit;
  replicas[n].lost_through = source.lost_through
}

/* handleAssignment and ApplyRecord. Every Assignment carries a renewal, which is the worst case. */
inline apply_record(n, source, renewed_lease) {
  granted_role = (has_node(source.restarted, n) || has_guard(PROMISE) && source.ballot < replicas[n].promised -> NO_ROLE : source.role[n]);
  is_same_grant = granted_role != NO_ROLE && replicas[n].role != NO_ROLE &&
    source.since[n] == replicas[n].since && source.ballot == replicas[n].ballot;
  if
  :: !is_same_grant -> drop_role(n)
  :: else
  fi;
  clipped_log = replicas[n].log;
  if
  :: has_guard(LOG_CLIP) || source.sealed -> clip_log(clipped_log, source.seals)
  :: else
  fi;
  truncate_log(n, clipped_log);
  replicas[n].role = granted_role;
  if
  :: !is_same_grant && granted_role != NO_ROLE ->
    replicas[n].ballot = source.ballot; replicas[n].promised = source.ballot; replicas[n].since = source.since[n];
    replicas[n].primary_ballot = (granted_role == PRIMARY -> source.ballot : 0);
    replicas[n].primary = (is_follower(n) -> source.server : 0);
    if
    :: granted_role == LEARNER -> verify_tail(n)
    :: granted_role == PRIMARY || granted_role == BACKUP -> commit_seal(n)
    :: source.sealed -> replicas[n].target = source.seal_position; continue_assembly(n)
    :: else
    fi
  :: else
  fi;
  if
  :: granted_role == PRIMARY -> update_followers(n, source)
  :: else
  fi;
  if
  :: is_server(n) -> replicas[n].lease = get_max(replicas[n].lease, renewed_lease); check_server(n)
  :: else -> replicas[n].lease = ISOLATED; replicas[n].stale_read = false
  fi;
  send_messages()
}

/* handleFence, Fence, GetEvidence and clipEvidence. A sealed record's round has no ballot. */
#define can_answer_fence(n) (!has_node(round_answers, n) && \
  (round_ballot != 0 || record.sealed && (approval_count < MAX_APPROVALS || has_node(record.restarted, n))))
inline answer_fence(n) {
  if
  :: round_ballot > replicas[n].promised && has_guard(FENCE) -> replicas[n].promised = round_ballot; drop_role(n)
  :: else
  fi;
  clipped_log = replicas[n].log;
  if
  :: has_guard(EVIDENCE_CLIP) -> clip_log(clipped_log, record.seals)
  :: else
  fi;
  round_answers = round_answers | get_bit(n);
  evidence[n].log = clipped_log;
  evidence[n].committed = get_min(replicas[n].committed, get_last_decree(clipped_log));
  evidence[n].tail_verified = !record.sealed && replicas[n].tail_verified;
  evidence[n].was_primary = replicas[n].primary_ballot == record.ballot;
  decide_recovery()
}

/* assignDecree */
#define get_next_decree(n) (get_max(get_last_decree(replicas[n].log), replicas[n].lost_through) + 1)
#define has_write(n) (replicas[n].role == PRIMARY && replicas[n].lease != ISOLATED && write_count < MAX_WRITES)
#define can_assign_decree(n) (has_write(n) && (get_next_decree(n) <= replicas[n].decree_limit || !has_guard(DECREE_LIMIT)))
inline assign_decree(n) {
  write_count++;
  decree = get_next_decree(n);
  assert(decree <= MAX_DECREE);
  replicas[n].log = replicas[n].log | replicas[n].ballot << (4 * (decree - 1));
  if
  :: visible_ballot > replicas[n].ballot && replicas[n].first_late_decree == 0 -> replicas[n].first_late_decree = decree
  :: else
  fi;
  send_messages()
}

/* HandlePrepare and the sync that follows. An entry that is not durable yet is one that has not arrived. */
#define can_accept_prepare(n) (replicas[n].incoming_log > replicas[n].log && \
  get_prefix(replicas[n].incoming_log, get_last_decree(replicas[n].log)) == replicas[n].log)
inline accept_prepare(n) {
  find_next_decree(n, replicas[n].incoming_log);
  replicas[n].log = get_prefix(replicas[n].incoming_log, decree);
  if
  :: replicas[replicas[n].primary].ballot == replicas[n].ballot ->
    replicas[n].committed = get_max(replicas[n].committed, get_min(replicas[replicas[n].primary].committed, decree))
  :: else
  fi;
  send_messages()
}

/* maybeCommit and acknowledgeWrites, one entry at a time. */
#define get_next_commit(n) (get_max(replicas[n].committed, replicas[n].lost_through) + 1)
#define lacks_entry(n, follower) (has_node(replicas[n].awaited, follower) && replicas[n].acknowledged[follower] < get_next_commit(n))
#define count_lacking(n) (lacks_entry(n, 0) + lacks_entry(n, 1) + lacks_entry(n, 2))
#define can_commit_write(n) (replicas[n].role == PRIMARY && replicas[n].lease != ISOLATED && get_committed_log(n) != replicas[n].log && \
  (count_lacking(n) == 0 || !has_guard(WAIT_FOR_ALL) && count_lacking(n) < count_nodes(replicas[n].awaited)))
inline commit_write(n) {
  replicas[n].committed = get_next_commit(n);
  check_acknowledgement(n)
}

/* HandleAck. Any learner that has answered counts as nearly current. */
#define can_await_learner(n, learner) has_node(replicas[n].answered & ~replicas[n].awaited, learner)
inline await_learner(n, learner) {
  replicas[n].awaited = replicas[n].awaited | get_bit(learner)
}

/* The step that RECORD_BEFORE_DROP and LEARNER_WAIT forbid. */
#define can_stop_waiting(n) (has_node(replicas[record.server].awaited, n) && count_nodes(replicas[record.server].awaited) > 1 && \
  (record.role[n] == BACKUP && !has_guard(RECORD_BEFORE_DROP) || record.role[n] == LEARNER && !has_guard(LEARNER_WAIT)))
inline stop_waiting(n) {
  replicas[record.server].awaited = replicas[record.server].awaited & ~get_bit(n)
}

/* isPromotable and handleChangeRequest */
#define can_request_promotion(n, follower) (has_node(replicas[n].awaited & ~promotion_requests, follower) && \
  replicas[n].ballot == record.ballot && record.role[follower] == LEARNER && \
  (replicas[n].follower_since[follower] == record.since[follower] || !has_guard(GRANT_MATCH)) && \
  (replicas[n].acknowledged[follower] >= replicas[n].committed || !has_guard(LEARNER_CATCH_UP)))
inline request_promotion(n) {
  promotion_requests = promotion_requests | get_bit(n)
}

/* HandleEntryRequest and HandleEntryReply. The donor needs no role, and its log need not be clipped. */
#define has_next_entry(n, donor) (get_prefix(replicas[donor].log ^ replicas[n].target, replicas[n].missing_decree) == 0)
#define can_fetch_entry(n) (replicas[n].missing_decree != 0 && (has_next_entry(n, 0) || has_next_entry(n, 1) || has_next_entry(n, 2)))
inline fetch_entry(n) {
  replicas[n].log = get_prefix(replicas[n].target, replicas[n].missing_decree);
  continue_assembly(n)
}

/* startRead and finishRead */
#define can_start_stale_read(n) (is_server(n) && replicas[n].lease != ISOLATED && !replicas[n].stale_read && get_committed_log(n) != visible_log)
inline start_stale_read(n) {
  replicas[n].stale_read = true;
  send_messages()
}
#define is_confirmed(n) (replicas[n].role == PRIMARY && replicas[n].lease != ISOLATED && \
  ((replicas[n].awaited & ~replicas[n].echoed) == 0 || !has_guard(READ_CHECK)))
#define can_finish_stale_read(n) (replicas[n].stale_read && (replicas[n].lease == LEASED || is_confirmed(n)))
