"""Verify a backup, and copy it to a new or empty data directory."""

import argparse

from plas.cli.backup import add_arguments as add_arguments
from plas.deploy.backup import restore_backup


def run(arguments: argparse.Namespace) -> int:
    restore_backup(arguments.backup, arguments.data_dir)
    print(f"restored {arguments.backup} to {arguments.data_dir}")
    return 0
