#!/bin/sh
# /var/lib/holdfast and the holdfast user remain, also after a purge: the
# directory may hold the last copy of the intent.
set -e
# The operator enabled the units, so deb-systemd-helper has no record of these links.
if [ "$1" = purge ]; then
	rm -f /etc/systemd/system/multi-user.target.wants/holdfast-controller.service \
		/etc/systemd/system/multi-user.target.wants/holdfast-agent.service
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
