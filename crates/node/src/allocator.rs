//! Makes glibc's allocator give memory back. Other allocators do that by themselves.
//!
//! A node's memory comes in bursts, at a catch-up or a reorganisation, and glibc keeps the high-water mark of
//! each thread's arena for good. `journal/node-memory.md` has the measurements.
#![allow(unsafe_code)]

/// Only the main arena can be trimmed in full, so all threads of the process share it from here on.
pub fn share_one_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the call takes no pointers, and sets one integer under the allocator's lock.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Returns free pages to the system. They cost a fault each when next used, so call it between bursts.
pub fn trim() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the call takes no pointers, touches only free chunks, and locks each arena while it does.
    unsafe {
        libc::malloc_trim(0);
    }
}
