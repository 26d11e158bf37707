/*
 * internal/meta/liveness/lease.go, and Assignments that arrive late. There are no clocks: time passes for all timers at
 * once, and each lease lasts as long as the leader's bound on it, which is the worst case that bounded drift allows.
 */

/* The recorded server loses its role. A run that has ended serves nothing. */
inline add_holder(is_unfenced) {
  if
  :: !has_node(record.restarted, record.server) ->
    lease_holders = lease_holders | get_bit(record.server);
    unfenced_holders = unfenced_holders | (is_unfenced) << record.server;
    holder_lease[record.server] = LEASED
  :: else
  fi
}

inline release_holder(n) {
  lease_holders = lease_holders & ~get_bit(n);
  unfenced_holders = unfenced_holders & ~get_bit(n);
  holder_lease[n] = ISOLATED
}

inline release_all_holders() {
  for_each_node(peer) { release_holder(peer) }
  skip
}

/* getServiceEnd and areLeasesOver */
#define can_holder_serve(n) (holder_lease[n] > (has_node(unfenced_holders, n) -> ISOLATED : EXPIRED))
#define blocks_successor(n, successor) (n != successor && can_holder_serve(n))
#define are_leases_over(successor) (!has_guard(LEASE_WAIT) || \
  !(blocks_successor(0, successor) || blocks_successor(1, successor) || blocks_successor(2, successor)))

/* One lease period passes, or the isolation timeout if an unfenced holder's lease has already expired. */
#define can_advance_time() (can_holder_serve(0) || can_holder_serve(1) || can_holder_serve(2))
hidden byte remaining_lease;
inline advance_time() {
  remaining_lease = (holder_lease[0] == LEASED || holder_lease[1] == LEASED || holder_lease[2] == LEASED -> EXPIRED : ISOLATED);
  for_each_node(peer) {
    holder_lease[peer] = get_min(holder_lease[peer], remaining_lease);
    replicas[peer].lease = get_min(replicas[peer].lease, remaining_lease)
  }
  late_lease = (has_guard(RENEWAL_SEND_TIME) -> get_min(late_lease, remaining_lease) : late_lease)
}

#define needs_renewal(n) (is_server(n) && replicas[n].lease != LEASED)

inline clear_late_record() {
  late_node = REPLICA_COUNT; late_lease = ISOLATED;
  late_record.ballot = 0; late_record.sealed = false; late_record.restarted = 0; late_record.server = 0;
  late_record.decree_limit = 0; late_record.lost_through = 0; late_record.seals = 0; late_record.seal_position = 0;
  for_each_node(peer) { late_record.role[peer] = NO_ROLE; late_record.since[peer] = 0 }
  skip
}

#define can_delay_record(n) (late_record_count < MAX_LATE_RECORDS && late_node == REPLICA_COUNT && (replicas[n].record_pending || is_server(n)))
inline delay_record(n) {
  late_record_count++;
  late_node = n; late_lease = LEASED;
  late_record.ballot = record.ballot; late_record.sealed = record.sealed; late_record.restarted = record.restarted;
  late_record.server = record.server; late_record.decree_limit = record.decree_limit; late_record.lost_through = record.lost_through;
  late_record.seals = record.seals; late_record.seal_position = record.seal_position;
  for_each_node(peer) { late_record.role[peer] = record.role[peer]; late_record.since[peer] = record.since[peer] }
  skip
}
