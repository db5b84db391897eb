#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -json. See journal/test-schedule.md.
set -euo pipefail
cd "$(dirname "$0")/.."

# list_packages prints the packages whose tests import something that matches $1, and nothing that matches $2.
list_packages() {
  grep -E "$1" <<<"$imports" | grep -Ev "${2:-^$}" | cut -d ' ' -f 1
}
imports=$(go list -f '{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}} ' ./...)
# Controllers, Open vSwitch or QEMU as processes.
cluster='testbed/(cluster|qemu)test|bench/ovstest'
# Real sockets and real time, within the test process. The view's tests only parse addresses.
socket=' net(/http)? ' no_socket='testbed/sim|^[^ ]*/view '
synctest='testing/synctest|testbed/simnet'
# These run on one goroutine, so the race detector would find nothing in their long simulations.
sequential='^[^ ]*/consensus/(replica|health)'
# These check the promises' deadlines of 1 and 5 s under load.
deadline='bench/(runner|checker|history) '
mapfile -t cluster_packages < <(list_packages "$cluster" "testbed/qemutest|$deadline")
mapfile -t deadline_packages < <(list_packages "$cluster" testbed/qemutest | grep -Fx -f <(list_packages "$deadline"))
mapfile -t guest_packages < <(list_packages testbed/qemutest)
mapfile -t socket_packages < <(list_packages "$socket" "$cluster|$no_socket")
mapfile -t socket_race_packages < <(list_packages "$socket" "$cluster|$no_socket|$synctest")
mapfile -t computation_packages < <(list_packages . "$cluster|$socket"; list_packages "$no_socket" "$cluster")
mapfile -t computation_race_packages < <(list_packages . "$cluster|$socket|$synctest|$sequential"; list_packages "$no_socket" "$cluster|$synctest")
mapfile -t synctest_packages < <(list_packages "$synctest" "$cluster" | grep -Fxv -f <(printf '%s\n' "${socket_packages[@]}"))
mapfile -t socket_synctest_packages < <(list_packages "$synctest" "$cluster" | grep -Fx -f <(printf '%s\n' "${socket_packages[@]}"))

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# All packages share the limits on clusters and guests: see package slot.
export HOLDFAST_TEST_SLOT_DIRECTORY=$work_directory
core_count=$(nproc)
test_flags=(-count 1 -timeout 80m -p $(((core_count + 1) / 2)) "$@")

run_command() {
  local name=$1 start=$SECONDS
  shift
  "$@" | tee "$work_directory/$name.log" || mv "$work_directory/$name.log" "$work_directory/$name.failed"
  echo "test.sh: $name took $((SECONDS - start)) s, and ended at $SECONDS s" >&2
}

# report_failures repeats the failed assertions without the daemons' logs around them, and fails if a stage has failed.
report_failures() {
  local output exit_code=0
  for output in "$work_directory"/*.failed; do
    [ -e "$output" ] || continue
    echo "test.sh: $(basename "$output" .failed) failed:"
    grep -E '^ *--- FAIL|^(FAIL|panic:|E  )|Error Trace:|(Error|Messages|expected|actual) *:' "$output" | cut -c 1-300 || true
    exit_code=1
  done >&2
  return $exit_code
}

run_stage() {
  run_command "$1" go test "${test_flags[@]}" "${@:2}"
}

# The race detector costs up to ten times the CPU, and -short gives it fewer seeds.
run_race_stage() {
  run_stage "$1 with the race detector" -race -short "${@:2}"
}

# start_in_background waits for the command on a small machine.
start_in_background() {
  "$@" &
  ((core_count >= 16)) || wait
}

# lower_priority lets the stages that measure real time preempt this subshell's.
lower_priority() {
  renice --priority 19 --pid $BASHPID >/dev/null
  "$@"
}

build_programs() {
  go build -buildvcs=false -o "$work_directory/holdfast" ./cmd/holdfast
  # Compile the tests of real time now, so that no compiler competes with them.
  go test -exec true "${socket_packages[@]}" "${cluster_packages[@]}" "${deadline_packages[@]}" "${guest_packages[@]}" >/dev/null
  go test -exec true -race "${socket_race_packages[@]}" "${socket_synctest_packages[@]}" ./internal/testbed/racetest >/dev/null
}

run_socket_and_cluster_stages() {
  # Dozens of clusters in one process stall it for longer than a leader's quorum check.
  local socket_flags=(-p $(((core_count + 7) / 8)) -parallel $((core_count >= 16 ? core_count / 8 : 2)))
  run_stage "the socket tests" "${socket_flags[@]}" "${socket_packages[@]}"
  run_stage "the client on several threads" ./client -real-time
  run_race_stage "the socket tests" "${socket_flags[@]}" "${socket_race_packages[@]}"
  run_race_stage "the socket tests with synctest" -cpu 1 "${socket_synctest_packages[@]}"
  run_stage "the cluster tests" -p 2 -parallel $(((core_count + 7) / 8)) "${cluster_packages[@]}"
  HOLDFAST_TEST_BINARY='' run_race_stage "the clusters" ./internal/testbed/racetest
}

run_stages_beside_guests() {
  start_in_background run_stage "the tests of deadlines" -parallel $((core_count >= 10 ? core_count / 10 : 1)) "${deadline_packages[@]}"
  start_in_background run_socket_and_cluster_stages
  start_in_background run_command "the tests of the Neutron driver" integrations/neutron/test.sh
  wait
  touch "$work_directory/guest-is-exclusive"
}

run_main_stages() {
  start_in_background run_stage "the computations" "${computation_packages[@]}"
  build_programs
  wait

  # These measure real time. Most of their tests wait for a slot, which must not keep the others from starting.
  export HOLDFAST_TEST_BINARY=$work_directory/holdfast
  start_in_background run_stages_beside_guests
  # On a small machine, a guest needs all cores.
  run_stage "the tests with guests" -parallel $((core_count >= 8 ? 2 * core_count : 1)) "${guest_packages[@]}"
  wait
}

start_in_background lower_priority run_race_stage "the computations" "${computation_race_packages[@]}"
# In Go 1.26, all timers of a synctest bubble share one context of the race detector,
# which crashes if two threads fire timers at once.
start_in_background lower_priority run_race_stage "the tests with synctest" -cpu 1 "${synctest_packages[@]}"
(run_main_stages) # In a subshell, wait ignores the stages above.
wait
report_failures
