#!/usr/bin/env bash
# Runs the unit tests, and the tests with Neutron, MariaDB, Holdfast and Open vSwitch. Arguments go to pytest.
# It builds holdfast, unless HOLDFAST_TEST_BINARY names one.
set -euo pipefail
cd "$(dirname "$0")"
# Only Debian's own interpreter sees Debian's Neutron.
python=/usr/bin/python3
PATH=$PATH:/usr/sbin

skip_tests() {
  echo "test.sh: $1" >&2
  [ "${CI:-}" != true ] || exit 1
  echo "test.sh: skipped" >&2
  exit 0
}

for module in neutron pymysql pytest pip setuptools wheel; do
  $python -c "import importlib.util, sys; sys.exit(not importlib.util.find_spec('$module'))" ||
    skip_tests "$python lacks the module $module; run install-dependencies.sh"
done
for program in mariadbd mariadb ovsdb-server ovs-vswitchd ip ethtool ping nft busybox ps sysctl; do
  command -v $program >/dev/null || skip_tests "$program is not on PATH; run install-dependencies.sh and install openvswitch-switch"
done
unshare --net --mount true 2>/dev/null || skip_tests "creating namespaces needs root"

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
if [ -z "${HOLDFAST_TEST_BINARY:-}" ]; then
  export HOLDFAST_TEST_BINARY=$work_directory/holdfast
  go build -C ../.. -buildvcs=false -o "$HOLDFAST_TEST_BINARY" ./cmd/holdfast
fi

# The tests use the installed package, with its entry points. pip writes into the directory that it builds.
mkdir "$work_directory/source"
cp -r pyproject.toml holdfast_neutron "$work_directory/source"
$python -m pip install --quiet --root-user-action ignore --no-index --no-deps --no-build-isolation --no-cache-dir \
  --target "$work_directory/site" "$work_directory/source"
export PYTHONPATH=$work_directory/site PATH=$work_directory/site/bin:$PATH PYTHONDONTWRITEBYTECODE=1

# Every address, file and process of the tests is in these namespaces, and ends with them.
unshare --net --mount --pid --fork --mount-proc --kill-child bash -ec '
  mount -t tmpfs tmpfs /run
  ip link set lo up
  HOLDFAST_TEST_DIRECTORY=/run "$@" &
  wait $!' bash $python -P -m pytest -p no:cacheprovider "$@"
