//! Headers, bundles and slices, through the public interface.

mod blocks;
mod bundles;
mod compact;
mod copies;
mod headers;
mod runs;
mod slices;
