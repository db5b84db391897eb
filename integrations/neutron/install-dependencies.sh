#!/usr/bin/env bash
# Installs what test.sh and lint.sh need, as root on Debian 12. None of these packages starts a service.
set -euo pipefail
cd "$(dirname "$0")"

packages=(python3-neutron python3-pymysql python3-pytest python3-pip python3-setuptools python3-wheel
  mariadb-server-core mariadb-client-core iproute2 ethtool iputils-ping nftables busybox-static procps)
if ! dpkg --status "${packages[@]}" >/dev/null 2>&1; then
  apt-get update
  DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends -o DPkg::Lock::Timeout=300 "${packages[@]}"
fi

# Debian 12 has no ruff, and a mypy from 2023.
if ! (PATH=$PWD/.tools/bin:$PATH && command -v ruff && command -v mypy) >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/.tools" --channel conda-forge 'ruff=0.16' 'mypy=2.3'
fi
