//! Hints to Linux's allocator and scheduler. Elsewhere they do nothing.
//!
//! A node's memory comes in bursts, at a catch-up or a reorganisation, and glibc keeps the high-water mark of
//! each thread's arena for good. `journal/node-memory.md` and `journal/node-threads.md` have the measurements.

pub use system::{prefer_short_turns, share_one_arena, trim};

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod system {
    pub fn share_one_arena() {}
    pub fn trim() {}
    pub fn prefer_short_turns() {}
}

/// Neither `rustix` nor `nix` wraps `mallopt`, `malloc_trim` or `sched_setattr`, so these are called directly.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod system {
    use std::sync::Mutex;
    use std::time::Instant;

    /// Up to this much, a node keeps its free pages: the next block would fault them in again while a trader waits.
    const UNTRIMMED_BYTES: usize = 10 << 20;
    /// More than any buffer for a block takes.
    const MAPPED_BYTES: i32 = 4 << 20;
    const KEPT_BYTES: i32 = 16 << 20;
    const TURN_NS: u64 = 300_000;
    /// After a trim, the process goes without one for this many times as long.
    const PAUSE_PER_TRIM: u32 = 100;

    /// A trim holds up every thread that allocates, so all nodes of a process share one ration.
    struct Ration(Mutex<Option<Instant>>);

    impl Ration {
        fn spend(&self, work: impl FnOnce()) {
            let (Ok(mut next), began) = (self.0.try_lock(), Instant::now()) else { return };
            if next.is_none_or(|next| next <= began) {
                work();
                *next = Some(Instant::now() + began.elapsed() * PAUSE_PER_TRIM);
            }
        }
    }

    /// Only the main arena can be trimmed in full, so all threads of the process share it from here on.
    ///
    /// It also keeps what is freed until [`trim`], so that each block of a burst reuses the pages of the last.
    pub fn share_one_arena() {
        for (option, value) in [
            (libc::M_ARENA_MAX, 1),
            (libc::M_MMAP_THRESHOLD, MAPPED_BYTES),
            (libc::M_TRIM_THRESHOLD, KEPT_BYTES),
        ] {
            // SAFETY: the call takes no pointers, and sets one integer under the allocator's lock.
            #[expect(unsafe_code)]
            let _ = unsafe { libc::mallopt(option, value) };
        }
    }

    /// Returns free pages to the system, if the process holds more than `UNTRIMMED_BYTES`. They cost a fault
    /// each when next used, so call it between bursts.
    pub fn trim() {
        static RATION: Ration = Ration(Mutex::new(None));
        if private_bytes().is_none_or(|bytes| bytes > UNTRIMMED_BYTES) {
            // SAFETY: the call takes no pointers, touches only free chunks, and locks each arena while it does.
            #[expect(unsafe_code)]
            RATION.spend(|| _ = unsafe { libc::malloc_trim(0) });
        }
    }

    /// Resident memory that no file backs.
    fn private_bytes() -> Option<usize> {
        let statm = std::fs::read_to_string("/proc/self/statm").ok()?;
        let pages = |field| statm.split(' ').nth(field)?.parse::<usize>().ok();
        let (resident, file_backed) = (pages(1)?, pages(2)?);
        Some(resident.saturating_sub(file_backed) * rustix::param::page_size())
    }

    /// Asks for short turns on the CPU, which lets this thread cut in when it wakes behind a busy one. It gets no
    /// larger share, and needs no privilege. Kernels before 6.12 ignore the request.
    pub fn prefer_short_turns() {
        let request = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            // Threads that this one starts do heavy work, and get ordinary turns.
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: TURN_NS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `request`, which is live and states its own size.
        #[expect(unsafe_code)]
        unsafe {
            // An operator who chose another policy keeps it.
            if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const request, 0);
            }
        }
    }

    #[cfg(test)]
    mod tests {
        use super::*;

        #[test]
        fn no_trim_begins_during_another_or_soon_after_a_slow_one() {
            let (ration, mut trims) = (Ration(Mutex::new(None)), 0);
            ration.spend(|| {
                trims += 1;
                ration.spend(|| trims += 1);
                std::thread::sleep(std::time::Duration::from_secs(1));
            });
            ration.spend(|| trims += 1);
            assert_eq!(trims, 1);
            *ration.0.lock().unwrap() = Some(Instant::now());
            ration.spend(|| trims += 1);
            assert_eq!(trims, 2);
        }

        #[test]
        fn touched_pages_count_as_private() {
            let touched = std::hint::black_box(vec![1u8; 2 * UNTRIMMED_BYTES]);
            assert!(private_bytes().unwrap() >= touched.len());
        }
    }
}
