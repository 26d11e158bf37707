// Package upgrade starts the current binary on golden directories: the data of whole clusters, as the released commit
// 96aa0f9 wrote it. It imports no other package of this module.
//
//	go test ./test/upgrade
//	go test ./test/upgrade -run TestGenerateGoldenDirectories -generate
//
// Each testdata/*.tar.zst holds a cluster file, NAME/data of each process, and expected.json. The second command builds
// the released commit from the repository's history, writes the archives with it, and requires the released binary to
// pass the same checks. It needs git, tar and unshare. Never regenerate an archive to make a test pass.
package upgrade
