"""The check that a store was created by this version and for this fleet."""

from collections.abc import Sequence

from plas.store.interface import SCHEMA_VERSION, Layout, StoreRefusedError


def check_layout(layout_row: Sequence[int], expected_layout: Layout) -> None:
    """Compare the only row of the `layout` table with the node's configuration."""
    schema_version, *fields = layout_row
    if schema_version != SCHEMA_VERSION:
        raise StoreRefusedError(
            f"the store has schema version {schema_version}, expected {SCHEMA_VERSION}"
        )
    if Layout(*fields) != expected_layout:
        raise StoreRefusedError(
            f"the store was created for {Layout(*fields)}, but the configuration has "
            f"{expected_layout}; cell and shard counts cannot change"
        )
