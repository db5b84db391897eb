"""The command holdfast-neutron."""

import gc
import multiprocessing
import os
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from typing import Any

from oslo_config import cfg
from oslo_db import exception as db_exception
from oslo_db import options as db_options
from sqlalchemy import exc as sqlalchemy_exceptions

from holdfast_neutron import change_queue, comparison, config, kinds, lease, rejections, synchronizer, tables
from holdfast_neutron.client import RejectedError, UnavailableError
from holdfast_neutron.deployment import Deployment, open_deployment
from holdfast_neutron.difference import Difference

EXIT_SUCCESS, EXIT_DIFFERENT, EXIT_FAILURE = 0, 1, 2
# More differences than this are not from changes in progress.
MAX_CONFIRMED_DIFFERENCES = 20_000
POLL_INTERVAL_SECONDS = 0.2
# A call outlasts a failover. The workers repeat their whole task instead.
RETRY_SECONDS = 30
FAILURES = (cfg.Error, ValueError, UnavailableError, RejectedError, db_exception.DBError, sqlalchemy_exceptions.SQLAlchemyError)


def print_differences(differences: Sequence[Difference], suffix: str) -> None:
    for difference in sorted(differences, key=lambda difference: difference.key):
        print(f"{difference.key.kind} {difference.key.id}: {difference.description}")
    print(f"{len(differences)} {'difference' if len(differences) == 1 else 'differences'} {suffix}")


def compare_ports() -> list[Difference]:
    """Runs in a child process, which ends with its parent."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(EXIT_FAILURE)

    threading.Thread(target=exit_with_parent, daemon=True).start()
    try:
        return list(comparison.find_differences(open_deployment(RETRY_SECONDS), [kinds.PORT]))
    except FAILURES as error:
        # Not all of these can be unpickled.
        raise UnavailableError(str(error)) from error


def compare_all_kinds(deployment: Deployment) -> list[Difference]:
    """The ports are about half of the work, most of which holds the interpreter's lock."""
    # The child must not inherit a connection.
    deployment.engine.dispose()
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        port_differences = executor.submit(compare_ports)
        differences = list(comparison.find_differences(deployment, [kind for kind in kinds.KINDS if kind != kinds.PORT]))
        return differences + port_differences.result()


def list_differences(deployment: Deployment) -> list[Difference]:
    differences = compare_all_kinds(deployment)
    if len(differences) > MAX_CONFIRMED_DIFFERENCES:
        return differences
    return comparison.confirm_differences(deployment, [difference.key for difference in differences])


def run_diff(deployment: Deployment) -> int:
    """Print the differences between Neutron and Holdfast. Exit with 1 if there are any."""
    differences = list_differences(deployment)
    print_differences(differences, "found")
    return EXIT_DIFFERENT if differences else EXIT_SUCCESS


def run_repair(deployment: Deployment) -> int:
    """Make Holdfast's resources equal to Neutron's. Exit with 1 if Holdfast rejects some."""
    differences = compare_all_kinds(deployment)
    print_differences(differences, "to repair")
    comparison.queue_repairs(deployment, differences)
    drain_queue(deployment)
    return print_rejections(deployment)


def drain_queue(deployment: Deployment) -> None:
    """Waits until the changes that are queued now are written. It writes them itself if no worker runs."""
    with deployment.engine.begin() as connection:
        last_sequence = change_queue.find_last_sequence(connection)
    intent_lease = lease.Lease(deployment.engine, tables.INTENT_LEASE)
    try:
        while True:
            with deployment.engine.begin() as connection:
                if all(sequence > last_sequence for sequence in change_queue.read_keys(connection, change_queue.INTENT, 1)):
                    return
            intent_lease.renew_or_acquire()
            if intent_lease.is_held:
                synchronizer.synchronize_batch(deployment)
            else:
                time.sleep(POLL_INTERVAL_SECONDS)
    finally:
        intent_lease.release()


def print_rejections(deployment: Deployment) -> int:
    with deployment.engine.begin() as connection:
        rejected = rejections.read_rejections(connection)
    for key, rejection in sorted(rejected.items()):
        print(f"rejected: {key.kind} {key.id}: {rejection.message}")
    return EXIT_DIFFERENT if rejected else EXIT_SUCCESS


def run_status(deployment: Deployment) -> int:
    """Print the queues, the workers and the rejected writes. Exit with 1 during an outage, or if writes are rejected."""
    print(f"deployment: {deployment.id}")
    with deployment.engine.begin() as connection:
        for queue, lease_name in ((change_queue.INTENT, tables.INTENT_LEASE), (change_queue.STATUS, tables.STATUS_LEASE)):
            holder = tables.get_variable(connection, lease_name).split()
            print(f"{queue} worker: {f'process {holder[1]} on {holder[0]}' if holder else 'none'}")
            print(f"{queue} queue: {change_queue.count_rows(connection, queue)}")
        print(f"events for Nova: {change_queue.count_rows(connection, change_queue.NOVA)}")
        outage = tables.get_variable(connection, tables.OUTAGE)
    print(f"outage: {outage or 'none'}")
    return print_rejections(deployment) or (EXIT_DIFFERENT if outage else EXIT_SUCCESS)


def add_commands(subparsers: Any) -> None:
    for name, function in {"diff": run_diff, "repair": run_repair, "status": run_status}.items():
        subparsers.add_parser(name, help=function.__doc__).set_defaults(run_command=function)


def main() -> int:
    # With the defaults, a full comparison spends 15 s traversing Neutron's modules and the current page.
    gc.freeze()
    gc.set_threshold(50_000)
    cfg.CONF.register_cli_opt(cfg.SubCommandOpt("command", handler=add_commands))
    db_options.set_defaults(cfg.CONF)
    config.register_options()
    try:
        cfg.CONF(sys.argv[1:], project="neutron", prog="holdfast-neutron")
        return int(cfg.CONF.command.run_command(open_deployment(RETRY_SECONDS)))
    except (*FAILURES, BrokenExecutor) as error:
        print(f"holdfast-neutron: {error}", file=sys.stderr)
        return EXIT_FAILURE
