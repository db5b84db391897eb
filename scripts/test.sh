#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -json.
set -euo pipefail
cd "$(dirname "$0")/.."

# A package is of the kind "cluster" if its tests start controllers, Open vSwitch or QEMU.
list_packages() {
  go list -f '{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}}' ./... |
    awk -v kind="$1" '(/testbed\/(cluster|ovs|qemu)test/ ? "cluster" : "in-process") == kind { print $1 }'
}
mapfile -t in_process_packages < <(list_packages in-process)
mapfile -t cluster_packages < <(list_packages cluster)

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# All packages share one limit on the loaded clusters: see clustertest.RunInParallel.
export HOLDFAST_TEST_SLOT_DIRECTORY=$work_directory
core_count=$(nproc)
test_flags=(-count 1 -timeout 60m -p $(((core_count + 1) / 2)) "$@")

exit_code=0
run_stage() {
  local name=$1 start=$SECONDS
  shift
  "$@" || exit_code=1
  echo "test.sh: the $name took $((SECONDS - start)) s" >&2
}

# The stages do not overlap. Simulations use every core, and a cluster has
# deadlines in real time, which it misses if it has to wait for a core.
run_stage "in-process tests" go test "${test_flags[@]}" "${in_process_packages[@]}"
go build -buildvcs=false -o "$work_directory/holdfast" ./cmd/holdfast
HOLDFAST_TEST_BINARY=$work_directory/holdfast run_stage "cluster tests" go test "${test_flags[@]}" "${cluster_packages[@]}"
# The race detector costs up to ten times the CPU, so this stage repeats fewer seeds.
run_stage "race detector's tests" go test -race -short "${test_flags[@]}" "${in_process_packages[@]}" ./internal/testbed/racetest
exit $exit_code
