from collections.abc import Iterator

import pytest

from tests.store.postgres_server import PostgresServer


@pytest.fixture(scope="package")
def shared_postgres(tmp_path_factory: pytest.TempPathFactory) -> Iterator[PostgresServer]:
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        yield server


@pytest.fixture
def postgres(shared_postgres: PostgresServer) -> PostgresServer:
    shared_postgres.reset()
    return shared_postgres


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"
