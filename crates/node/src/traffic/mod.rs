//! Counts the day's traffic as a carrier would, and keeps the count across restarts.

mod counted;

use std::sync::{Arc, Mutex, MutexGuard};

use jiff::tz::TimeZone;
use jiff::{Timestamp, Zoned};
use kestrel_store::{Disk, map_with_retries, replace_file};
use tokio::sync::Notify;

pub use counted::{CountedStream, CountedTransport};

use crate::api::Traffic;
use crate::limits::{TRAFFIC_SAVE_GAP, UNSAVED_TRAFFIC_BYTES};
use crate::{Clock, blocking};

const FILE: &str = "traffic.json";

pub struct TrafficMeter {
    clock: Arc<dyn Clock>,
    disk: Arc<dyn Disk>,
    count: Mutex<Count>,
    save_is_due: Notify,
    /// Held during a save, so that an older count never replaces a newer one.
    saving: Mutex<()>,
}

struct Count {
    today: Traffic,
    unsaved_bytes: u64,
}

impl TrafficMeter {
    /// An unreadable file counts as none.
    pub fn open(disk: Arc<dyn Disk>, clock: Arc<dyn Clock>) -> Arc<Self> {
        let saved = map_with_retries(&*disk, FILE)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let count = Mutex::new(Count { today: saved.unwrap_or_default(), unsaved_bytes: 0 });
        Arc::new(Self { clock, disk, count, save_is_due: Notify::new(), saving: Mutex::new(()) })
    }

    pub fn today(&self) -> Traffic {
        self.count().today
    }

    fn add(&self, received_bytes: u64, sent_bytes: u64) {
        let Count { today, unsaved_bytes } = &mut *self.count();
        today.received_bytes = today.received_bytes.saturating_add(received_bytes);
        today.sent_bytes = today.sent_bytes.saturating_add(sent_bytes);
        let was_due = *unsaved_bytes >= UNSAVED_TRAFFIC_BYTES;
        *unsaved_bytes += received_bytes + sent_bytes;
        if !was_due && *unsaved_bytes >= UNSAVED_TRAFFIC_BYTES {
            self.save_is_due.notify_one();
        }
    }

    /// The count of the present day.
    fn count(&self) -> MutexGuard<'_, Count> {
        let mut count = self.count.lock().expect("nothing panics under this lock");
        let now = self.clock.wall().as_secs();
        if !(count.today.since_unix..count.today.until_unix).contains(&now)
            && let Some(day) = empty_day(now, TimeZone::system())
        {
            count.today = day;
        }
        count
    }

    /// It blocks.
    pub fn save(&self) {
        let _only_save = self.saving.lock();
        self.count().unsaved_bytes = 0;
        let bytes = serde_json::to_vec(&self.today()).expect("the count is plain numbers");
        if let Err(error) = replace_file(&*self.disk, FILE, &bytes) {
            tracing::debug!(%error, "cannot save the day's traffic");
        }
    }

    /// Saves by bytes and not by time, so that a quiet node leaves its disk asleep.
    pub async fn keep_saved(self: Arc<Self>) {
        loop {
            self.save_is_due.notified().await;
            let meter = self.clone();
            blocking(move || meter.save()).await;
            tokio::time::sleep(TRAFFIC_SAVE_GAP).await;
        }
    }
}

/// From the midnight before `unix` to the next. `None` if the clock is beyond the calendar.
fn empty_day(unix: u64, zone: TimeZone) -> Option<Traffic> {
    let now = Timestamp::from_second(unix.try_into().ok()?).ok()?.to_zoned(zone);
    let start = |day: &Zoned| day.start_of_day().ok()?.timestamp().as_second().try_into().ok();
    let (since_unix, until_unix) = (start(&now)?, start(&now.tomorrow().ok()?)?);
    Some(Traffic { since_unix, until_unix, received_bytes: 0, sent_bytes: 0 })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};
    use std::time::Duration;

    use kestrel_store::MemoryDisk;

    use super::*;

    const NOON_UTC: u64 = 1_800_014_400;

    impl Clock for AtomicU64 {
        fn elapsed(&self) -> Duration {
            Duration::ZERO
        }

        fn wall(&self) -> Duration {
            Duration::from_secs(self.load(Ordering::Relaxed))
        }
    }

    fn bytes(meter: &TrafficMeter) -> (u64, u64) {
        (meter.today().received_bytes, meter.today().sent_bytes)
    }

    #[test]
    fn the_count_outlives_a_restart_but_not_midnight() {
        let (disk, clock) = (Arc::new(MemoryDisk::new()), Arc::new(AtomicU64::new(NOON_UTC)));
        let open = || TrafficMeter::open(disk.clone(), clock.clone());
        replace_file(&*disk, FILE, b"{damaged").unwrap();
        let meter = open();
        meter.add(700, 30);
        meter.save();

        clock.store(meter.today().until_unix - 1, Ordering::Relaxed);
        assert_eq!([bytes(&meter), bytes(&open())], [(700, 30); 2]);
        clock.fetch_add(1, Ordering::Relaxed);
        assert_eq!([bytes(&meter), bytes(&open())], [(0, 0); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crash_loses_only_what_was_too_little_to_save() {
        let (disk, clock) = (Arc::new(MemoryDisk::new()), Arc::new(AtomicU64::new(NOON_UTC)));
        let open = || TrafficMeter::open(disk.clone(), clock.clone());
        let meter = open();
        tokio::spawn(meter.clone().keep_saved());
        for (received, saved) in [(UNSAVED_TRAFFIC_BYTES - 1, 0), (1, UNSAVED_TRAFFIC_BYTES)] {
            meter.add(received, 0);
            tokio::time::sleep(TRAFFIC_SAVE_GAP).await;
            assert_eq!(bytes(&open()), (saved, 0));
        }
    }

    #[test]
    fn a_day_runs_from_one_local_midnight_to_the_next() {
        let day = empty_day(NOON_UTC, TimeZone::fixed(jiff::tz::offset(13))).unwrap();
        assert_eq!((day.since_unix, day.until_unix), (NOON_UTC - 3_600, NOON_UTC + 23 * 3_600));
    }
}
