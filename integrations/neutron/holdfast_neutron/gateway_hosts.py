"""Chooses the hypervisors of each router's gateway, without I/O."""

import bisect
import functools
import hashlib
import struct
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from holdfast_neutron.client import JSON

CANDIDATE_COUNT = 3
LABEL = "gateway"
HASH_MASK = 2**64 - 1
# With 21 probes, the busiest host is first for about 5% more routers than the average one.
PROBE_FORMAT = struct.Struct(">21Q")


class GatewayHost(NamedTuple):
    physical_network: str
    hypervisor: str


def select_hosts(hypervisors: Mapping[str, JSON], agents: Iterable[JSON], stored: Iterable[GatewayHost]) -> set[GatewayHost]:
    """Returns the eligible hosts. An unconnected agent keeps those of stored, so that its failure changes no intent."""
    physical_networks = defaultdict(list)
    for host in stored:
        physical_networks[host.hypervisor].append(host.physical_network)
    in_maintenance = set()
    for agent in agents:
        hypervisor_id = agent["hypervisor"]
        if agent.get("state") == "revoked":
            physical_networks[hypervisor_id] = []
        elif not agent.get("duplicate") and (agent.get("reported_tunnel_ip") or agent.get("reported_physical_networks")):
            physical_networks[hypervisor_id] = agent.get("reported_physical_networks", [])
        if agent.get("in_maintenance"):
            in_maintenance.add(hypervisor_id)
    # Only the hosts with the lowest rank of their physical network are eligible.
    ranks: defaultdict[str, dict[str, tuple[bool, bool]]] = defaultdict(dict)
    for hypervisor_id, hypervisor in hypervisors.items():
        if (label := hypervisor.get("labels", {}).get(LABEL)) != "false":
            for name in physical_networks[hypervisor_id]:
                ranks[name][hypervisor_id] = (label != "true", hypervisor_id in in_maintenance)
    lowest_ranks = {name: min(ranks[name].values()) for name in ranks}
    return {GatewayHost(name, host) for name in ranks for host, rank in ranks[name].items() if rank == lowest_ranks[name]}


@functools.lru_cache(maxsize=16384)
def hash_id(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest(), "big")


class HostRing:
    """Multi-probe consistent hashing. A host's rank is its least distance from a router's probes, so others do not affect it."""

    def __init__(self, hypervisor_ids: Iterable[str]) -> None:
        self._points = sorted((hash_id(host), host) for host in hypervisor_ids)

    def choose_candidates(self, router_id: str) -> list[str]:
        points, distances = self._points, []
        for probe in PROBE_FORMAT.unpack(hashlib.shake_128(router_id.encode()).digest(PROBE_FORMAT.size)):
            start = bisect.bisect(points, (probe, ""))
            for index in range(start, start + min(CANDIDATE_COUNT, len(points))):
                position, host = points[index % len(points)]
                distances.append(((position - probe) & HASH_MASK, host))
        return list(dict.fromkeys(host for _, host in sorted(distances)))[:CANDIDATE_COUNT]


def find_affected_routers(routers: Iterable[tuple[str, str]], before: set[GatewayHost], after: set[GatewayHost]) -> set[str]:
    """Returns the IDs of those whose candidates differ. routers has the ID and the physical network of each."""
    changed, router_ids = before ^ after, set()
    names = {host.physical_network for host in changed}
    rings = {name: HostRing(host.hypervisor for host in before | after if host.physical_network == name) for name in names}
    for router_id, name in routers:
        if name in rings and any(GatewayHost(name, host) in changed for host in rings[name].choose_candidates(router_id)):
            router_ids.add(router_id)
        # Neutron's threads are cooperative, and 20,000 routers take two seconds.
        time.sleep(0)
    return router_ids
