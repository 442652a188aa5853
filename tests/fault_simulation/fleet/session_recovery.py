"""`RecoveryScenario` with explicit programs in sessions, whose forwarding records can be lost."""

import asyncio
from dataclasses import replace

from plas.protocol.routing import build_stored_id, get_public_id, hash_session
from plas.store.sqlite.messages import AddTombstones, RaiseEpochs
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.recovery import TIMEOUT_S, RecoveryScenario

PROGRAM_COUNT = 16
NEW_PROGRAMS_PER_S = 0.3


class SessionRecoveryScenario(RecoveryScenario):
    """Calls have their session's header, and reads and deletions can lack it.

    `Result.program_id` is the stored ID, whose slot decides whether the result must remain.
    """

    crash_points = (*RecoveryScenario.crash_points, AddTombstones, RaiseEpochs)

    async def _run_clients(self):
        self._sessions = {}
        self._fetch, self._client.fetch = self._client.fetch, self._fetch_by_stored_id
        await asyncio.gather(*(self._run_session(f"s{index}") for index in range(PROGRAM_COUNT)))

    async def _run_session(self, session):
        """Begin further programs, so that each snapshot lacks some records."""
        while True:
            stored_id = build_stored_id(f"p{len(self._sessions)}", hash_session("t", session))
            self._sessions[stored_id] = session
            task = asyncio.create_task(self._run_program(stored_id))
            await asyncio.wait([task], timeout=self.rng.expovariate(NEW_PROGRAMS_PER_S) + 3)
            task.result() if task.done() else task.cancel()

    async def _fetch_by_stored_id(self, request):
        stored_id = request.path.split("/")[3]
        has_header = request.method == "PUT" or self.rng.random() < 0.3
        return await self._send_request(request, stored_id, has_header)

    async def _send_request(self, request, stored_id, has_header):
        path = request.path.replace(stored_id, get_public_id(stored_id))
        headers = {"x-session-id": self._sessions[stored_id]} if has_header else {}
        return await self._fetch(replace(request, path=path, headers=headers))

    def _check_results(self, must_remain):
        """Each program also has one state for requests with and without the header."""
        super()._check_results(must_remain)

        async def check_program(stored_id, is_deleted):
            path = f"/v1/programs/{stored_id}"
            read, deletion = Request("GET", path), Request("DELETE", path)
            status = (await self._send_request(read, stored_id, True)).status
            if status == 200 and is_deleted:
                self.results[:] = [item for item in self.results if item.program_id != stored_id]
                reply = await self._send_request(deletion, stored_id, False)
                assert reply.status == 200, f"P1: the deletion of {stored_id!r} got {reply}"
                status = (await self._send_request(read, stored_id, True)).status
                assert status == 410, f"P1: {stored_id!r} gets {status} after its deletion"
                self.counts["deletion"] += 1
            if status != 404:
                other_status = (await self._send_request(read, stored_id, False)).status
                assert other_status == status, f"P1: {stored_id!r} lacks its forwarding record"

        async def check_all():
            current_ids = {session: stored_id for stored_id, session in self._sessions.items()}
            await asyncio.gather(
                *(
                    check_program(key, key != current_ids[session] and self.rng.random() < 0.3)
                    for key, session in list(self._sessions.items())
                )
            )

        task = Process(self.simulation, "checks").start(check_all()).main_task
        self.simulation.run_until(task.done, TIMEOUT_S, "P5: the recovered fleet did not answer")
        task.result()
