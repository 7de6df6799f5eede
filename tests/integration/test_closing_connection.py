"""The last replies of a connection that has sent QUIT."""

from .support.polling import wait_until
from .support.resp import encode_command

VALUE = b"x" * 100_000
READ_COUNT = 500


def test_close_timeout_applies_only_without_progress(cluster):
    observer, slow_reader, idle_reader = (cluster.open_connection("main1") for _ in range(3))
    assert observer.run_command("SET", "report", VALUE) == b"OK"
    assert idle_reader.run_command("CLIENT", "SETNAME", "idle") == b"OK"
    for connection in (slow_reader, idle_reader):
        connection.send_bytes(encode_command("GET", "report") * READ_COUNT + encode_command("QUIT"))
    slow_replies = []

    def read_until_idle_reader_is_closed():
        slow_replies.append(slow_reader.read_reply())
        return b"name=idle" not in observer.run_command("CLIENT", "LIST")

    assert not read_until_idle_reader_is_closed()
    wait_until(read_until_idle_reader_is_closed, "the idle reader is closed", timeout=45, interval=0.1)
    slow_replies += [slow_reader.read_reply() for _ in range(READ_COUNT + 1 - len(slow_replies))]
    assert slow_replies == [VALUE] * READ_COUNT + [b"OK"]
