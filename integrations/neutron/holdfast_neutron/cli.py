"""The command holdfast-neutron."""

import contextlib
import gc
import multiprocessing
import os
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from typing import Any

import sqlalchemy as sa
from oslo_config import cfg
from oslo_db import exception as db_exception
from oslo_db import options as db_options
from sqlalchemy import exc as sqlalchemy_exceptions

from holdfast_neutron import change_queue, comparison, config, guard, health, kinds, lease, rejections, synchronizer, tables
from holdfast_neutron.client import RejectedError, UnavailableError
from holdfast_neutron.deployment import Deployment, read_deployment
from holdfast_neutron.difference import Difference

EXIT_SUCCESS, EXIT_DIFFERENT, EXIT_FAILURE = 0, 1, 2
# More differences than this are not from changes in progress.
MAX_CONFIRMED_DIFFERENCES = 20_000
POLL_INTERVAL_SECONDS = 0.2
# A call outlasts a failover. The workers repeat their whole task instead.
RETRY_SECONDS = 30
# repair fails if the queue does not advance for this long.
DRAIN_TIMEOUT_SECONDS = 180
FAILURES = (
    *(cfg.Error, ValueError, UnavailableError, RejectedError, db_exception.DBError, sqlalchemy_exceptions.SQLAlchemyError),
    *(guard.IncompleteDatabaseError, guard.ReplacedDatabaseError),
)


def open_deployment(*, assume_complete: bool) -> Deployment:
    client, engine = config.create_client(RETRY_SECONDS), tables.create_engine_with_timeouts()
    with engine.begin() as connection:
        # This fails for a database that no server has used.
        tables.get_variable(connection, tables.DEPLOYMENT_ID)
        has_markers = sa.inspect(connection).has_table(tables.first_marker.name)
    if assume_complete or not has_markers:
        # The previous release has fewer tables and variables.
        tables.create_tables(engine)
        (guard.reset_markers if assume_complete else guard.create_markers)(engine)
    return read_deployment(engine, client)


def print_differences(differences: Sequence[Difference], suffix: str) -> None:
    for difference in sorted(differences, key=lambda difference: difference.key):
        print(f"{difference.key.kind} {difference.key.id}: {difference.description}")
    print(f"{len(differences)} {'difference' if len(differences) == 1 else 'differences'} {suffix}")


def compare_ports(deployment_id: str) -> list[Difference]:
    """Runs in a child process, which ends with its parent."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(EXIT_FAILURE)

    threading.Thread(target=exit_with_parent, daemon=True).start()
    try:
        deployment = Deployment(tables.create_engine_with_timeouts(), config.create_client(RETRY_SECONDS), deployment_id)
        return list(comparison.find_differences(deployment, [kinds.PORT]))
    except FAILURES as error:
        # Not all of these can be unpickled.
        raise UnavailableError(str(error)) from error


def compare_all_kinds(deployment: Deployment) -> list[Difference]:
    """The ports are about half of the work, most of which holds the interpreter's lock."""
    # The child must not inherit a connection.
    deployment.engine.dispose()
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        port_differences = executor.submit(compare_ports, deployment.id)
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
    if not cfg.CONF.command.assume_complete:
        comparison.check_differences(deployment, differences)
    print_differences(differences, "to repair")
    comparison.queue_repairs(deployment, differences)
    drain_queue(deployment)
    with deployment.connect_without_transaction() as connection:
        tables.set_variable(connection, tables.ROLLBACK, "")
        tables.set_variable(connection, tables.COMPARISON_ERROR, "")
    return print_rejections(deployment)


def drain_queue(deployment: Deployment) -> None:
    """Waits until the changes that are queued now are written. It writes them itself if no worker makes progress."""
    with deployment.open_transaction() as connection:
        last_sequence = change_queue.find_last_sequence(connection)
    intent_lease = lease.Lease(deployment.engine, tables.INTENT_LEASE)
    previous_sequence, deadline = None, 0.0
    try:
        while True:
            with deployment.open_transaction() as connection:
                sequence = min(change_queue.read_keys(connection, change_queue.INTENT, 1), default=None)
            if sequence is None or sequence > last_sequence:
                return
            if sequence != previous_sequence:
                previous_sequence, deadline = sequence, time.monotonic() + DRAIN_TIMEOUT_SECONDS
            elif time.monotonic() >= deadline:
                raise UnavailableError(f"the intent queue has not advanced for {DRAIN_TIMEOUT_SECONDS} s, and keeps the repairs")
            intent_lease.renew_or_acquire()
            if intent_lease.is_held:
                with contextlib.suppress(lease.LeaseLostError):
                    synchronizer.synchronize_batch(deployment.bind_lease(intent_lease))
            else:
                time.sleep(POLL_INTERVAL_SECONDS)
    finally:
        intent_lease.release()


def print_rejections(deployment: Deployment) -> int:
    with deployment.open_transaction() as connection:
        rejected = rejections.read_rejections(connection)
    for key, rejection in sorted(rejected.items()):
        print(f"rejected: {key.kind} {key.id}: {rejection.message}")
    return EXIT_DIFFERENT if rejected else EXIT_SUCCESS


def run_status(deployment: Deployment) -> int:
    """Print the queues, the workers and the rejected writes. Exit with 1 if anything is stuck or rejected."""
    print(f"deployment: {deployment.id}")
    stuck_queues = health.find_stuck_queues(deployment)
    with deployment.open_transaction() as connection:
        for queue, lease_name in ((change_queue.INTENT, tables.INTENT_LEASE), (change_queue.STATUS, tables.STATUS_LEASE)):
            holder = lease.parse_holder(tables.get_variable(connection, lease_name))
            print(f"{queue} worker: {f'process {holder.pid} on {holder.host}' if holder.host else 'none'}")
            print(f"{queue} queue: {change_queue.count_rows(connection, queue)}")
        print(f"events for Nova: {change_queue.count_rows(connection, change_queue.NOVA)}")
        outage, comparison_error = (tables.get_variable(connection, name) for name in (tables.OUTAGE, tables.COMPARISON_ERROR))
    print(f"outage: {outage or 'none'}")
    for queue, cause in stuck_queues.items():
        print(f"stuck: {queue} queue: {cause}")
    if comparison_error:
        print(f"stuck: comparison: {comparison_error}")
    return print_rejections(deployment) or (EXIT_DIFFERENT if outage or stuck_queues or comparison_error else EXIT_SUCCESS)


def add_commands(subparsers: Any) -> None:
    for name, function in {"diff": run_diff, "repair": run_repair, "status": run_status}.items():
        parser = subparsers.add_parser(name, help=function.__doc__)
        parser.set_defaults(run_command=function, assume_complete=False)
        if function is run_repair:
            help_text = "Treat Neutron's database as complete, and delete from Holdfast whatever it lacks."
            parser.add_argument("--assume-complete", action="store_true", help=help_text)


def main() -> int:
    # With the defaults, a full comparison spends 15 s traversing Neutron's modules and the current page.
    gc.freeze()
    gc.set_threshold(50_000)
    cfg.CONF.register_cli_opt(cfg.SubCommandOpt("command", handler=add_commands))
    db_options.set_defaults(cfg.CONF)
    config.register_options()
    try:
        cfg.CONF(sys.argv[1:], project="neutron", prog="holdfast-neutron")
        return int(cfg.CONF.command.run_command(open_deployment(assume_complete=cfg.CONF.command.assume_complete)))
    except (*FAILURES, BrokenExecutor) as error:
        print(f"holdfast-neutron: {error}", file=sys.stderr)
        return EXIT_FAILURE
