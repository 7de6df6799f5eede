import http.client

from .polling import RECOVERY_TIMEOUT


def fetch_path(cluster, name, path, tls_context=None):
    """Returns the status code and the text of a GET from the process `name`."""
    address = cluster.get_address(name, "http")
    connection = (http.client.HTTPSConnection(address, timeout=RECOVERY_TIMEOUT, context=tls_context)
                  if tls_context else http.client.HTTPConnection(address, timeout=RECOVERY_TIMEOUT))
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def fetch_metrics(cluster, name):
    """Returns the values by series, without the prefix sitelog_."""
    status, text = fetch_path(cluster, name, "/metrics")
    assert status == 200, text
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series.removeprefix("sitelog_"): float(value) for series, value in samples}
