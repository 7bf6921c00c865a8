//! A timer that wakes its thread once, and that any thread can put off without waking it.
//!
//! Tokio's timers are in a wheel, and one that is over 64 ms away wakes the thread at each level that it
//! passes. Linux has a timer that does not, and that also rings as soon as a laptop resumes.

use std::pin::Pin;
use std::sync::{Mutex, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::limits::ALARM_STEP;

pub trait Alarm: Send + Sync {
    /// Replaces the last time. A task that is waiting need not poll again.
    fn set(&self, due: Instant);

    /// Once it has been ready, set it before the next poll.
    fn poll(&self, cx: &mut Context) -> Poll<()>;
}

/// The best that the system has. It joins the current runtime.
pub fn new() -> Box<dyn Alarm> {
    #[cfg(target_os = "linux")]
    if let Ok(alarm) = linux::KernelAlarm::new() {
        return Box::new(alarm);
    }
    Box::new(RuntimeAlarm::new())
}

/// One task's alarm. Its times are rounded up to whole steps, so that close ones share a wake-up.
pub struct Deadline {
    alarm: Box<dyn Alarm>,
    began: Instant,
    set_for: Option<Instant>,
}

impl Default for Deadline {
    /// It joins the current runtime.
    fn default() -> Self {
        Self { alarm: new(), began: Instant::now(), set_for: None }
    }
}

impl Deadline {
    /// Has the task woken soon after `due`, in place of any earlier time.
    pub fn wake_at(&mut self, due: Instant, cx: &mut Context) {
        if self.set_for.is_some() && self.alarm.poll(cx).is_ready() {
            self.set_for = None;
        }
        let spare = (due - self.began).as_nanos() % ALARM_STEP.as_nanos();
        let due = due + ALARM_STEP - Duration::from_nanos(spare as u64);
        if self.set_for.replace(due) != Some(due) {
            self.alarm.set(due);
            if self.alarm.poll(cx).is_ready() {
                self.set_for = None;
                cx.waker().wake_by_ref();
            }
        }
    }
}

pub struct RuntimeAlarm {
    timer: Mutex<(Pin<Box<Sleep>>, Waker)>,
    runtime: Handle,
}

impl RuntimeAlarm {
    pub fn new() -> Self {
        let timer = Mutex::new((Box::pin(sleep_until(Instant::now())), Waker::noop().clone()));
        Self { timer, runtime: Handle::current() }
    }
}

impl Alarm for RuntimeAlarm {
    fn set(&self, due: Instant) {
        let (sleep, waker) = &mut *self.timer.lock().unwrap_or_else(PoisonError::into_inner);
        // Tokio's `reset` would still wake the thread at the old time, so the timer is made anew.
        let _runtime = self.runtime.enter();
        sleep.set(sleep_until(due));
        if sleep.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
            waker.wake_by_ref();
        }
    }

    fn poll(&self, cx: &mut Context) -> Poll<()> {
        let (sleep, waker) = &mut *self.timer.lock().unwrap_or_else(PoisonError::into_inner);
        waker.clone_from(cx.waker());
        sleep.as_mut().poll(cx)
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::task::ready;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::net::unix::pipe::Receiver;

    use super::*;

    /// A pipe's end is Tokio's one safe way to wait for a descriptor.
    pub struct KernelAlarm(Receiver);

    impl KernelAlarm {
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
            Receiver::from_owned_fd_unchecked(timer).map(Self)
        }
    }

    impl Alarm for KernelAlarm {
        fn set(&self, due: Instant) {
            // A wait of zero would turn the timer off.
            let wait = (due - Instant::now()).max(Duration::from_nanos(1));
            let it_value = wait.try_into().expect("a wait between two instants fits");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
                .expect("the timer and the time are valid");
        }

        /// Each expiry is a new event, and setting the timer empties it, so it is never read.
        fn poll(&self, cx: &mut Context) -> Poll<()> {
            // The only error is that the runtime is stopping.
            let Ok(()) = ready!(self.0.poll_read_ready(cx)) else { return Poll::Pending };
            let _forgets_the_event =
                self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            Poll::Ready(())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn an_alarm_rings_at_the_time_that_any_thread_last_set() {
        for alarm in [new(), Box::new(RuntimeAlarm::new())].map(std::sync::Arc::<dyn Alarm>::from) {
            for wait in [0, 30, 0].map(Duration::from_millis) {
                alarm.set(Instant::now() + Duration::from_secs(3_600));
                let awaited = alarm.clone();
                let waiter = tokio::spawn(poll_fn(move |cx| awaited.poll(cx)));
                tokio::time::sleep(Duration::from_millis(5)).await;
                assert!(!waiter.is_finished());

                let due = Instant::now() + wait;
                std::thread::scope(|scope| _ = scope.spawn(|| alarm.set(due)));
                tokio::time::timeout(Duration::from_secs(60), waiter).await.unwrap().unwrap();
                assert!(Instant::now() >= due);
            }
        }
    }
}
