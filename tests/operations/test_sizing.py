"""The layout that a call rate gives, and where the primaries of a new fleet start."""

import argparse
from collections import Counter
from itertools import chain

import pytest

from plas.cli import up
from plas.launcher.sizing import FleetSize, choose_fleet_size
from plas.launcher.topology import ClusterPlan
from plas.runtime.config import StoreMemberSettings
from plas.runtime.ports import PortReservations
from plas.store.postgres.replication import choose_first_primary


def build_topology(data_dir, options):
    up.add_arguments(parser := argparse.ArgumentParser())
    arguments = parser.parse_args(options.split())
    arguments.log_level = "info"
    identity = up.resolve_identity(arguments, data_dir, None)
    config = up.build_config(arguments, up.LocalSettings(), identity)
    return identity, up.build_topology(arguments, data_dir, identity, config)


def test_fleet_size_follows_the_call_rate():
    assert choose_fleet_size(1) == FleetSize(1, 1, 1, 1)
    assert choose_fleet_size(20_000) == FleetSize(3, 18, 14, 12)
    assert choose_fleet_size(1, cell_count=2) == FleetSize(2, 2, 2, 2)


@pytest.mark.parametrize(
    ("options", "expected_counts"),
    [
        ("--call-rate 20000 --engines 400", (3, 6, 18, 14, 12)),
        ("--call-rate 20000 --engines 400 --cells 2 --schedulers 4", (2, 4, 4, 14, 10)),
        ("--call-rate 20000 --engines 2", (2, 1, 2, 14, 10)),
        ("--call-rate 100 --engines 400", (1, 8, 1, 1, 1)),
    ],
)
def test_up_takes_its_defaults_from_the_call_rate(tmp_path, options, expected_counts):
    identity, topology = build_topology(tmp_path, options)
    process_counts = topology.scheduler_count, topology.gateway_count, topology.engine_host_count
    assert (identity.cell_count, identity.shard_count, *process_counts) == expected_counts


@pytest.mark.parametrize(
    ("server_count", "core_count", "options", "expected_counts"),
    [
        (2, 32, "", (1, 1, 1)),
        (100, 32, "", (2, 3, 3)),
        (400, 4, "", (2, 2, 2)),
        (100, 32, "--call-rate 100", (1, 1, 1)),
        (100, 32, "--engine-hosts 7 --gateways 1", (2, 1, 7)),
        (2, 32, "--call-rate 1000", (2, 4, 2)),
        (2, 32, "--cells 2", (2, 2, 2)),
        (100, 32, "--cells 2", (2, 3, 4)),
    ],
)
def test_up_starts_the_processes_that_its_servers_need(
    tmp_path, monkeypatch, server_count, core_count, options, expected_counts
):
    monkeypatch.setattr(up, "count_usable_cores", lambda: core_count)
    urls = [f"http://server-{index}" for index in range(server_count)]
    options += "".join(f" --server-url={url}" for url in urls)
    identity, topology = build_topology(tmp_path, f"{options} --engines={server_count} --port=0")
    with PortReservations() as ports:
        plan = ClusterPlan(topology, identity, ports)
        assert ClusterPlan(topology, identity, ports, plan).placements == plan.placements
    counts = Counter(placement.role for placement in plan.placements.values())
    assert (counts["scheduler"], counts["gateway"], counts["engine"]) == expected_counts
    urls_by_host = [item.server_urls for item in plan.placements.values() if item.role == "engine"]
    assert sorted(chain(*urls_by_host)) == sorted(urls)
    assert max(map(len, urls_by_host)) - min(map(len, urls_by_host)) <= 1


@pytest.mark.parametrize("hosts_by_cell", [["abc"] * 4, ["abc", "bca", "cab", "cba"]])
def test_cells_on_the_same_hosts_have_different_first_primaries(hosts_by_cell):
    primary_hosts = ""
    for cell, hosts in enumerate(hosts_by_cell):
        members = [StoreMemberSettings(name=str(i), host=host) for i, host in enumerate(hosts)]
        primary_hosts += hosts[int(choose_first_primary(members, cell))]
    assert primary_hosts == "abca"
