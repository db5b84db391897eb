"""Usage: run_cloud_init.py METADATA_ADDRESS ARGUMENT...

Runs cloud-init with METADATA_ADDRESS in place of the default address. Its OpenStack datasource
uses the default for the EC2 paths regardless of metadata_urls, and no test may send there.
"""

import functools
import os
import sys

from cloudinit.cmd import main
from cloudinit.sources import DataSourceOpenStack
from cloudinit.sources.helpers import ec2

METADATA_ADDRESS = sys.argv.pop(1)


def check_destination(event, arguments):
    if event in ("socket.connect", "socket.sendto") and isinstance(arguments[1], tuple) and arguments[1][0] != METADATA_ADDRESS:
        print(f"destination is {arguments[1]}, expected {METADATA_ADDRESS}", file=sys.stderr, flush=True)
        os._exit(1)


sys.addaudithook(check_destination)
DataSourceOpenStack.DEF_MD_URL = f"http://{METADATA_ADDRESS}"
ec2.get_instance_metadata = functools.partial(ec2.get_instance_metadata, metadata_address=DataSourceOpenStack.DEF_MD_URL)
sys.exit(main.main())
