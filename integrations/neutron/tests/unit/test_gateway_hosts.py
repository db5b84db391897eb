import collections

import pytest

from holdfast_neutron.client import JSON
from holdfast_neutron.gateway_hosts import GatewayHost, HostRing, find_affected_routers, select_hosts

MAPPED = {"reported_tunnel_ip": "192.0.2.20", "reported_physical_networks": ["internet"]}
ROUTER_IDS = [f"router-{index}" for index in range(2000)]


@pytest.mark.parametrize(
    ("labels", "agents", "expected"),
    [
        pytest.param([None, None], [MAPPED, MAPPED], [0, 1], id="all with the mapping"),
        pytest.param([None, None], [{"reported_tunnel_ip": "192.0.2.20"}, MAPPED], [1], id="mapping removed"),
        pytest.param([None, None], [{"state": "unconnected"}] * 2, [0], id="unconnected keeps its row"),
        pytest.param([None, None], [{"state": "revoked"}, MAPPED], [1], id="revoked"),
        pytest.param([None, None], [MAPPED, MAPPED | {"duplicate": True}], [0], id="duplicate"),
        pytest.param([None, "true"], [MAPPED, MAPPED], [1], id="dedicated"),
        pytest.param([None, "true"], [MAPPED, {"reported_physical_networks": ["storage"]}], [0], id="dedicated elsewhere"),
        pytest.param(["false", None], [{"state": "unconnected"}, MAPPED], [1], id="excluded"),
        pytest.param([None, None], [MAPPED | {"in_maintenance": True}, MAPPED], [1], id="maintenance"),
        pytest.param(["true", None], [MAPPED | {"in_maintenance": True}, MAPPED], [0], id="last dedicated in maintenance"),
    ],
)
def test_eligible_hosts(labels: list[str | None], agents: list[JSON], expected: list[int]) -> None:
    hypervisors = {f"hv-{index}": {"labels": {"gateway": label}} if label else {} for index, label in enumerate(labels)}
    agents = [agent | {"hypervisor": f"hv-{index}"} for index, agent in enumerate(agents)]
    hosts = select_hosts(hypervisors, agents, [GatewayHost("internet", "hv-0"), GatewayHost("internet", "deleted")])
    assert {host.hypervisor for host in hosts if host.physical_network == "internet"} == {f"hv-{index}" for index in expected}


def choose_candidates(router_id, hosts):
    return HostRing(hosts).choose_candidates(router_id)


def test_gateways_are_spread_evenly() -> None:
    hosts = [f"hv-{index}" for index in range(5)]
    counts = collections.Counter(choose_candidates(router_id, hosts)[0] for router_id in ROUTER_IDS)
    assert max(counts.values()) < 1.2 * len(ROUTER_IDS) / len(hosts)


def test_removing_a_host_keeps_the_order_of_the_others() -> None:
    hosts = [f"hv-{index}" for index in range(5)]
    for router_id in ROUTER_IDS:
        remaining = [host for host in choose_candidates(router_id, hosts) if host != "hv-0"]
        assert choose_candidates(router_id, reversed(hosts[1:]))[: len(remaining)] == remaining


def test_only_routers_with_other_candidates_are_affected() -> None:
    before, after = ([f"hv-{index}" for index in range(start, start + 30)] for start in (0, 1))
    expected = {
        router_id for router_id in ROUTER_IDS if choose_candidates(router_id, before) != choose_candidates(router_id, after)
    }
    routers = [(router_id, "internet") for router_id in ROUTER_IDS] + [("elsewhere", "storage")]
    hosts = ({GatewayHost("internet", name) for name in names} for names in (before, after))
    assert find_affected_routers(routers, *hosts) == expected
    assert 0 < len(expected) < len(ROUTER_IDS) / 3
