"""A copy of a request must not take effect after its client has resubmitted it elsewhere."""

import socket
import time

import pytest
from msgspec.structs import replace

from plas.gateway.http import stalls
from plas.protocol import calls
from plas.protocol.moves import Redirect
from plas.protocol.multiplex import Request, encode_frame
from plas.protocol.slots import Resize
from plas.protocol.wire import Announcement
from tests.gateway.test_multiplex import UPGRADE, read_frame, send_bytes
from tests.http.background import TIMEOUT_S


def test_sdk_request_follows_redirects_only_under_its_first_slot_map(scripted):
    owners, scheduler = scripted.gateway.owners, scripted.owner
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE[:-2] + b"Plas-Multiplex-Connection: 7 0\r\n\r\n")
        list(iter(channel.readline, b"\r\n"))
        send_bytes(channel, encode_frame([Request(1, "DELETE", "/v1/programs/p", "", b"")]))
        scheduler.send(Redirect(scheduler.receive(calls.DeleteProgram).request_id, 0))
        resent = scheduler.receive(calls.DeleteProgram)
        assignment = replace(owners.slot_map.assignment, shards=[(0, 1)])
        cells = {0: replace(owners.slot_map.cells[0], shard_count=2)}
        scheduler.send(replace(owners.slot_map, version=1, cells=cells, assignment=assignment))
        scheduler.send(Redirect(resent.request_id, 1))
        [response] = read_frame(channel)
        assert response.status == 503 and b"owner_changed" in response.body


def test_change_has_the_time_at_which_it_was_read_before_a_pause(scripted):
    server, pause_s = scripted.gateway.server, 0.3
    handle_request = server.handler

    def handle_and_pause(exchange):
        server.handler = handle_request
        handle_request(exchange)
        time.sleep(pause_s)

    offset_s = scripted.gateway.owners.cells.own_link.directory.get_owner(0).clock_offset_s
    server.handler = handle_and_pause
    scripted.send("DELETE", "/v1/programs/late")
    request = scripted.owner.receive(calls.DeleteProgram)
    assert request.arrived_at <= time.monotonic() + offset_s - pause_s


@pytest.mark.parametrize("delay", ["socket", "proxy", "network"])
def test_change_is_dated_before_a_delay_on_its_way_to_the_gateway(scripted, delay):
    """After a delay in the network, the client's close arrives with the request."""
    offset_s = scripted.gateway.owners.cells.own_link.directory.get_owner(0).clock_offset_s
    sent_at = time.monotonic()

    def send_while_the_loop_is_blocked():
        headers = {"X-Plas-Request-Time": str(time.time() - 30)} if delay == "proxy" else {}
        request = scripted.send("DELETE", "/v1/programs/late", headers=headers)
        queued_at = time.monotonic()
        if delay == "network":
            request.close()
        time.sleep(0.3 if delay == "socket" else 0)
        return queued_at

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(stalls, "MIN_STALL_S", 600)
        queued_at = scripted.loop.call(send_while_the_loop_is_blocked)
        arrived_at = scripted.owner.receive(calls.DeleteProgram).arrived_at
    assert arrived_at - offset_s < (queued_at + 0.15 if delay == "socket" else sent_at - 20)


def test_one_delayed_announcement_does_not_make_a_change_look_older(scripted):
    scheduler = scripted.owner
    scripted.send("DELETE", "/v1/programs/p")
    request = scheduler.receive(calls.DeleteProgram)
    scheduler.send(Announcement({0: 1}, [], wall_time=-500))
    scheduler.send(Redirect(request.request_id, 0))
    arrived_at = scheduler.receive(calls.DeleteProgram).arrived_at
    assert request.arrived_at - 100 < arrived_at <= request.arrived_at


@pytest.mark.parametrize("epoch", [1, 2])
def test_change_keeps_its_time_across_a_suspension_of_the_gateway(scripted, epoch):
    """A suspension shows only as a step of the owner's clock against the local one."""
    scheduler, resumed_at = scripted.owner, 1000.0
    scripted.send("DELETE", "/v1/programs/p")
    request = scheduler.receive(calls.DeleteProgram)
    scheduler.send(Announcement({0: epoch}, [], wall_time=resumed_at))
    scheduler.send(Redirect(request.request_id, 0))
    assert scheduler.receive(calls.DeleteProgram).arrived_at < request.arrived_at + 100
    scripted.send("DELETE", "/v1/programs/later")
    assert scheduler.receive(calls.DeleteProgram).arrived_at > resumed_at - 100


@pytest.mark.parametrize("resize_id", [1, 3, None])
def test_plain_change_follows_its_slot_only_within_one_resize(scripted, resize_id):
    slot_map, scheduler = scripted.gateway.owners.slot_map, scripted.owner
    response = scripted.send("DELETE", "/v1/programs/p")
    request = scheduler.receive(calls.DeleteProgram)
    cells = {0: replace(slot_map.cells[0], shard_count=2)}
    slot_map = replace(
        slot_map,
        version=4,
        cells=cells,
        assignment=replace(slot_map.assignment, shards=[(0, 1)]),
        resize=resize_id and Resize(resize_id, slot_map.assignment, cells),
    )
    scheduler.send(slot_map)
    scheduler.send(Announcement({0: 1, 1: 1}, [], map_version=4))
    scheduler.send(Redirect(request.request_id, 4))
    if resize_id == 1:
        assert scheduler.receive(calls.DeleteProgram).shard == 1
    else:
        assert response.getresponse().status == 503
