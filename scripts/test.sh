#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -json.
set -euo pipefail
cd "$(dirname "$0")/.."

# list_packages prints the packages of one kind, by what their tests import:
#   cluster      controllers, Open vSwitch or QEMU as processes
#   socket       real sockets and real time, within the test process
#   computation  neither, or a simulation in virtual time
list_packages() {
  go list -f '{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}} ' ./... |
    awk -v kind="$1" '
      (/testbed\/(cluster|ovs|qemu)test/ ? "cluster" : / net(\/http)? / && !/testbed\/sim/ ? "socket" : "computation") == kind { print $1 }'
}
mapfile -t cluster_packages < <(list_packages cluster)
mapfile -t socket_packages < <(list_packages socket)
mapfile -t computation_packages < <(list_packages computation)
# These run on one goroutine, so the race detector would find nothing in their long simulations.
mapfile -t concurrent_packages < <(list_packages computation | grep -Ev '/consensus/(replica|health)')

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

run_socket_stages() {
  run_stage "the socket tests" "${socket_packages[@]}"
  run_race_stage "the socket tests" "${socket_packages[@]}" ./internal/testbed/racetest
}

# Computations use every core, so they end before the tests with deadlines in real time begin.
start_in_background run_stage "the computations" "${computation_packages[@]}"
run_race_stage "the computations" "${concurrent_packages[@]}"
wait

go build -buildvcs=false -o "$work_directory/holdfast" ./cmd/holdfast
start_in_background run_socket_stages
# Most of these wait for a slot, which must not keep the others from starting. On a small machine, a QEMU guest needs all cores.
parallel_count=$((core_count >= 8 ? 2 * core_count : 1))
HOLDFAST_TEST_BINARY=$work_directory/holdfast run_stage "the cluster tests" -parallel $parallel_count "${cluster_packages[@]}"
wait
[ ! -e "$work_directory/failed" ]
