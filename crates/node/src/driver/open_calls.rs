//! Carries the services' calls to the machine, and its word on them back.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;
use kestrel_protocol::{Command, Input};
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::engine::Engine;
use crate::handle::{Question, Watch};

struct Caller {
    reply: oneshot::Sender<Option<Bytes>>,
    late: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub struct OpenCalls {
    callers: Rc<RefCell<HashMap<u64, Caller>>>,
    last_call: u64,
}

impl OpenCalls {
    pub fn begin(&mut self, question: Question, engine: &Rc<Engine>) {
        let Question { to, service, body, terms, reply, watch, .. } = question;
        self.last_call += 1;
        let call = self.last_call;
        let late = watch.map(|Watch { late, waiting }| {
            let (callers, engine) = (Rc::downgrade(&self.callers), engine.clone());
            spawn_local(async move {
                let _ = waiting.await;
                if callers.upgrade().is_some_and(|it| it.borrow_mut().remove(&call).is_some()) {
                    engine.input(Input::Command(Command::Withdraw { call }));
                }
            });
            late
        });
        self.callers.borrow_mut().insert(call, Caller { reply, late });
        engine.handle(Input::Command(Command::Ask { call, to, service, body, terms }));
    }

    pub fn on_late(&self, call: u64) {
        if let Some(late) = self.callers.borrow_mut().get_mut(&call).and_then(|it| it.late.take()) {
            let _ = late.send(());
        }
    }

    pub fn on_answered(&self, call: u64, body: Option<Bytes>) {
        if let Some(caller) = self.callers.borrow_mut().remove(&call) {
            let _ = caller.reply.send(body);
        }
    }
}
