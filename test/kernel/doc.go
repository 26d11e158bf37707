// Package kernel checks the fault layer's page cache model, and Salvor itself, against Linux: ext4 and XFS on a
// loop device over a FUSE file that fails chosen reads and writes.
//
// The tests need root, /dev/fuse, loop devices and the Debian packages e2fsprogs, xfsprogs, mount and util-linux,
// and skip otherwise. With SALVOR_REQUIRE_KERNEL=1 they fail instead of skipping.
//
// They run in a private mount namespace, with loop devices that detach at unmount and with FUSE servers that end
// with the test process. So even a killed run leaves no mount and no loop device.
package kernel
