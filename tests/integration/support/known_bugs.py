"""Marks the final assertion of a test of an open bug, which docs/known-issues.md lists."""

import contextlib

import pytest


@contextlib.contextmanager
def expect_known_bug(name, is_strict=True):
    """Reports a failed assertion in the block as an expected failure. One outside it fails the test.

    With `is_strict`, for a bug that shows in every run, a block that passes fails the test.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{name}: {error}")
    if is_strict:
        pytest.fail(f"{name} no longer shows: remove expect_known_bug and its entry in docs/known-issues.md")
