"""Synchronizers whose writes are delayed or lost."""

import contextlib
import dataclasses
import random
import time

from holdfast_neutron.client import UnavailableError
from holdfast_neutron.synchronizer import synchronize_batch


class InterceptingClient:
    """Passes each write to intercept, together with the function that sends it."""

    def __init__(self, client, intercept):
        self.get_resource, self.get_resources = client.get_resource, client.get_resources
        self.apply_operations = lambda operations: intercept(lambda: client.apply_operations(operations))


def intercept_writes(cloud, intercept):
    return dataclasses.replace(cloud.deployment, client=InterceptingClient(cloud.cluster.create_client(), intercept))


def run_unreliable_synchronizer(cloud, is_finished):
    """Competes with the worker, as one that has lost its lease does. It delays and loses writes and responses."""
    generator = random.Random(0)

    def intercept(send):
        time.sleep(generator.choice([0, 0, 0.02, 0.5]))
        fault = generator.choice(["none", "lost write", "lost response"])
        version = None if fault == "lost write" else send()
        if fault != "none":
            raise UnavailableError(fault)
        return version

    deployment = intercept_writes(cloud, intercept)
    while not is_finished.wait(0.02):
        with contextlib.suppress(UnavailableError):
            synchronize_batch(deployment)
