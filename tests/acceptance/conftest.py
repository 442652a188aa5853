import pytest

from tests.acceptance.expectations import failures


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    """Fail a test in which `expect` has recorded a mismatch."""
    failures.clear()
    result = yield
    assert not failures, "\n".join(failures)
    return result
