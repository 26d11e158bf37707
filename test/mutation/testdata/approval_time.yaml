- name: seal_time_is_corrected_before_the_clocks_agree
  file: meta/cluster_time.go
  text: 'state.isOutvoted(own)'
  replacement: 'false'
  package: testing/incident
  test: TestFirstSealOfALeaderIgnoresItsWrongClock
