- name: digest_of_accepted_entry
  file: replica/storage.go
  text: 'entry.Digest != entry.ComputeDigest(r.partition, previous.Digest)'
  replacement: 'false'
  package: replica
  test: TestEntryOfAnotherHistoryIsNotAppended
  simulation: missed
- name: digest_of_repaired_entry
  file: replica/storage.go
  text: '!isNew && entry.Position() != r.log.entries[count].Position()'
  replacement: 'false'
  package: replica
  test: TestDamagedEntryIsRepairedOnlyByItsOwnVersion
  simulation: missed
- name: digest_of_replayed_entry
  file: replica/storage.go
  text: 'log.entries[index].Position() == entry.Position()'
  replacement: 'true'
  package: replica
  test: TestReplayOfAnotherVersionDiscardsLaterEntries
  simulation: missed
- name: digest_after_unidentified_loss
  file: replica/storage.go
  text: 'isChained = entry.Digest == entry.ComputeDigest(r.partition, previous.Digest)'
  replacement: 'isChained = true'
  package: replica
  test: TestUnchainedEntryIsDiscarded
  simulation: missed
- name: digest_of_damaged_entry_by_ballot
  file: replica/storage.go
  text: 'isChained := entry.Ballot == previous.Ballot'
  replacement: 'isChained := true'
  package: replica
  test: TestUnchainedEntryIsDiscarded
- name: digest_of_own_log_at_seal
  file: replica/assembly.go
  text: 'r.log.getLast() == assembly.target'
  replacement: 'true'
  package: replica
  test: TestAssemblerDiscardsALogWithAnotherDigest
- name: digest_of_assembled_log
  file: replica/assembly.go
  text: 'r.log.getLast() != assembly.target'
  replacement: 'false'
  package: replica
  test: TestAssemblerDoesNotCompleteWithAnotherHistory
- name: digest_chains
  file: proto/entry.go
  text: 'copy(buffer[:], previous[:])'
  replacement: ''
  package: replica
  test: TestDigestCoversEveryEarlierEntry
- name: digest_of_block
  file: table/verifier.go
  text: 'digest != computeDigest(v.partition, v.descriptor.ID, block, data)'
  replacement: 'digest != digest'
  package: transfer
  test: TestValidBlocksOfOtherOriginsAreRejected
  simulation: caught
- name: digest_of_block_reply
  file: transfer/reply.go
  text: 'p.file.Digest != reply.Digest'
  replacement: 'false'
  package: transfer
  test: TestReplyAboutAnotherFileIsIgnored
- name: checksum_of_log_sector
  file: wal/sector.go
  text: 'order.Uint64(sector) != xxh3.Hash(sector[8:])'
  replacement: 'false'
  package: wal
  test: TestOneBadSectorDamagesOnlyItsPayloads
- name: checksum_names_log_file
  file: wal/sector.go
  text: 'isOwn := id == 0 || r.id == 0 || id == r.id'
  replacement: 'isOwn, number := id == 0 || r.id == 0 || id == r.id, name.number'
  package: wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: checksum_names_log_sector
  file: wal/sector.go
  text: 'int(order.Uint32(sector[12:])) != index'
  replacement: 'false'
  package: wal
  test: TestOneBadSectorDamagesOnlyItsPayloads
- name: checksum_of_mirrored_file
  file: vfs/mirror.go
  text: 'binary.LittleEndian.Uint64(encoded) != computeMirrorChecksum(name, encoded)'
  replacement: 'false'
  package: vfs
  test: TestMirroredFileIgnoresAValidSectorOfAnotherVersionOrFile
- name: checksum_of_raft_payload
  file: consensus/frame_scan.go
  text: 'xxh3.Hash(content[frameHeaderSize:][:frame.Length]) != frame.PayloadChecksum'
  replacement: 'xxh3.Hash(content[frameHeaderSize:][:frame.Length]) == 0'
  package: consensus
  test: TestOneBadSectorAfterAPowerCutLosesNothing
- name: checksum_of_raft_header
  file: consensus/frame_file.go
  text: 'binary.LittleEndian.Uint64(sector) == xxh3.HashSeed(sector[checksumSize:][:length], seed)'
  replacement: 'length > 0'
  package: consensus
  test: TestOneBadSectorAfterAPowerCutLosesNothing
- name: sync_log_commit
  file: wal/commit.go
  text: 'file.Sync()'
  replacement: 'error(nil)'
  package: wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: sync_log_rename
  file: wal/catalog.go
  text: 'return l.fs.SyncDirectory(directory)'
  replacement: 'return nil'
  package: wal
  test: TestPowerCutDuringReclaimOnAFullDiskLosesNothing
