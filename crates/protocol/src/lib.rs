//! Messages, sync, cross-check and swarm, with no I/O.
