//! The network file: genesis, roster and release pin.
