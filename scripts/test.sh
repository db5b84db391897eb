#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -json.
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
virtual_time='testing/synctest|testbed/simnet'
# These run on one goroutine, so the race detector would find nothing in their long simulations.
sequential='^[^ ]*/consensus/(replica|health)'
# These check the promises' deadlines of 1 and 5 s under load.
deadline='bench/(runner|checker|history) '
mapfile -t cluster_packages < <(list_packages "$cluster" "testbed/qemutest|$deadline")
mapfile -t deadline_packages < <(list_packages "$cluster" testbed/qemutest | grep -Fx -f <(list_packages "$deadline"))
mapfile -t guest_packages < <(list_packages testbed/qemutest)
mapfile -t socket_packages < <(list_packages "$socket" "$cluster|$no_socket")
mapfile -t socket_race_packages < <(list_packages "$socket" "$cluster|$no_socket|$virtual_time")
mapfile -t computation_packages < <(list_packages . "$cluster|$socket"; list_packages "$no_socket" "$cluster")
mapfile -t computation_race_packages < <(list_packages . "$cluster|$socket|$virtual_time|$sequential"; list_packages "$no_socket" "$cluster|$virtual_time")
mapfile -t virtual_time_packages < <(list_packages "$virtual_time" "$cluster" | grep -Fxv -f <(printf '%s\n' "${socket_packages[@]}"))
mapfile -t socket_virtual_time_packages < <(list_packages "$virtual_time" "$cluster" | grep -Fx -f <(printf '%s\n' "${socket_packages[@]}"))

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# All packages share one limit on the loaded clusters: see clustertest.RunInParallel.
export HOLDFAST_TEST_SLOT_DIRECTORY=$work_directory
core_count=$(nproc)
test_flags=(-count 1 -timeout 60m -p $(((core_count + 1) / 2)) "$@")

run_stage() {
  local name=$1 start=$SECONDS
  shift
  go test "${test_flags[@]}" "$@" || touch "$work_directory/failed"
  echo "test.sh: $name took $((SECONDS - start)) s" >&2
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

run_main_stages() {
  # Computations use every core, and clusters most, so the socket tests and their deadlines run between them.
  start_in_background run_stage "the computations" "${computation_packages[@]}"
  run_race_stage "the computations" "${computation_race_packages[@]}"
  wait

  # The other stages measure real time. They leave most cores idle, because a virtual machine's host can take half of them.
  # Dozens of clusters in one process stall it for longer than a leader's quorum check.
  local socket_flags=(-p $(((core_count + 7) / 8)) -parallel $((core_count >= 16 ? core_count / 8 : 2)))
  start_in_background run_race_stage "the socket tests with virtual time" -cpu 1 "${socket_virtual_time_packages[@]}"
  run_stage "the socket tests" "${socket_flags[@]}" "${socket_packages[@]}"
  run_race_stage "the socket tests" "${socket_flags[@]}" "${socket_race_packages[@]}"
  wait

  go build -buildvcs=false -o "$work_directory/holdfast" ./cmd/holdfast
  start_in_background run_race_stage "the clusters" ./internal/testbed/racetest
  HOLDFAST_TEST_BINARY=$work_directory/holdfast run_stage "the cluster tests" -parallel $(((core_count + 3) / 4)) "${cluster_packages[@]}"
  wait

  HOLDFAST_TEST_BINARY=$work_directory/holdfast run_stage "the tests of deadlines" -parallel $((core_count >= 20 ? 2 : 1)) "${deadline_packages[@]}"

  # Beside loaded clusters, an emulated guest can need more than the client's 2 s for a TLS handshake.
  # Most of these wait for a slot, which must not keep the others from starting. On a small machine, a guest needs all cores.
  HOLDFAST_TEST_BINARY=$work_directory/holdfast run_stage "the tests with guests" -parallel $((core_count >= 8 ? 2 * core_count : 1)) "${guest_packages[@]}"
}

# In Go 1.26, all timers of a synctest bubble share one context of the race detector,
# which crashes if two threads fire timers at once.
start_in_background run_race_stage "the tests in virtual time" -cpu 1 "${virtual_time_packages[@]}"
(run_main_stages) # In a subshell, wait ignores the stage above.
wait
[ ! -e "$work_directory/failed" ]
