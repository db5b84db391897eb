import ipaddress
import itertools
import random

import netaddr

from holdfast_neutron.routed_prefixes import RoutedPrefix, find_overlap, get_common_text, list_lock_indexes
from holdfast_neutron.translation import Prefix, parse_prefix


def draw_prefix(generator: random.Random) -> Prefix:
    """Few values make overlaps and runs of zeros frequent."""
    if generator.random() < 0.5:
        text = ".".join(["10", *(generator.choice(["0", "1", "10", "128"]) for _ in range(3))])
    else:
        text = ":".join(["2001", *(generator.choice(["0", "0", "1", "db8", "8000"]) for _ in range(7))])
    return parse_prefix(f"{text}/{generator.randint(4, ipaddress.ip_address(text).max_prefixlen)}")


def test_overlapping_prefixes_match_by_text_and_share_a_lock() -> None:
    generator = random.Random(0)
    prefixes = [draw_prefix(generator) for _ in range(150)]
    pairs = [(outer, inner) for outer, inner in itertools.product(prefixes, repeat=2) if inner.network_address in outer]
    assert len(pairs) > 2 * len(prefixes)
    for outer, inner in pairs:
        # Neutron stores netaddr's spelling.
        assert str(netaddr.IPNetwork(str(inner))) == str(inner)
        assert str(inner).startswith(get_common_text(outer))
        assert list_lock_indexes(outer) & list_lock_indexes(inner)


def test_typical_prefixes_have_one_lock_each_and_a_selective_text() -> None:
    prefixes = [parse_prefix(f"2001:db8:{index + 1:x}::/64") for index in range(50)]
    assert len({index for prefix in prefixes for index in list_lock_indexes(prefix)}) == len(prefixes)
    assert [get_common_text(prefix) for prefix in (prefixes[0], parse_prefix("10.0.1.0/25"))] == ["2001:db8:1:", "10.0.1."]


def test_find_overlap_agrees_with_a_comparison_of_all_pairs() -> None:
    generator, outcomes = random.Random(0), set()
    for _ in range(300):
        routed = [RoutedPrefix(draw_prefix(generator), "router", ("a", generator.choice("aab"))) for _ in range(6)]
        pairs = [(a, b) for a, b in itertools.permutations(routed, 2) if a.tenants != b.tenants and a.prefix.overlaps(b.prefix)]
        assert find_overlap(routed) in (pairs or [None])
        outcomes.add(bool(pairs))
    assert outcomes == {False, True}
