- name: running_node_learns_its_raised_generation
  file: meta/registration.go
  text: 'stored.Generation >= unknownGenerationLead'
  replacement: 'false'
  package: testing/incident
  test: TestUnheardNodeThatKeepsRunningIsAWitnessOfLaterWriteSets
