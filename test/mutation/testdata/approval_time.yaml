- name: seal_time_is_corrected_before_the_clocks_agree
  file: meta/clustertime/wall_time.go
  text: 'k.isOutvoted(own)'
  replacement: 'false'
  package: testing/incident
  test: TestFirstSealOfALeaderIgnoresItsWrongClock
