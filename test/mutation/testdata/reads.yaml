- name: block_hash_is_compared
  file: storage/table/block_hashes.go
  text: "== xxh3.Hash(content)"
  replacement: "!= xxh3.Hash(nil)"
  package: storage/table
  test: TestLookupRefusesStaleAndMisdirectedBlocks
- name: lost_page_fails_its_keys
  file: storage/table/verifier.go
  text: " && !v.entry.hasHadDamage.Load()"
  replacement: ""
  package: storage/table
  test: TestKeysBelowALostPageFailOnceItIsKnown
- name: skipped_filter_excludes_keys_of_a_bad_block
  file: storage/table/read.go
  text: "AsCorruption(err) == nil {"
  replacement: "true {"
  package: storage/table
  test: TestBadBlockSparesTheKeysThatASkippedFilterExcludes
- name: oldest_filters_evict_no_busier_ones
  file: storage/table/cache.go
  text: " && oldest.usedAt < since"
  replacement: " && oldest != nil"
  package: storage/table
  test: TestLookupTakesTwoReadsIfOnlyTheNewerFiltersFit
- name: cached_lookup_opens_no_file
  file: storage/table/cursor.go
  text: "if c.mode == readCached {"
  replacement: "if false {"
  package: storage/table
  test: TestCachedLookupPerformsNoIO
- name: bad_block_invalidates_cached_data_blocks
  file: storage/table/handle.go
  text: 'h.store.cache.invalidateDataBlocks(h.descriptor.Digest)'
  replacement: ''
  package: storage/engine
  test: TestApprovalDeletesExactlyTheKeysThatFailAlthoughTheyWereCached
