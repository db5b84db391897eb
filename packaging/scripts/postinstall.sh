#!/bin/sh
# Starts and restarts nothing: a new host needs certificates first, and the
# operator restarts upgraded controllers one at a time.
set -e
[ "$1" = configure ] || exit 0

if ! getent passwd holdfast >/dev/null; then
	useradd --system --user-group --home-dir /var/lib/holdfast --shell /usr/sbin/nologin holdfast
fi
install -d -o holdfast -g holdfast -m 0700 /var/lib/holdfast
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
