- name: digest_of_accepted_entry
  file: node/replica/storage.go
  text: 'entry.Digest != entry.ComputeDigest(r.partition, previous.Digest)'
  replacement: 'false'
  package: node/replica
  test: TestEntryOfAnotherHistoryIsNotAppended
  simulation: missed
- name: digest_of_repaired_entry
  file: node/replica/storage.go
  text: '!isNew && entry.Position() != r.log.entries[count].Position()'
  replacement: 'false'
  package: node/replica
  test: TestDamagedEntryIsRepairedOnlyByItsOwnVersion
  simulation: missed
- name: digest_of_replayed_entry
  file: node/replica/storage.go
  text: 'log.entries[index].Position() == entry.Position()'
  replacement: 'true'
  package: node/replica
  test: TestReplayOfAnotherVersionDiscardsLaterEntries
  simulation: missed
- name: digest_after_unidentified_loss
  file: node/replica/storage.go
  text: 'isChained = entry.Digest == entry.ComputeDigest(r.partition, previous.Digest)'
  replacement: 'isChained = true'
  package: node/replica
  test: TestUnchainedEntryIsDiscarded
  simulation: caught
- name: digest_of_damaged_entry_by_ballot
  file: node/replica/storage.go
  text: 'isChained := entry.Ballot == previous.Ballot'
  replacement: 'isChained := true'
  package: node/replica
  test: TestUnchainedEntryIsDiscarded
- name: digest_of_own_log_at_seal
  file: node/replica/clip.go
  text: 'count >= 0 && r.record.ConflictsWithSeal(r.log.getPrefixPosition(count))'
  replacement: 'false'
  package: node/replica
  test: TestCopyWithoutARoleDiscardsALogWithAnotherDigest
- name: digest_of_donation_at_seal
  file: node/replica/assembly.go
  text: 'r.log.getLast() == assembly.target'
  replacement: 'true'
  package: node/replica
  test: TestAssemblerDiscardsADonationThatEndsWithAnotherDigest
- name: digest_of_assembled_log
  file: node/replica/assembly.go
  text: 'r.log.getLast() != assembly.target'
  replacement: 'false'
  package: node/replica
  test: TestAssemblerDoesNotCompleteWithAnotherHistory
- name: digest_chains
  file: model/entry.go
  text: 'copy(buffer[:], previous[:])'
  replacement: ''
  package: node/replica
  test: TestDigestCoversEveryEarlierEntry
- name: digest_of_block
  file: storage/table/verifier.go
  text: 'expected != computeDigest(v.partition, v.descriptor.ID, block, data)'
  replacement: 'expected != expected'
  package: storage/transfer
  test: TestValidBlocksOfOtherOriginsAreRejected
  simulation: caught
- name: digest_of_block_reply
  file: storage/transfer/reply.go
  text: 'p.file.Digest != reply.Digest'
  replacement: 'false'
  package: storage/transfer
  test: TestReplyAboutAnotherFileIsIgnored
- name: checksum_of_log_sector
  file: storage/wal/sector.go
  text: 'order.Uint64(sector) != xxh3.Hash(sector[8:])'
  replacement: 'false'
  package: storage/wal
  test: TestOneBadSectorDamagesOnlyItsPayloads
- name: checksum_names_log_file
  file: storage/wal/sector.go
  text: 'isOwn := id == 0 || r.id == 0 || id == r.id'
  replacement: 'isOwn, number := id == 0 || r.id == 0 || id == r.id, name.number'
  package: storage/wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: checksum_names_log_sector
  file: storage/wal/sector.go
  text: 'int(order.Uint32(sector[12:])) != index'
  replacement: 'false'
  package: storage/wal
  test: TestOneBadSectorDamagesOnlyItsPayloads
- name: checksum_of_mirrored_file
  file: storage/vfs/mirror.go
  text: 'binary.LittleEndian.Uint64(encoded) != computeMirrorChecksum(name, encoded)'
  replacement: 'false'
  package: storage/vfs
  test: TestMirroredFileIgnoresAValidSectorOfAnotherVersionOrFile
- name: checksum_of_raft_payload
  file: meta/consensus/frame_scan.go
  text: 'xxh3.Hash(content[frameHeaderSize:][:frame.Length]) != frame.PayloadChecksum'
  replacement: 'xxh3.Hash(content[frameHeaderSize:][:frame.Length]) == 0'
  package: meta/consensus
  test: TestOneBadSectorAfterAPowerCutLosesNothing
- name: checksum_of_raft_header
  file: meta/consensus/frame_file.go
  text: 'binary.LittleEndian.Uint64(sector) == xxh3.HashSeed(sector[checksumSize:][:length], seed)'
  replacement: 'length > 0'
  package: meta/consensus
  test: TestHeaderWithAnyFlippedByteIsInvalid
