"""Which peers a scheduler finds slow."""

import random

import pytest

from plas.scheduler.server.round_trips import SAMPLE_COUNT, PeerRoundTrips


def add_samples(round_trips, delays_s, role="gateway", count=SAMPLE_COUNT):
    for _ in range(count):
        for peer, delay_s in delays_s.items():
            round_trips.add_sample(peer, role, delay_s)
    return round_trips.find_slow_peers()


@pytest.mark.parametrize("role", ["gateway", "engine_host"])
def test_peer_is_slow_after_a_full_window_and_until_one_fast_sample(role):
    round_trips = PeerRoundTrips()
    assert add_samples(round_trips, {1: 0.002, 2: 0.002}, role) == set()
    assert add_samples(round_trips, {1: 0.002, 2: 0.15}, role, SAMPLE_COUNT - 1) == set()
    assert add_samples(round_trips, {1: 0.002, 2: 0.15}, role, 1) == {2}
    assert add_samples(round_trips, {2: 0.002}, role, 1) == set()


def test_peer_is_compared_only_with_connected_peers_of_its_role():
    round_trips = PeerRoundTrips()
    add_samples(round_trips, {1: 0.002}, "engine_host")
    assert add_samples(round_trips, {2: 0.15, 3: 0.15}) == set()
    assert add_samples(round_trips, {4: 0.002, 5: 0.002}) == {2, 3}
    round_trips.remove_peer(4)
    assert add_samples(round_trips, {5: 0.002, 6: 0.5}, "remote") == set()


@pytest.mark.parametrize("distance_s", [0.0, 0.15, 1.0])
def test_equal_distances_with_random_queueing_make_no_peer_slow(distance_s):
    rng, round_trips = random.Random(0), PeerRoundTrips()
    for _ in range(1000):
        delays_s = {peer: distance_s + rng.expovariate(20) for peer in range(4)}
        assert add_samples(round_trips, delays_s, count=1) == set()
