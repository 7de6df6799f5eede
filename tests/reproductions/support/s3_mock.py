"""A minimal in-memory S3 server on loopback, with a hook that can delay or fail each request."""

import http.server
import pathlib
import threading
import time
import urllib.parse


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        offset = 0
        while (
            self.server.bytes_per_second
            and len(body) >= self.server.min_slow_reply_bytes
            and offset < len(body)
        ):
            count = max(1, self.server.bytes_per_second // 2)
            self.wfile.write(body[offset:offset + count])
            offset += count
            time.sleep(0.5)
        self.wfile.write(body[offset:])

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        key = url.path.partition("/bucket")[2].lstrip("/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        objects = self.server.objects
        status = self.server.hook(self.command, key)
        if status:
            return self.send_reply(status, b"<Error><Code>InjectedFault</Code></Error>")
        if self.command == "PUT":
            if self.headers.get("If-None-Match") and key in objects:
                return self.send_reply(412)
            objects[key] = body
            return self.send_reply(200)
        if not key:
            return self.send_reply(200, self.format_listing(dict(urllib.parse.parse_qsl(url.query))).encode())
        content = objects.get(key)
        if content is None:
            return self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if "Range" not in self.headers:
            return self.send_reply(200, content)
        first, last = map(int, self.headers["Range"].partition("=")[2].split("-"))
        self.send_reply(206, content[first:last + 1]) if first < len(content) else self.send_reply(416)

    def format_listing(self, query):
        prefix, start_after = query.get("prefix", ""), query.get(
            "continuation-token", query.get("start-after", "")
        )
        names = {name for name in list(self.server.objects) if name.startswith(prefix)}
        if "delimiter" in query:
            names = {prefix + "".join(name[len(prefix):].partition("/")[:2]) for name in names}
        names = sorted(name for name in names if name > start_after)
        page = names[: min(self.server.page_size, int(query.get("max-keys", 1000)))]
        entries = [
            (
                f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
                if name.endswith("/")
                else f"<Contents><Key>{name}</Key></Contents>"
            )
            for name in page
        ]
        token = f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if len(page) < len(names) else ""
        truncation = f"<IsTruncated>{'true' if token else 'false'}</IsTruncated>{token}"
        return f"<ListBucketResult>{truncation}{''.join(entries)}</ListBucketResult>"

    do_GET = do_PUT = handle_request


class S3Mock(http.server.ThreadingHTTPServer):
    """`hook(method, key)` runs before each request, and may block or return an HTTP error status.

    A nonzero `bytes_per_second` limits the rate of each reply's body of at least `min_slow_reply_bytes`.
    """

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, port, host="127.0.0.1"):
        super().__init__((host, port), RequestHandler)
        self.bytes_per_second = self.min_slow_reply_bytes = 0
        self.objects, self.hook, self.page_size = {}, lambda method, key: None, 1000
        self.url = f"s3://bucket?endpoint=http://{host}:{port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        pass  # A client that has given up closes its connection.

    def list_log_keys(self):
        return sorted((key for key in list(self.objects) if "/log/" in key), key=lambda key: key[-20:])


def add_s3_archive(cluster, urls_by_site):
    """Stops the cluster, adds an [[archive]] table for each site, and starts it."""
    cluster.run_cluster_command("down")
    credentials_path = pathlib.Path(cluster.directory) / "s3-credentials"
    credentials_path.write_text("aws_access_key_id = test-id\naws_secret_access_key = test-secret\n")
    with open(cluster.config_path, "a") as file:
        for site, url in urls_by_site.items():
            file.write(
                f'\n[[archive]]\nsite = "{site}"\nurl = "{url}"\ncredentials_file = "{credentials_path}"\n'
            )
    cluster.run_cluster_command("up")
