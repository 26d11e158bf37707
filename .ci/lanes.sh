# shellcheck shell=bash
# Defines the lanes. A lane is a function run_NAME_lane, which has core_count cores to itself.

# A stage is a list of NAME:CORE_COUNT, and starts when the previous one has ended. The lanes that compute, compile
# or link much do not run beside those whose clusters must answer in time.
readonly stages=(
	'mutants:12 simulations:10 race:8 static:2'
	'tests:32'
	'race_processes:16 race_servers:16'
	'promises:12 upgrade:16 overload:4'
)

readonly last_release=e2314da2
# Packages that have no goroutines or only drive other processes, in which the race detector can find nothing.
readonly sequential_packages='/(spec|test/(clients|kernel|mutation|upgrade)|model|config|wire|node|replica|state|planner|report|placement|recovery|damage|incident|sim)$'
# Packages whose tests wait in real time, for other processes or for servers in their own process.
readonly process_packages='/(drill|local|test/(process|promises|runbook|writes))$'
readonly server_packages='/(client|consensus|network/.*|operator/.*|platform/.*|server|objectstore|fault|load)$'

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

# run_tests_lane runs the README's test command. The simulations yield the CPU to the other packages, so they get a longer timeout.
# GOMAXPROCS limits both the packages that run at once and the threads of each.
run_tests_lane() {
	run_step configure_kernel_tests
	run_step env GOMAXPROCS=$(((core_count + 2) / 3)) go test ./... -timeout 1h
}

# run_simulations_lane runs all seeds, of which `go test ./...` runs a sample.
run_simulations_lane() {
	run_step go test ./internal/testing/incident ./internal/testing/sim -run . -timeout 1h
}

run_race_lane() {
	run_step test_concurrent_packages $(((core_count + 1) / 2)) --invert-match "$process_packages|$server_packages"
}

# These two lanes run one package at a time, so that no other package delays its timers and replies.
run_race_processes_lane() {
	run_step test_concurrent_packages 1 "$process_packages"
}

run_race_servers_lane() {
	run_step test_concurrent_packages 1 "$server_packages"
}

run_upgrade_lane() {
	run_step test_rolling_upgrade
}

run_promises_lane() {
	run_step go test ./test/promises -short -duration 1ms -clusters $(((core_count + 1) / 2)) -timeout 1h
}

run_mutants_lane() {
	run_step go test ./test/mutation -apply -timeout 1h
}

# run_overload_lane starves real processes on purpose, with a busy loop for each core.
run_overload_lane() {
	local busy_loops=()
	while ((${#busy_loops[@]} < core_count)); do
		while :; do :; done &
		busy_loops+=($!)
	done
	# The scheduler gives each session one share. Each of the drills' 130 processes has a session, so their load generator needs one too.
	run_step setsid --wait go test ./internal/tools/drill -timeout 1h
	run_step go test -p 2 ./internal/meta/consensus ./internal/server ./test/writes -timeout 1h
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

# test_concurrent_packages runs package_count packages at a time under the race detector. The other arguments select them, as for grep -E.
test_concurrent_packages() {
	local package_count=$1
	shift
	go list ./... | grep -Ev "$sequential_packages" | grep -E "$@" | xargs go test -race -p "$package_count" -timeout 1h
}
