"""Seeded fault injection through the documented `sitelog` commands."""