- name: sync_log_directory_at_open
  file: wal/open.go
  text: 'return l.fs.SyncDirectory(directory)'
  replacement: 'return nil'
  package: wal
  test: TestIDThatOpenReturnsIsDurable
- name: sync_log_tail_at_open
  file: wal/open.go
  text: 'err := file.Sync()'
  replacement: 'err := error(nil)'
  package: wal
  test: TestRepeatedFailuresLoseNoPreparedRecord
- name: sync_log_copies_at_open
  file: wal/open.go
  text: 'return file.Sync()'
  replacement: 'return nil'
  package: wal
  test: TestRepeatedFailuresLoseNoPreparedRecord
- name: sync_log_release
  file: wal/reclaim.go
  text: 'l.fs.SyncDirectory(directory)'
  replacement: 'error(nil)'
  redundant: 'The catalog has dropped the file, and start-up deletes it under either name.'
- name: sync_log_new_file
  file: wal/space.go
  text: 'file.Sync()'
  replacement: 'error(nil)'
  package: wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: sync_table_fetch
  file: table/blocks.go
  text: 'h.store.disk.runSync(h.file.Sync)'
  replacement: 'error(nil)'
  package: transfer
  test: TestRepairIsDurable
- name: sync_table_fetch_directory
  file: table/blocks.go
  text: 's.disk.syncDirectory()'
  replacement: 'error(nil)'
  package: transfer
  test: TestFetchKeepsSyncedBlocksAcrossPowerCut
- name: sync_table_publish
  file: table/catalog.go
  text: 's.disk.syncDirectory()'
  replacement: 'error(nil)'
  package: transfer
  test: TestCompleteFilesSurvivePowerCutAtEveryStep
- name: sync_table_directory_at_open
  file: table/store.go
  text: 's.disk.fs.SyncDirectory(directory)'
  replacement: 'error(nil)'
  package: transfer
  test: TestFileFoundAfterProcessCrashSurvivesPowerCut
- name: sync_table_while_writing
  file: table/writer.go
  text: 'return w.store.disk.runSync(w.file.Sync)'
  replacement: 'return nil'
  redundant: 'It only bounds the unsynced bytes. The file gets its complete name after sync_table_at_finish.'
- name: sync_table_at_finish
  file: table/writer.go
  text: 'err := w.store.disk.runSync(w.file.Sync)'
  replacement: 'err := error(nil)'
  package: transfer
  test: TestCompleteFilesSurvivePowerCutAtEveryStep
- name: sync_atomic_file
  file: vfs/whole_file.go
  text: 'file.Sync()'
  replacement: 'error(nil)'
  package: consensus
  test: TestTermAndVoteAreDurableOnceUsed
- name: sync_atomic_rename
  file: vfs/whole_file.go
  text: 'return fileSystem.SyncDirectory(path.Dir(name))'
  replacement: "_ = path.Dir\n\treturn nil"
  package: consensus
  test: TestTermAndVoteAreDurableOnceUsed
- name: sync_os_file
  file: vfs/os_file.go
  text: 'f.useDescriptor("fdatasync", unix.Fdatasync)'
  replacement: 'nil'
  package: vfs
  test: TestSyncReachesTheKernel
- name: sync_os_directory
  file: vfs/os.go
  text: 'directory.Sync(), '
  replacement: ''
  package: vfs
  test: TestSyncReachesTheKernel
- name: sync_os_parent_directory
  file: vfs/os.go
  text: 'return syncOSDirectory(parent)'
  replacement: 'return nil'
  package: vfs
  test: TestNewDirectoryIsSyncedInItsParent
- name: sync_raft_frame
  file: consensus/frame_file.go
  text: 'err := file.Sync()'
  replacement: 'err := error(nil)'
  package: consensus
  test: TestInterruptedWriteIsAtomicAndIsNotDamage
- name: sync_raft_directory_at_open
  file: consensus/storage.go
  text: 'config.FS.SyncDirectory(directoryName)'
  replacement: 'error(nil)'
  package: consensus
  test: TestLoadSyncsTheDirectoryBeforeItCreatesAFile
- name: sync_identity_at_start
  file: node/registration.go
  text: 'n.options.FS.SyncDirectory(".")'
  replacement: 'error(nil)'
  package: incident
  test: TestPowerCutAfterCompletedRegistrationKeepsGeneration
