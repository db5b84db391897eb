#!/bin/sh
# Usage: enter_guest.sh PACKAGE_DIRECTORY ROOT_DIRECTORY COMMAND...
# Runs COMMAND with ROOT_DIRECTORY as its root, where the host's /usr is read-only.
# The caller provides new mount, PID and UTS namespaces, and the guest's network namespace.
set -eu
package_directory=$1 root_directory=$2 script_directory=$(cd "$(dirname "$0")" && pwd)
shift 2
# cloud-init needs the root to be a mount point.
mount --bind "$root_directory" "$root_directory"
cd "$root_directory"
if [ ! -d usr ]; then
  mkdir -p usr opt scripts proc sys dev run tmp root var/tmp var/log var/lib/dhcp etc/cloud etc/ssh
  ln -s usr/bin usr/sbin usr/lib usr/lib64 .
  ln -s ../run var/run
  cp -rL "$package_directory/etc/dhcp" /etc/os-release etc
  cp -r /etc/alternatives etc
  echo 'root:x:0:0::/root:/bin/sh' >etc/passwd
  echo 'root:x:0:' >etc/group
  echo 'hosts: files' >etc/nsswitch.conf
  touch dev/null dev/urandom etc/fstab
fi
mount --bind -o ro /usr usr
mount --bind -o ro "$package_directory" opt
mount --bind -o ro "$script_directory" scripts
mount --bind /dev/null dev/null
mount --bind /dev/urandom dev/urandom
mount -t proc -o ro proc proc
mount -t sysfs -o ro sysfs sys
# cloud-init recognizes OpenStack in a container by product_name in the environment of process 1.
exec env -i PATH=/opt/sbin:/usr/sbin:/usr/bin PYTHONPATH=/opt/usr/lib/python3/dist-packages container=lxc \
  product_name='OpenStack Nova' chroot . "$@"
