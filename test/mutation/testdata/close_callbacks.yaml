- name: close_waits_for_callbacks
  file: network/router/router.go
  text: 'defer r.waitForCallbacks()'
  replacement: ''
  package: network/router
  test: TestCloseWaitsForRunningCallbacks
