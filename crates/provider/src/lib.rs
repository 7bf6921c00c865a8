//! A node with a block source and a signer.
