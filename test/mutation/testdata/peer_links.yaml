- name: link_switch_awaits_the_echo
  file: network/transport/peer_link_linux.go
  text: 'linkSwitching, l.conn, inbound, &Conn{}'
  replacement: 'linkAdopted, nil, nil, inbound'
  package: network/transport
  test: TestSwitchToOneConnectionKeepsTheOrder
- name: link_offer_names_its_sender
  file: network/transport/peer_link_linux.go
  text: ' && control.SenderRun == link.options.PeerRun'
  replacement: ''
  package: network/transport
  test: TestOfferHoldsOnlyBetweenItsRuns
- name: link_offer_names_its_receiver
  file: network/transport/peer_link_linux.go
  text: ' && control.ReceiverRun == link.options.OwnRun'
  replacement: ''
  package: network/transport
  test: TestOfferHoldsOnlyBetweenItsRuns
- name: link_needs_its_own_dial
  file: network/transport/peer_link_linux.go
  text: 'case l.state == linkDialed:'
  replacement: 'case l.state == linkIdle: l.state, l.conn = linkAdopted, inbound; case l.state == linkDialed:'
  package: network/transport
  test: TestPeerThatAcceptsNoConnectionIsUnreachable
