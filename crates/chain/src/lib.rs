//! Base-chain headers, work, bundles and slices.
