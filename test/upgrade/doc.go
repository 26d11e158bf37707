// Package upgrade tests the upgrades from the released commits 96aa0f9, 877d2b1, 56ceeca, 3dd9de4 and e2314da2.
//
//	go test ./test/upgrade
//	go test ./test/upgrade -run TestRollingUpgrade -rolling
//	go test ./test/upgrade -run TestGenerateGoldenDirectories -generate COMMIT
//
// The first command starts the current binary on golden directories. Each testdata/COMMIT/*.tar.zst holds a whole cluster
// as that commit wrote it: a cluster file, NAME/data of each process, and expected.json.
//
// The other two build a released commit from the repository's history, and need git and tar. The second runs e2314da2
// beside the current binary under load. The third writes the archives, and requires the released binary to pass the same
// checks. It needs unshare too. Never regenerate an archive to make a test pass.
package upgrade
