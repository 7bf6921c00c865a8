//! Headers, bundles and slices, through the public interface.

mod blocks;
mod bundles;
mod headers;
mod slices;
