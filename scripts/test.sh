#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -race.
set -euo pipefail
cd "$(dirname "$0")/.."

# Several packages start whole clusters, so each package gets about 8 cores.
exec go test -p $((($(nproc) + 7) / 8)) -timeout 60m "$@" ./...
