- name: restored_loss_may_precede_the_bootstrap
  file: meta/diagnosis/loss_end.go
  text: ' && s.State.Definition.GetRestoreSource() == nil'
  replacement: ''
  package: testing/incident
  test: TestLossWindowOfARestoredPartitionIncludesTheWritesOfItsSource
