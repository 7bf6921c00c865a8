//! What the error that ends a connection says about who ended it.

use std::io::{Error, ErrorKind};

use kestrel_protocol::CloseReason;

/// Why a dial failed. An error that no callee is known to cause counts as the node's own: "unreachable"
/// may come from any router, and a failed look-up from any name server.
pub fn of_dial(error: &Error) -> CloseReason {
    match error.kind() {
        ErrorKind::ConnectionRefused => CloseReason::Refused,
        ErrorKind::TimedOut => CloseReason::TimedOut,
        ErrorKind::ConnectionReset
        | ErrorKind::BrokenPipe
        | ErrorKind::UnexpectedEof
        | ErrorKind::InvalidData => CloseReason::Reset,
        _ => CloseReason::Local,
    }
}

/// Why a monitor's dial failed. The last router says "host unreachable" of a server that is switched
/// off, and its name may go with it. The other providers' answers show whether it was the monitor's own
/// line instead, and the other monitors' reports whether it was its name server.
pub fn of_sounding(error: &Error) -> CloseReason {
    match error.kind() {
        ErrorKind::HostUnreachable | ErrorKind::NotFound => CloseReason::TimedOut,
        _ => of_dial(error),
    }
}

/// Why a connection ended after it was made.
pub fn of_connection(error: &Error) -> CloseReason {
    match error.kind() {
        // TCP reports an unreachable host only once it has given up waiting.
        ErrorKind::TimedOut | ErrorKind::HostUnreachable => CloseReason::TimedOut,
        ErrorKind::NetworkDown
        | ErrorKind::NetworkUnreachable
        | ErrorKind::AddrNotAvailable
        | ErrorKind::ConnectionAborted
        | ErrorKind::PermissionDenied => CloseReason::Local,
        _ => CloseReason::Reset,
    }
}

/// The error that speaks for a host with several addresses. One that is silent may be the live one, and
/// one that this network can't reach says nothing.
pub fn most_telling(first: Error, second: Error) -> Error {
    std::cmp::max_by_key(first, second, |error| match of_dial(error) {
        CloseReason::Local => 0,
        CloseReason::Refused => 1,
        CloseReason::Reset => 2,
        CloseReason::TimedOut => 3,
    })
}
