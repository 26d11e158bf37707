- name: feed_rewinds_a_void_position
  file: node/feedsource/reader.go
  text: 'if position.Decree <= bound {'
  replacement: 'if position.Decree <= bound || seal != nil {'
  package: testing/incident
  test: TestFeedReportsAnApprovedLossOnce
- name: feed_reports_a_loss_before_the_next_write
  file: node/feedsource/reader.go
  text: 'r.reportLostDecrees(losses.LostThrough)'
  replacement: ''
  package: testing/incident
  test: TestFeedReportsAnApprovedLossOnce
- name: feed_reports_skipped_decrees
  file: node/feedsource/reader.go
  text: 'r.reportLostDecrees(entry.Decree - 1)'
  replacement: ''
  package: testing/incident
  test: TestFeedReportsAnApprovedLossOnce
- name: feed_reports_a_gap
  file: node/feedsource/reader.go
  text: 'r.addNotice(wire.NoticeGap, model.DecreeRange{First: position.Decree + 1, Last: start.Decree})'
  replacement: ''
  package: testing/incident
  test: TestSlowConsumerGetsAnExactGap
- name: feed_reports_a_loss_in_a_gap
  file: node/feedsource/reader.go
  text: 'r.addNotice(wire.NoticeLostDecrees, lost)'
  replacement: ''
  package: testing/incident
  test: TestGapDoesNotHideAnApprovedLoss
- name: feed_reports_lost_entries
  file: node/feedsource/reader.go
  text: 'r.addNotice(wire.NoticeLostEntries, decrees)'
  replacement: '_ = decrees'
  package: testing/incident
  test: TestFeedReportsADeliveredEntryThatIsLost
- name: feed_reports_a_block_after_its_writes
  file: node/feedsource/reader.go
  text: 'position.Decree < min(deletion.Through, r.getEnd().Decree)'
  replacement: 'false'
  package: testing/incident
  test: TestFeedReportsALostBlockAfterItsWrites
- name: feed_judges_a_position_only_with_a_lease
  file: node/feedsource/reader.go
  text: 'case mayBeUncommitted || !server.hasLease && (acceptsGap || position.Decree >= start.Decree):'
  replacement: 'case mayBeUncommitted:'
  package: testing/incident
  test: TestDeposedPrimaryDoesNotJudgeANewerCursor
- name: feed_position_needs_its_digest
  file: node/feedsource/history.go
  text: 'if start != position {'
  replacement: 'if start.Decree != position.Decree {'
  package: testing/incident
  test: TestCursorOfAnotherHistoryStartsOver
- name: feed_omits_retained_void_entries
  file: node/feedsource/history.go
  text: '!h.record.IsValid(entries[index].Position(), entries[index].Decree)'
  replacement: 'false'
  package: node/feedsource
  test: TestRetainedEntriesOfAnApprovedLossAreOmitted
- name: feed_asks_the_other_copies
  file: node/feedsource/reader.go
  text: 'shortage.Holders = append(shortage.Holders, holder.Node)'
  replacement: ''
  package: testing/incident
  test: TestStoppedConsumerResumesWithoutAGap
- name: feed_retention_is_in_the_side_file
  file: node/log.go
  text: 'captures = append(captures, n.captureFeedRetention())'
  replacement: ''
  package: testing/incident
  test: TestStoppedConsumerResumesWithoutAGap
- name: feed_retention_is_replayed
  file: node/archive_backlog.go
  text: 'p.feed.ReplayCheckpoint(r.Replica, state.Manifest)'
  replacement: ''
  package: testing/incident
  test: TestStoppedConsumerResumesWithoutAGap
- name: feed_retention_needs_a_consumer
  file: node/feed.go
  text: 'if n := p.node; p.feed.isStarted {'
  replacement: 'if n := p.node; true {'
  package: testing/incident
  test: TestNodeWithoutAConsumerRetainsNothing
- name: feed_result_continues_the_cursor
  file: feed/tracker.go
  text: 'result.From != t.cursor.Positions[partition]'
  replacement: 'false'
  package: feed
  test: TestResultMustContinueTheCursor
- name: feed_respects_the_limits
  file: server/limited_client.go
  text: 'c.limits.FilterFeedResponse(response)'
  replacement: ''
  package: server
  test: TestLimitedCertificateFollowsOnlyItsKeys
