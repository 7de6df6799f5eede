"""Checks a recorded history against the promises. Performs no I/O."""
