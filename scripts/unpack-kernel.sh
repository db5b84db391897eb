#!/usr/bin/env bash
# Unpacks Debian's kernel for the tests that run in QEMU (internal/testbed/qemutest).
# It installs nothing: the host keeps its own kernel.
set -euo pipefail
destination=${XDG_CACHE_HOME:-$HOME/.cache}/holdfast/kernel
[ ! -d "$destination" ] || exit 0

mkdir -p "$(dirname "$destination")"
staging_directory=$(mktemp -d "$destination.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"
# The cloud kernel has no 9p file system.
package=$(apt-cache depends linux-image-amd64 | awk '$1 == "Depends:" { print $2 }')
apt-get -o APT::Sandbox::User=root download "$package"
dpkg --extract ./*.deb root
depmod --basedir root "${package#linux-image-}"
mv --no-target-directory root "$destination"
