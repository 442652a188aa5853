"""Open bugs in which a command or a route misleads an operator."""

import pytest

from plas.store.interface import Layout, StorePermanentError
from plas.store.migrations.catalog import check_layout
from tests.known_issues.marks import check_promise, mark_open_bug


@mark_open_bug("the message names only the stored and the configured layout")
def test_error_for_an_added_cell_names_initial_cell_count():
    with pytest.raises(StorePermanentError) as error:
        check_layout(Layout(0, 1, 1), Layout(0, 2, 1))
    with check_promise():
        assert "initial_cell_count" in str(error.value)
