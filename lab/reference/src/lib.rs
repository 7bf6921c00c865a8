//! The reference full validator.
