"""Clients that record every request and reply."""
