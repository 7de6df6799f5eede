"""An S3 server on loopback with injectable faults, for one archive location. It checks no signature."""

import base64
import hashlib
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote, urlsplit
from xml.sax.saxutils import escape

BUCKET = "sitelog"
OUTAGES = ["error", "hang", "close"]
MAX_KEY_COUNT = 1000

Response = tuple[int, bytes]


def format_error(status: int, code: str) -> Response:
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class ObjectServer:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self.outage = ""  # Empty, or one of OUTAGES.
        self.delay_seconds = 0.0  # Of each reply.
        # Runs after an object is stored, and before its writer gets the reply.
        self.on_stored: Callable[[str], None] = lambda name: None
        self._directory = directory
        self._lock = threading.Lock()
        self._heal_event = threading.Event()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), self._create_handler_class())
        self.url = f"s3://{BUCKET}?endpoint=http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def stop_server(self) -> None:
        self.heal_faults()
        self._server.shutdown()
        self._server.server_close()

    def heal_faults(self) -> None:
        self.outage, self.delay_seconds, self.on_stored = "", 0, lambda name: None
        heal_event, self._heal_event = self._heal_event, threading.Event()
        heal_event.set()

    def get_path(self, name: str) -> Path:
        return self._directory / quote(name, safe="")

    def list_names(self) -> list[str]:
        with self._lock:
            return sorted(unquote(path.name) for path in self._directory.iterdir())

    def list_log_objects(self, branch: str) -> dict[int, str]:
        """Returns the names by end LSN."""
        return {int(name.rpartition("/")[2]): name for name in self.list_names()
                if name.startswith(f"{branch}/log/")}

    def _put_object(self, name: str, body: bytes, content_md5: str, is_conditional: bool) -> Response:
        if base64.b64decode(content_md5) != hashlib.md5(body).digest():
            return format_error(400, "BadDigest")
        with self._lock:
            if is_conditional and self.get_path(name).exists():
                return format_error(412, "PreconditionFailed")
            self.get_path(name).write_bytes(body)
        self.on_stored(name)
        return 200, b""

    def _get_object(self, name: str, byte_range: str) -> Response:
        try:
            with self._lock:
                body = self.get_path(name).read_bytes()
        except FileNotFoundError:
            return format_error(404, "NoSuchKey")
        if not byte_range:
            return 200, body
        first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
        return (206, body[first:last + 1]) if first < len(body) else format_error(416, "InvalidRange")

    def _list_objects(self, parameters: dict[str, str]) -> Response:
        prefix, delimiter = parameters.get("prefix", ""), parameters.get("delimiter", "")
        entries: dict[str, str] = {}
        for name in (name for name in self.list_names() if name.startswith(prefix)):
            if delimiter and delimiter in name[len(prefix):]:
                name = name[:name.index(delimiter, len(prefix)) + 1]
                entries[name] = f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            else:
                entries[name] = f"<Contents><Key>{escape(name)}</Key></Contents>"
        start_after = parameters.get("continuation-token", parameters.get("start-after", ""))
        names = [name for name in entries if name > start_after]
        page = names[:min(MAX_KEY_COUNT, int(parameters.get("max-keys", MAX_KEY_COUNT)))]
        elements = [entries[name] for name in page]
        elements.append(f"<IsTruncated>{str(page != names).lower()}</IsTruncated>")
        if page != names:
            elements.append(f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>")
        return 200, f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode()

    def _serve_request(self, request: BaseHTTPRequestHandler) -> Response | None:
        """Returns None to close the connection without a reply."""
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        heal_event, outage = self._heal_event, self.outage
        if outage == "error":
            return format_error(503, "ServiceUnavailable")
        if outage == "close":
            return None
        if outage == "hang":
            heal_event.wait()  # The request then takes effect, although its sender may have given up.
        url = urlsplit(request.path)
        name = unquote(url.path).removeprefix(f"/{BUCKET}").removeprefix("/")
        if request.command == "PUT":
            response = self._put_object(name, body, request.headers.get("Content-MD5", ""),
                                        request.headers.get("If-None-Match") == "*")
        elif name:
            response = self._get_object(name, request.headers.get("Range", ""))
        else:
            response = self._list_objects(dict(parse_qsl(url.query)))
        heal_event.wait(self.delay_seconds)
        return response

    def _create_handler_class(self) -> type[BaseHTTPRequestHandler]:
        serve_request = self._serve_request

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle(self) -> None:
                try:
                    super().handle()
                except OSError:
                    pass  # The node was killed, or its request has timed out.

            def do_GET(self) -> None:
                response = serve_request(self)
                if response is None:
                    self.close_connection = True
                    return
                self.send_response_only(response[0])
                self.send_header("Content-Length", str(len(response[1])))
                self.end_headers()
                self.wfile.write(response[1])

            do_PUT = do_GET

        return Handler
