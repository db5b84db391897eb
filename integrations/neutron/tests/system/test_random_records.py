"""Holdfast accepts every record that the translation accepts, and returns it without a difference."""

import random

from neutron_lib import constants

from holdfast_neutron import kinds, records
from holdfast_neutron.difference import find_difference
from holdfast_neutron.kinds import Key

ROUND_COUNT = 400
LABELS = {"neutron": "random-records"}
ADDRESSES = ["10.0.1.1", "10.0.1.9", "10.0.2.1", "10.0.2.3", "10.0.1.0", "10.0.1.255", "0.0.0.0", "127.0.0.53", "224.0.0.18"]
ADDRESSES += ["10.8.0.1"]
PREFIXES = ["0.0.0.0/0", "0.0.0.0/1", "10.0.1.0/24", "10.0.1.77/24", "10.0.1.9/32", "169.254.169.254/32", "224.0.0.0/3"]
PREFIXES += ["240.0.0.0/4", "255.255.255.255/32", "127.0.0.0/8", "0.0.0.0/32", "10.0.0.0/8"]
IPV6_ADDRESSES = ["2001:db8::", "2001:DB8:0::9", "2001:db8:9::1", "fe80::1", "ff02::1", "::", "::1", "::ffff:10.0.1.1"]
IPV6_PREFIXES = ["::/0", "::/64", "2001:db8::7/64", "fe80::/64", "ff00::/8", "::/96", "fe00::/7", "::ffff:10.0.0.0/104"]
MACS = ["fa:16:3e:00:00:01", "FA:16:3E:00:00:02", "00:00:5e:00:01:07", "00:00:00:00:00:00", "01:00:5e:00:00:12"]


def draw_elements(generator, elements):
    return generator.sample(elements, generator.choice([0, 0, 1, 2]))


def draw_address(generator):
    return generator.choice(ADDRESSES[:3] * 5 + ADDRESSES)


def draw_network(generator):
    subnets = [
        records.Subnet(
            cidr,
            cidr,
            generator.choice([None, draw_address(generator)]),
            generator.random() < 0.8,
            draw_elements(generator, ADDRESSES),
            [records.Route(prefix, draw_address(generator)) for prefix in draw_elements(generator, PREFIXES)],
        )
        for cidr in ("10.0.1.0/24", generator.choice(["10.0.2.0/24", "10.0.2.0/31"]))
    ]
    if generator.random() < 0.5:
        gateway = generator.choice([None, *IPV6_ADDRESSES[:2] * 5, *IPV6_ADDRESSES])
        modes = [generator.choice([None, *constants.IPV6_MODES]) for _ in range(2)]
        dns_servers = draw_elements(generator, IPV6_ADDRESSES)
        subnets[1] = records.Subnet("ipv6", "2001:db8::/64", gateway, generator.random() < 0.8, dns_servers, [], *modes)
    segment = generator.choice([records.Segment("geneve"), records.Segment("vlan", "random", 4094)])
    mtu = generator.choice([576, 1450, 9000, 65536])
    return records.Network("net", generator.choice(["random", None]), "ACTIVE", mtu, generator.random() < 0.5, [segment], subnets)


def draw_port(generator):
    prefixes = draw_elements(generator, PREFIXES + ADDRESSES + IPV6_PREFIXES + IPV6_ADDRESSES)
    pairs = [records.AddressPair(prefix, generator.choice(MACS)) for prefix in prefixes]
    ip_addresses = draw_elements(generator, ["10.0.1.5", "10.0.1.40", "10.0.1.9", "2001:DB8::0:5"])
    return records.Port(
        "port", "base", "random", generator.choice(MACS), "", "DOWN", True, True, records.Binding(), ip_addresses, pairs
    )


def draw_rule(generator):
    protocol = generator.choice([None, "tcp", "17", "sctp", "icmp", "1", "58", "255", *constants.IP_PROTOCOL_MAP])
    bounds = [(0, None), (255, 255), (8, 0)] if protocol in ("icmp", "1") else [(1, 65535), (80, 80)]
    ethertype, prefixes = generator.choice([("IPv4", PREFIXES), ("IPv6", IPV6_PREFIXES)])
    if ethertype == "IPv6" and constants.IP_PROTOCOL_MAP.get(protocol, protocol) in (58, "58"):
        bounds = [(128, None), (1, 4)]
    fields = (protocol, *generator.choice([(None, None), *bounds]), generator.choice([None, *prefixes]))
    return records.SecurityRule("rule", "base", "random", generator.choice(["ingress", "egress"]), ethertype, *fields)


def test_translation_accepts_only_what_holdfast_accepts(cloud):
    client, generator = cloud.cluster.client, random.Random(0)
    base = {"id": "base", "tenant": "random"}
    client.apply_operations(
        [{"put": {"network": base | {"cidrs": ["10.0.1.0/24", "2001:db8::/64"]}}}, {"put": {"security_group": base}}]
    )
    for kind, draw_record in ((kinds.NETWORK, draw_network), (kinds.PORT, draw_port), (kinds.SECURITY_RULE, draw_rule)):
        accepted_count = 0
        for _ in range(ROUND_COUNT):
            record = draw_record(generator)
            key = Key(kind, record.id)
            if operation := find_difference(key, record, None, LABELS).operation:
                client.apply_operations([operation])
                assert find_difference(key, record, client.get_resource(*key), LABELS) is None, record
                client.apply_operations([{"delete": key._asdict()}])
                accepted_count += 1
        assert ROUND_COUNT / 20 < accepted_count < ROUND_COUNT, kind
