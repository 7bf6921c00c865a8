//! Starting and stopping.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use tokio::runtime::{self, Runtime};
use tokio::task::JoinSet;

use crate::driver::{Driver, Ledger, Observers, Sockets};
use crate::folder::LockedFolder;
use crate::limits::{IDLE_THREAD, SERVICE_THREADS, STOP_TIMEOUT};
use crate::net::mapping::{Mapper, Mapping};
use crate::setup::Task;
use crate::traffic::{CountedTransport, TrafficMeter};
use crate::view::Board;
use crate::{Config, Error, Gateway, Handle, Hooks, Market, Setup, api, net, platform, services};

/// A running node. Dropping it stops it at once, as [`Handle::stop`] does.
pub struct Node {
    handle: Handle,
    market: Market,
    api: Option<SocketAddr>,
    tls_api: Option<SocketAddr>,
    listen: Option<SocketAddr>,
    services: runtime::Handle,
    threads: Vec<(&'static str, JoinHandle<Result<(), Error>>)>,
    folder: LockedFolder,
}

impl Node {
    /// Opens the ledger, binds the sockets, and returns while the node syncs on threads of its own.
    pub fn start(config: Config, hooks: Hooks) -> Result<Self, Error> {
        Self::start_with(config, hooks, |_| Ok(()))
    }

    /// The same, with more services.
    pub fn start_with(
        config: Config,
        hooks: Hooks,
        attach: impl FnOnce(&mut Setup) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        config.network.validate()?;
        if let Some(address) = config.api.filter(|address| !address.ip().is_loopback()) {
            return Err(Error::PublicApi(address));
        }
        let mut folder = LockedFolder::open(&config.folder)?;
        folder.adopt(&config.network)?;
        folder.end_tokens_of_copy()?;
        let disk = hooks.disk.unwrap_or_else(|| Arc::new(folder.disk().clone()));
        platform::allow_many_files();
        crate::tuning::share_one_arena();
        let bind_api = |address: SocketAddr| match net::bind("the API", address) {
            Err(_) if config.api_on_any_port => net::bind("the API", (address.ip(), 0).into()),
            bound => bound,
        };
        let api = config.api.map(bind_api).transpose()?;
        let tls = config.tls_api.as_ref().filter(|_| api.is_some());
        let tls = tls.map(|tls| api::TlsListener::bind(tls, folder.disk())).transpose()?;
        let tls_api = tls.as_ref().map(api::TlsListener::address);
        let tls_runtime = tls_api.map(|_| runtime("tls", 1)).transpose()?;
        let is_direct = hooks.transport.proxy().is_none();
        let mut listener = match config.listen.filter(|_| is_direct && !config.metered) {
            Some(address) if config.listen_if_able => net::bind_if_able(address),
            listen => listen.map(|address| net::bind("other nodes", address)).transpose()?,
        };
        let udp = match listener.as_mut().zip(config.listen) {
            Some((listener, wanted)) => listener.bind_udp_beside(wanted),
            None if is_direct => net::bind_udp((config.usual_ip(), 0).into()),
            None => None,
        };
        let (api_address, listen) =
            (api.as_ref().map(|it| it.address), listener.as_ref().map(|it| it.address));
        let (mapper, mapping) = match (hooks.transport.gateway(), listen) {
            (Gateway::System, Some(listen)) if config.wants_mapping(listen) => {
                Mapper::new(listen, udp.as_ref(), &folder.token_file().token()?).unzip()
            }
            (Gateway::Forwards(port), Some(_)) => (None, Some(Mapping::fixed(port))),
            _ => (None, None),
        };

        let traffic = TrafficMeter::open(disk.clone(), hooks.clock.clone());
        let transport = Arc::new(CountedTransport::new(hooks.transport, traffic.clone()));
        let (handle, requests) = Handle::new(config, hooks.clock, traffic.clone());
        if let Some(proxy) = crate::Transport::proxy(&*transport) {
            handle.0.proxy.get_or_init(|| proxy.address());
        }
        let mut setup = Setup::new(handle.clone(), disk);
        setup.spawn(traffic.keep_saved());
        services::attach(&mut setup, transport.clone())?;
        attach(&mut setup)?;
        let (market, disk) = (setup.market(), setup.ledger_disk.clone());
        let Setup { routes, mut tasks, network_tasks, observers, mailboxes, source, .. } = setup;

        let ledger = Ledger::open(&handle, &disk, Observers(observers))?;
        handle.0.board.get_or_init(|| Board::new(ledger.view()));
        if let Some(socket) = api {
            let token = (folder.token_file().token()?, folder.token_file());
            let tls = tls.zip(tls_runtime.as_ref().map(|runtime| runtime.handle().clone()));
            tasks.push(Box::pin(api::serve(socket, routes, handle.clone(), token, tls)));
        }
        let tap = hooks.tap;
        let driver = Driver { handle: handle.clone(), disk, transport, mailboxes, source };

        let network = runtime("check", handle.config().threads.max(1))?;
        let services = runtime("service", SERVICE_THREADS)?;
        let mut running = JoinSet::new();
        network_tasks.into_iter().for_each(|task| _ = running.spawn_on(task, network.handle()));
        let mut node = Self {
            handle: handle.clone(),
            market,
            api: api_address,
            tls_api,
            listen,
            services: services.handle().clone(),
            threads: Vec::new(),
            folder,
        };
        node.spawn("network", network, move |runtime| {
            runtime.block_on(driver.run(Sockets { listener, udp, mapping }, ledger, tap, requests))
        })?;
        if let Some(mapper) = mapper {
            let handle = handle.clone();
            node.spawn("router", runtime("router", 1)?, move |runtime| {
                runtime.block_on(run_mapper(handle, mapper));
                Ok(())
            })?;
        }
        if let Some(runtime) = tls_runtime {
            let handle = handle.clone();
            node.spawn("tls", runtime, move |runtime| {
                runtime.block_on(handle.stopping());
                Ok(())
            })?;
        }
        node.spawn("services", services, move |runtime| {
            runtime.block_on(run_services(handle, tasks, running))
        })?;
        if let Some(address) = api_address {
            node.folder.announce(address);
        }
        Ok(node)
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    pub fn market(&self) -> &Market {
        &self.market
    }

    pub fn api_address(&self) -> Option<SocketAddr> {
        self.api
    }

    pub fn tls_api_address(&self) -> Option<SocketAddr> {
        self.tls_api
    }

    /// Where it accepts other nodes.
    pub fn listen_address(&self) -> Option<SocketAddr> {
        self.listen
    }

    /// Does as [`Node::stop`] at Ctrl-C, SIGTERM or a closed terminal.
    /// Handling signals is the program's choice, not the library's.
    pub fn stop_on_signal(self) -> Self {
        let market = self.market.clone();
        let interrupted = {
            let _runtime = self.services.enter();
            platform::interrupted()
        };
        if let Err(error) = kestrel_store::forgo_restart_after_stop_signal() {
            tracing::warn!(%error, "a page that can't be read may keep this process from stopping");
        }
        self.services.spawn(async move {
            interrupted.await;
            #[cfg(windows)]
            kestrel_os::restart::forgo();
            tracing::info!("stopping");
            market.wind_down().await;
        });
        self
    }

    /// Blocks until the node has stopped, because of [`Handle::stop`] or a fault.
    pub fn wait(mut self) -> Result<(), Error> {
        self.join()
    }

    /// Stops the node. It first completes the swaps that takers have begun with its quotes, for 15 s at most.
    pub fn stop(self) -> Result<(), Error> {
        self.services.spawn(self.market.clone().wind_down());
        self.wait()
    }

    fn join(&mut self) -> Result<(), Error> {
        let ends = self
            .threads
            .drain(..)
            .map(|(name, thread)| thread.join().unwrap_or(Err(Error::Crashed(name))));
        let ends = Vec::from_iter(ends);
        self.handle.take_fault().map(Err).into_iter().chain(ends).collect()
    }

    /// However the thread ends, the rest of the node ends with it.
    fn spawn(
        &mut self,
        name: &'static str,
        runtime: Runtime,
        body: impl FnOnce(&Runtime) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        struct StopAll(Handle);
        impl Drop for StopAll {
            fn drop(&mut self) {
                self.0.stop();
                self.0.board().withdraw();
            }
        }
        let guard = StopAll(self.handle.clone());
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            let result = body(&runtime);
            drop(guard);
            runtime.shutdown_timeout(STOP_TIMEOUT);
            result
        });
        self.threads.push((name, thread.map_err(Error::System)?));
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.stop();
        let _ = self.join();
        self.handle.0.traffic.save();
    }
}

