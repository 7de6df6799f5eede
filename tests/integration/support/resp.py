"""A RESP2 and RESP3 client that never retries and returns errors as values, unlike stock clients."""

import dataclasses
import re
import select
import socket


@dataclasses.dataclass(frozen=True)
class ErrorReply:
    message: str

    @property
    def code(self):
        return self.message.split(" ", 1)[0]


def get_error_code(reply):
    """Returns None unless `reply` is an error."""
    return reply.code if isinstance(reply, ErrorReply) else None


def is_position(reply):
    return isinstance(reply, bytes) and re.fullmatch(rb"\d+-\d+", reply) is not None


def parse_position(reply):
    """Returns (epoch, LSN)."""
    assert is_position(reply), f"expected a position, got {reply!r}"
    return tuple(int(number) for number in reply.split(b"-"))


def parse_map(reply):
    """Returns a RESP2 name-value array as a dict with str keys."""
    assert isinstance(reply, list), f"expected a name-value array, got {reply!r}"
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2])}


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def encode_command(*arguments):
    parts = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%b\r\n" % (len(part), part) for part in parts)


class Connection:
    """Strings are bytes. A timeout or a closed connection raises OSError."""

    def __init__(self, address, timeout=30, tls_context=None):
        self._socket = socket.create_connection(parse_address(address), timeout)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self._socket = tls_context.wrap_socket(self._socket, server_hostname=parse_address(address)[0])
        self._buffer = bytearray()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self._socket.close()

    def send_bytes(self, data):
        self._socket.sendall(data)

    def send_command(self, *arguments):
        self.send_bytes(encode_command(*arguments))

    def run_command(self, *arguments):
        self.send_command(*arguments)
        return self.read_reply()

    def run_pipeline(self, commands, batch_size=200):
        replies = []
        for index in range(0, len(commands), batch_size):
            batch = commands[index:index + batch_size]
            self.send_bytes(b"".join(encode_command(*command) for command in batch))
            replies += [self.read_reply() for _ in batch]
        return replies

    def is_readable(self, timeout):
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        return bool(self._buffer or poller.poll(timeout * 1000))

    def read_reply(self):
        line = self.read_line()
        kind, text = line[:1], line[1:]
        if kind == b"+":
            return text
        if kind == b"-":
            return ErrorReply(text.decode())
        if kind == b":":
            return int(text)
        if kind == b"_" or text == b"-1":
            return None
        if kind in b"$=":
            return self._read_bytes(int(text) + 2)[:-2]
        if kind == b"%":
            return {self.read_reply().decode(): self.read_reply() for _ in range(int(text))}
        assert kind in b"*~>", f"unexpected reply {line!r}"
        return [self.read_reply() for _ in range(int(text))]

    def _receive_bytes(self):
        data = self._socket.recv(1 << 16)
        if not data:
            raise ConnectionError("the server closed the connection")
        self._buffer += data

    def read_line(self):
        while (index := self._buffer.find(b"\r\n")) < 0:
            self._receive_bytes()
        return self._read_bytes(index + 2)[:-2]

    def _read_bytes(self, byte_count):
        while len(self._buffer) < byte_count:
            self._receive_bytes()
        data = bytes(self._buffer[:byte_count])
        del self._buffer[:byte_count]
        return data
