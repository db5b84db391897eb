#!/bin/sh
# /var/lib/holdfast and the holdfast user remain, also after a purge: the
# directory may hold the last copy of the intent.
set -e
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
