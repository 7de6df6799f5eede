import time

# Promise 5: a new primary accepts writes within 30 s.
RECOVERY_TIMEOUT = 30


def wait_until(get_value, description, timeout=RECOVERY_TIMEOUT, interval=0.05):
    """Returns the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting until {description}"
        time.sleep(interval)
    return value
