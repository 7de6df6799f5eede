"""The last replies of a connection that has sent QUIT."""

import socket

from ..support.polling import wait_until
from ..support.resp import encode_command

VALUE = b"x" * 100_000
READ_COUNT = 500


def test_close_timeout_applies_only_after_the_last_reply(cluster):
    observer, slow_reader, idle_reader = (cluster.open_connection("main1") for _ in range(3))
    assert observer.run_command("SET", "report", VALUE) == b"OK"
    for connection in (slow_reader, idle_reader):
        connection.send_bytes(encode_command("GET", "report") * READ_COUNT + encode_command("QUIT"))
    # Its replies fit in the socket of the node, which the kernel abandons some minutes after a close.
    half_closed_reader = cluster.open_connection("main1")
    half_closed_reader.send_bytes(encode_command("CLIENT", "SETNAME", "half_closed")
                                  + encode_command("GET", "report") * 3 + encode_command("QUIT"))
    half_closed_reader._socket.shutdown(socket.SHUT_WR)
    slow_replies = []

    def read_until_finished_client_is_closed():
        if len(slow_replies) < READ_COUNT:
            slow_replies.append(slow_reader.read_reply())
        return b"name=finished" not in observer.run_command("CLIENT", "LIST")

    for _ in range(2):  # Two close timeouts pass.
        finished_client = cluster.open_connection("main1")
        assert finished_client.run_pipeline([("CLIENT", "SETNAME", "finished"), ("QUIT",)]) == [b"OK"] * 2
        wait_until(read_until_finished_client_is_closed, "the finished client is closed", timeout=45,
                   interval=0.1)
    assert b"name=half_closed" in observer.run_command("CLIENT", "LIST")
    assert [half_closed_reader.read_reply() for _ in range(5)] == [b"OK", VALUE, VALUE, VALUE, b"OK"]
    wait_until(lambda: b"name=half_closed" not in observer.run_command("CLIENT", "LIST"),
               "the half-closed client is closed")
    for connection, replies in ((slow_reader, slow_replies), (idle_reader, [])):
        replies += [connection.read_reply() for _ in range(READ_COUNT + 1 - len(replies))]
        assert replies == [VALUE] * READ_COUNT + [b"OK"]