fn runtime(pool_name: &str, pool_threads: usize) -> Result<Runtime, Error> {
    runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name(pool_name)
        .max_blocking_threads(pool_threads)
        .thread_keep_alive(IDLE_THREAD)
        .build()
        .map_err(Error::System)
}

/// It has a thread of its own, because reading the routing table blocks.
async fn run_mapper(handle: Handle, mapper: Mapper) {
    let stopper = handle.clone();
    // The node must outlive any bytes that a device on its network may send to these libraries.
    if tokio::spawn(async move { mapper.run(stopper.stopping()).await }).await.is_err() {
        tracing::warn!("port mapping has failed, and is off until the next start");
    }
    handle.stopping().await;
}

/// `running` has the tasks of other threads, whose panics stop the node too.
async fn run_services(
    handle: Handle,
    tasks: Vec<Task>,
    mut running: JoinSet<()>,
) -> Result<(), Error> {
    crate::tuning::prefer_short_turns();
    running.extend(tasks);
    let result = loop {
        tokio::select! {
            () = handle.stopping() => break Ok(()),
            () = handle.board().watch_lease(handle.clock(), crate::alarm::new) => {}
            Some(ended) = running.join_next() => {
                // The network thread cancels its tasks when it ends.
                if ended.is_err_and(|error| error.is_panic()) {
                    break Err(Error::Crashed("services"));
                }
            }
        }
    };
    // The runtime waits for its threads before it drops its tasks, and some threads end only with a task.
    handle.stop();
    running.shutdown().await;
    result
}
