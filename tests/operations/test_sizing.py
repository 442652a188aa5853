"""The layout that a call rate gives, and where the primaries of a new fleet start."""

import argparse

import pytest

from plas.cli import up
from plas.launcher.sizing import FleetSize, choose_fleet_size
from plas.runtime.config import StoreMemberSettings
from plas.store.postgres.replication import choose_first_primary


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
    up.add_arguments(parser := argparse.ArgumentParser())
    arguments = parser.parse_args(options.split())
    arguments.log_level = "info"
    identity = up.resolve_identity(arguments, tmp_path, None)
    config = up.build_config(arguments, up.LocalSettings(), identity)
    topology = up.build_topology(arguments, tmp_path, identity, config)
    process_counts = topology.scheduler_count, topology.gateway_count, topology.engine_host_count
    assert (identity.cell_count, identity.shard_count, *process_counts) == expected_counts


@pytest.mark.parametrize("hosts_by_cell", [["abc"] * 4, ["abc", "bca", "cab", "cba"]])
def test_cells_on_the_same_hosts_have_different_first_primaries(hosts_by_cell):
    primary_hosts = ""
    for cell, hosts in enumerate(hosts_by_cell):
        members = [StoreMemberSettings(name=str(i), host=host) for i, host in enumerate(hosts)]
        primary_hosts += hosts[int(choose_first_primary(members, cell))]
    assert primary_hosts == "abca"
