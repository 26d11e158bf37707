# shellcheck shell=bash
# Defines the lanes. A lane is a function run_NAME_lane, which has core_count cores.

# The tests of these lanes wait in real time, so each lane has its cores to itself. An entry is NAME:CORE_COUNT. The lanes
# start as cores become free, the earlier ones first, so the list begins with the longest.
readonly realtime_lanes=(overload:4 race_processes:8 promises:12 realtime_mutants:4 race_tools:4 upgrade:12 race_drills:8)
# The results of these lanes do not depend on their speed. They run at once, on the CPU time that the other lanes leave.
readonly background_lanes=(mutants simulations race static)
# This lane mixes both kinds of tests, so it runs last and alone.
readonly final_lane=tests

readonly last_release=e2314da2
# Packages that have no goroutines or only drive other processes, in which the race detector can find nothing.
readonly sequential_packages='/(spec|test/(clients|kernel|mutation|runbook|upgrade)|model|config|wire|node|replica|state|planner|report|placement|recovery|damage|incident|sim)$'
# Packages whose race tests or seeds have a lane of their own. Those of the first list wait in real time.
readonly cluster_packages='/(drill|test/(clients|kernel|process|promises|runbook|upgrade|writes))$'
readonly simulation_packages='/(incident|sim)$'
# The other packages that wait in real time. Any further package must use simulated time.
readonly tool_packages='/(bench/.*|credentials|discovery|porttest|resolver|resp|transport|cli|web|platform/.*|objectstore|fault|load|local)$'

# run_setup_lane precedes all lanes. It installs the tools and fills the build cache.
run_setup_lane() {
	run_step go mod download
	run_step install_debian_packages &
	{
		run_step install_conda_package minio s3 minio-server
		run_step install_conda_package valkey-server valkey 'valkey-server>=9'
		run_step install_conda_package prometheus prometheus 'prometheus>=2.34'
	} &
	run_step install_linter &
	run_step compile_tests &
	run_step compile_tests -race &
	run_step env CGO_ENABLED=0 go build -o bin/salvor ./cmd/salvor &
	wait
	# These write into the source tree, so nothing may read it meanwhile.
	run_step test/clients/testdata/install
	run_step check_generated_code
}

run_static_lane() {
	run_step check_format
	run_step go vet ./...
	run_step golangci-lint run ./...
}

# run_tests_lane runs the README's test command. GOMAXPROCS limits both the packages that run at once and the threads of each.
run_tests_lane() {
	run_step configure_kernel_tests
	run_step env GOMAXPROCS=$(((core_count + 2) / 3)) go test ./... -timeout 1h
}

# run_simulations_lane runs all seeds, of which `go test ./...` runs a sample.
run_simulations_lane() {
	run_step test_matching_packages "$simulation_packages" '^$' -run .
}

run_race_lane() {
	run_step test_race_in_shards internal/meta/consensus &
	run_step test_race_in_shards internal/server &
	run_step test_matching_packages . "$sequential_packages|$cluster_packages|$tool_packages|/(consensus|server)$" -race -p $(((core_count + 2) / 3))
	wait
}

run_mutants_lane() {
	run_step go test ./test/mutation -apply -run Guard -skip-packages "$cluster_packages|$tool_packages" -parallel $(((core_count + 1) / 2)) -timeout 1h
}

run_realtime_mutants_lane() {
	run_step go test ./test/mutation -apply -run Guard -packages "$cluster_packages|$tool_packages" -timeout 1h
}

run_race_processes_lane() {
	run_step go test ./test/process ./test/promises ./test/writes -race -p 1 -timeout 1h
}

run_race_drills_lane() {
	run_step test_in_new_session ./internal/tools/drill -race -timeout 1h
}

run_race_tools_lane() {
	run_step test_matching_packages "$tool_packages" "$sequential_packages" -race -p 2
}

run_upgrade_lane() {
	run_step test_rolling_upgrade
}

run_promises_lane() {
	run_step go test ./test/promises -short -duration 1ms -clusters $(((core_count + 1) / 2)) -timeout 1h
}

# run_overload_lane starves real processes on purpose, with a busy loop for each core.
run_overload_lane() {
	local busy_loops=()
	while ((${#busy_loops[@]} < core_count)); do
		while :; do :; done &
		busy_loops+=($!)
	done
	run_step test_in_new_session ./internal/tools/drill -timeout 1h
	run_step go test ./test/writes -timeout 1h
	kill "${busy_loops[@]}"
}

# compile_tests compiles every package and its tests with the given build flags, and links nothing.
compile_tests() {
	go list "$@" -export -test ./... >/dev/null
}

check_format() {
	local unformatted
	unformatted=$(gofmt -l .) || return
	if [[ -n $unformatted ]]; then
		printf 'Run gofmt -w on:\n%s\n' "$unformatted"
		return 1
	fi
}

hash_sources() {
	find . -name '*.go' -print0 | sort -z | xargs -0 sha256sum
}

check_generated_code() {
	local before
	before=$(hash_sources)
	go generate ./... || return
	if ! diff <(echo "$before") <(hash_sources); then
		echo 'go generate changed these files; commit them.'
		return 1
	fi
}

# The tests of test/kernel skip only on a machine that cannot run them.
configure_kernel_tests() {
	if ((EUID == 0)) && { true <>/dev/fuse && losetup --find && unshare --mount true; } &>/dev/null; then
		export SALVOR_REQUIRE_KERNEL=1
	else
		echo '== test/kernel skips: it needs root, /dev/fuse, a loop device and a mount namespace.'
	fi
}

test_rolling_upgrade() {
	if git cat-file -e "$last_release^{commit}" 2>/dev/null; then
		go test ./test/upgrade -run TestRollingUpgrade -rolling -timeout 1h
	else
		echo "== The rolling upgrade is not tested: it needs commit $last_release in the history."
	fi
}

# test_race_in_shards runs each test of a package in a process of its own, since simulated time has one thread under the race detector.
test_race_in_shards() (
	set -o pipefail
	local binary=$TMPDIR/${1##*/}.race.test
	go test -race -c -o "$binary" "./$1" && cd "$1" &&
		"$binary" -test.list '^(Test|Fuzz)' | xargs -P $(((core_count + 3) / 4)) -I NAME "$binary" -test.run '^NAME$' -test.timeout 1h | sed '/^PASS$/d'
)

# test_in_new_session is `go test` for tests whose servers have a session each. The scheduler gives each session one share, and
# their load generator would otherwise divide its share with all other lanes.
test_in_new_session() {
	setsid --wait go test "$@"
}

# test_matching_packages tests the packages whose import paths match the first regular expression, and not the second.
# The other arguments are flags of `go test`.
test_matching_packages() {
	local packages
	mapfile -t packages < <(go list ./... | grep -E "$1" | grep -Ev "$2")
	go test "${packages[@]}" -timeout 1h "${@:3}"
}
