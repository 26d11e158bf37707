# Bug 282: an edited cluster file released the ports of a local cluster

**Found by** a review of all port allocation after [bug 281](released-test-ports.md). No run is known to have failed by it.

**Cause.** The registry of `salvor local` derived its reservations from the current cluster files. A file that omitted a node, or did
not parse, reserved nothing for it. The scenario `reordered_cluster_file` removes the line of a stopped node and restores it, so a
cluster that was created meanwhile could receive that node's ports.

The allocator also probed each port with a listener. A child that another goroutine forks at that moment keeps the socket listening
until its exec, and the port's owner cannot bind it until then.

**Fix.** The registry also stores the addresses that a cluster has when it is registered, until the cluster is deleted. The probe
binds without listening, so a copy of it excludes no listener.

**Tests.** `TestEditedClusterFileReleasesNoPort` and `TestOpenProbeLeavesItsPortToListener` fail without the fix.

**Cost.** One more small file for each local cluster.
