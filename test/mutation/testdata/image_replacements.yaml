- name: replacement_needs_one_branch
  file: meta/restore_images.go
  text: 'images[node] || isReplacementOfOtherBranch('
  replacement: 'images[node] || false && isReplacementOfOtherBranch('
  package: testing/incident
  test: TestRebuildFindsDisksThatReplacedARunOfBothBranches
- name: returned_replacement_needs_one_branch
  file: meta/restore_images.go
  text: 'if isReplacementOfOtherBranch('
  replacement: 'if false && isReplacementOfOtherBranch('
  package: testing/incident
  test: TestRebuildFindsDisksThatReplacedARunOfBothBranches
- name: returned_disk_exposes_a_replacement
  file: meta/restore_replacements.go
  text: '!disk.IsImage &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestRebuildFindsDisksThatReplacedARunOfBothBranches
- name: halted_log_exposes_a_replacement
  file: meta/restore_replacements.go
  text: 'return true'
  replacement: 'return false'
  package: testing/incident
  test: TestRebuildFindsDisksThatReplacedARunOfBothBranches
- name: seen_replacement_exposes_no_disk
  file: meta/restore_replacements.go
  text: ' || slices.Contains(source.FormerDisks, replaced)'
  replacement: ''
  package: testing/incident
  test: TestRebuildHearsADiskThatWasReplacedBeforeTheBackup
- name: definition_retains_short_disks
  file: meta/retained_state.go
  text: 'retained.ShortDisks = append(retained.ShortDisks, kept)'
  replacement: ''
  package: testing/incident
  test: TestRebuildFindsShortLogsThatARestoredServiceReplaced
- name: seen_short_disk_exposes_no_disk
  file: meta/restore_replacements.go
  text: 'slices.Contains(source.ShortDisks, replaced)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildHearsAShortLogThatWasReplacedBeforeTheBackup
- name: halted_log_exposes_an_empty_disk
  file: meta/restore_images.go
  text: 'mayBeRegisteredSince := l.state.Contains(dump.Newest)'
  replacement: 'mayBeRegisteredSince := false'
  package: meta
  test: TestEmptyDiskThatTheHaltedServiceRegisteredIsAnImage
