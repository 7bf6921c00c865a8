"""Checks a record against a ledger computed from its raw blocks."""
