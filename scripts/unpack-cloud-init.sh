#!/usr/bin/env bash
# Unpacks Debian's cloud-init and DHCP client for the guest of TestCloudInitGuest (internal/testbed/ovscluster).
# It installs nothing, because an installed cloud-init would configure the host at its next boot.
set -euo pipefail
destination=${XDG_CACHE_HOME:-$HOME/.cache}/holdfast/cloud-init
[ ! -d "$destination" ] || exit 0

mkdir -p "$(dirname "$destination")"
staging_directory=$(mktemp -d "$destination.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"
apt-get -o APT::Sandbox::User=root download cloud-init isc-dhcp-client
for package in ./*.deb; do
  dpkg --extract "$package" root
done
mv --no-target-directory root "$destination"
