- name: s3_absence_needs_a_listing
  file: storage/archive/objectstore/s3.go
  text: 'case index < 0:'
  replacement: 'case true:'
  package: storage/archive/objectstore
  test: TestFailedReadOfAListedObjectIsNoDamage
- name: s3_reply_answers_its_request
  file: storage/archive/objectstore/s3.go
  text: 'checkedTransport{transport}'
  replacement: 'transport'
  package: storage/archive/objectstore
  test: TestPageOfAProxyIsNoListingAndNoUpload
- name: verify_removes_no_listed_object_as_missing
  file: storage/archive/verify.go
  text: 'remaining.hasObject(problem.Name)'
  replacement: 'false'
  package: storage/archive
  test: TestFailedReadMakesNoIntactObjectRemovable
- name: verify_removes_no_unreadable_object
  file: storage/archive/verify.go
  text: '!errors.Is(problem.Err, ErrUnreadable)'
  replacement: 'true'
  package: storage/archive
  test: TestFailedReadMakesNoIntactObjectRemovable
