//! The lite node: sockets, workers and the HTTP API.