- name: sync_log_commit
  file: storage/wal/commit.go
  text: 'return file.Sync()'
  replacement: 'return nil'
  package: storage/wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: sync_log_rename
  file: storage/wal/catalog.go
  text: 'return l.fs.SyncDirectory(directory)'
  replacement: 'return nil'
  package: storage/wal
  test: TestPowerCutDuringReclaimOnAFullDiskLosesNothing
- name: sync_log_directory_at_open
  file: storage/wal/open.go
  text: 'return l.fs.SyncDirectory(directory)'
  replacement: 'return nil'
  package: storage/wal
  test: TestIDThatOpenReturnsIsDurable
- name: sync_log_tail_at_open
  file: storage/wal/open.go
  text: 'err := file.Sync()'
  replacement: 'err := error(nil)'
  package: storage/wal
  test: TestRepeatedFailuresLoseNoPreparedRecord
- name: sync_log_copies_at_open
  file: storage/wal/open.go
  text: 'return file.Sync()'
  replacement: 'return nil'
  package: storage/wal
  test: TestRepeatedFailuresLoseNoPreparedRecord
- name: sync_log_release
  file: storage/wal/reclaim.go
  text: 'l.fs.SyncDirectory(directory)'
  replacement: 'error(nil)'
  redundant: 'The catalog has dropped the file, and start-up deletes it under either name.'
- name: sync_log_new_file
  file: storage/wal/space.go
  text: 'file.Sync()'
  replacement: 'error(nil)'
  package: storage/wal
  test: TestPowerCutAtEveryStepLosesNoPreparedRecord
- name: sync_table_fetch
  file: storage/table/blocks.go
  text: 'h.store.disk.runSync(h.file.Sync)'
  replacement: 'error(nil)'
  package: storage/transfer
  test: TestRepairIsDurable
- name: sync_table_fetch_directory
  file: storage/table/blocks.go
  text: 's.disk.syncDirectory()'
  replacement: 'error(nil)'
  package: storage/transfer
  test: TestFetchKeepsSyncedBlocksAcrossPowerCut
- name: sync_table_publish
  file: storage/table/catalog.go
  text: 's.disk.syncDirectory()'
  replacement: 'error(nil)'
  package: storage/transfer
  test: TestCompleteFilesSurvivePowerCutAtEveryStep
- name: sync_table_directory_at_open
  file: storage/table/store.go
  text: 's.disk.fs.SyncDirectory(directory)'
  replacement: 'error(nil)'
  package: storage/transfer
  test: TestFileFoundAfterProcessCrashSurvivesPowerCut
- name: sync_table_while_writing
  file: storage/table/writer.go
  text: 'return w.store.disk.runSync(w.file.Sync)'
  replacement: 'return nil'
  redundant: 'It only bounds the unsynced bytes. The file gets its complete name after sync_table_at_finish.'
- name: sync_table_at_finish
  file: storage/table/writer.go
  text: 'err := w.store.disk.runSync(w.file.Sync)'
  replacement: 'err := error(nil)'
  package: storage/transfer
  test: TestCompleteFilesSurvivePowerCutAtEveryStep
- name: sync_atomic_file
  file: storage/vfs/whole_file.go
  text: 'file.Sync()'
  replacement: 'error(nil)'
  package: meta/consensus
  test: TestTermAndVoteAreDurableOnceUsed
- name: sync_atomic_rename
  file: storage/vfs/whole_file.go
  text: 'return fileSystem.SyncDirectory(path.Dir(name))'
  replacement: "_ = path.Dir\n\treturn nil"
  package: meta/consensus
  test: TestTermAndVoteAreDurableOnceUsed
- name: sync_os_file
  file: storage/vfs/os_file.go
  text: 'f.useDescriptor("fdatasync", unix.Fdatasync)'
  replacement: 'nil'
  package: storage/vfs
  test: TestSyncReachesTheKernel
- name: sync_os_directory
  file: storage/vfs/os.go
  text: 'directory.Sync(), '
  replacement: ''
  package: storage/vfs
  test: TestSyncReachesTheKernel
- name: sync_os_parent_directory
  file: storage/vfs/os.go
  text: 'return syncOSDirectory(parent)'
  replacement: 'return nil'
  package: storage/vfs
  test: TestNewDirectoryIsSyncedInItsParent
- name: sync_raft_frame
  file: meta/consensus/frame_file.go
  text: 'err := file.Sync()'
  replacement: 'err := error(nil)'
  package: meta/consensus
  test: TestInterruptedWriteIsAtomicAndIsNotDamage
- name: sync_raft_directory_at_open
  file: meta/consensus/storage.go
  text: 'config.FS.SyncDirectory(directoryName)'
  replacement: 'error(nil)'
  package: meta/consensus
  test: TestLoadSyncsTheDirectoryBeforeItCreatesAFile
- name: sync_identity_at_start
  file: node/registration.go
  text: 'n.options.FS.SyncDirectory(".")'
  replacement: 'error(nil)'
  package: testing/incident
  test: TestPowerCutAfterCompletedRegistrationKeepsGeneration
