"""Runs a network of real processes under faults, and records what its clients see."""
