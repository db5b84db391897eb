#!/bin/busybox sh
# Process 1 of the guest. It runs /job on the host's file system and powers off.
set -e
/bin/busybox --install -s /bin
trap 'poweroff -f' EXIT
for module in /modules/*; do insmod "$module"; done

mount -t 9p -o ro,trans=virtio,msize=524288,cache=loose root /host
mount -t 9p -o trans=virtio,msize=524288 output /output
mount -t proc proc /host/proc
mount -t sysfs sysfs /host/sys
mount -t devtmpfs devtmpfs /host/dev
mount -t tmpfs -o mode=0755 tmpfs /host/run
mkdir -m 1777 /host/run/tmp /host/dev/shm
mount -t tmpfs tmpfs /host/dev/shm
ip link set lo up
/sbin/modprobe --all overlay tun veth macvlan openvswitch vport-geneve nf_conntrack_netlink
# The test binary is in the host's /tmp, and ovsdb-server writes to /tmp whatever $TMPDIR is.
mkdir /host/run/upper /host/run/work
mount -t overlay -o lowerdir=/host/tmp,upperdir=/host/run/upper,workdir=/host/run/work overlay /host/tmp

status=0
# In the first 10 s of the monotonic clock, ovs-vswitchd 3.1.0 counts 0 CPUs and then loses every upcall.
# A time namespace is no remedy: its offset makes each datapath flow seem idle, and so expire at once.
# The HPET counts them in real time, unlike the slowed time stamp counter.
clock_source=/host/sys/devices/system/clocksource/clocksource0/current_clocksource
echo hpet >$clock_source
while [ "$(cut -d . -f 1 /host/proc/uptime)" -lt 10 ]; do usleep 20000; done
echo tsc >$clock_source
[ "$(cat $clock_source)" = tsc ]
chroot /host /bin/sh -c "$(cat /job)" >/output/log 2>&1 || status=$?
echo "$status" >/output/status
