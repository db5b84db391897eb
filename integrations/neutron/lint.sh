#!/usr/bin/env bash
# Checks the style of all Python files, and the types of the package.
set -euo pipefail
cd "$(dirname "$0")"
PATH=$PWD/.tools/bin:$PATH

exit_code=0
ruff check --no-cache . || exit_code=1
ruff format --no-cache --check . || exit_code=1
mypy --cache-dir /dev/null holdfast_neutron || exit_code=1
exit $exit_code
