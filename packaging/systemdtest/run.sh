#!/usr/bin/env bash
# Installs the package on Debian 12 with systemd, in QEMU, and runs guest.sh there.
#
# Usage, as root: packaging/systemdtest/run.sh
# It needs debootstrap, e2fsprogs and qemu-system-x86. The first run builds a
# disk image in ~/.cache/holdfast/systemd. The guest has no network device.
set -euo pipefail
cd "$(dirname "$0")"
cache=${XDG_CACHE_HOME:-$HOME/.cache}/holdfast/systemd
work=$(mktemp -d)
trap 'rm -rf --one-file-system "$work"' EXIT

if [ ! -f "$cache/root.img" ]; then
  debootstrap --variant=minbase \
    --include=systemd-sysv,systemd-coredump,dbus,udev,kmod,linux-image-cloud-amd64,openvswitch-switch,iproute2,iputils-ping,ethtool,curl,nftables,logrotate \
    bookworm "$work/root" >"$work/debootstrap.log" ||
    { cat "$work/debootstrap.log"; exit 1; }
  cat >"$work/root/etc/systemd/system/job.service" <<'UNIT'
[Unit]
After=multi-user.target
SuccessAction=reboot
FailureAction=poweroff
[Service]
Type=oneshot
Environment=HOME=/root
WorkingDirectory=/root
ExecStart=sh -c 'tar -xf /dev/vdb && exec bash guest.sh'
StandardOutput=tty
TTYPath=/dev/ttyS0
UNIT
  mkdir -p "$cache" "$work/root/etc/systemd/system/graphical.target.wants"
  ln -s ../job.service "$work/root/etc/systemd/system/graphical.target.wants/"
  cp -L "$work/root/vmlinuz" "$work/root/initrd.img" "$cache"
  mke2fs -q -t ext4 -d "$work/root" "$work/root.img" 4G
  mv "$work/root.img" "$cache"
fi

GOARCH=amd64 ../build.sh "$work/dist"
tar -cf "$work/job.tar" guest.sh -C "$work/dist" "$(basename "$work"/dist/*.deb)"
timeout 20m qemu-system-x86_64 -accel tcg,thread=multi -smp 2 -m 2048 -nodefaults -display none -serial stdio -snapshot \
  -kernel "$cache/vmlinuz" -initrd "$cache/initrd.img" -drive "file=$cache/root.img,format=raw,if=virtio" -drive "file=$work/job.tar,format=raw,if=virtio" \
  -append 'root=/dev/vda rw console=ttyS0 quiet tsc=reliable mitigations=off systemd.mask=serial-getty@ttyS0.service' </dev/null | tee "$work/console.log"
grep -q '^ALL CHECKS PASSED' "$work/console.log"
