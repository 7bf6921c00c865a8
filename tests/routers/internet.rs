//! A small internet. The test's own namespace is its core and has the providers. Each home is a
//! chain of three more: a carrier, a router and a laptop.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use kestrel_basechain::{Config, Order, Process};
use kestrel_network::{Network, Provider, Roster};
use kestrel_traffic::{History, Load, World};
use serde_json::Value;
use tempfile::TempDir;

use crate::programs::{Running, eventually, forget_settings, json, kestrel, text};
use crate::responder::{ROUTER_IP, Speaks};

pub const PROVIDERS: u8 = 3;
pub const MTU: u64 = 1_500;
const KERNEL_COUNTERS: &str = "nstat --ignore --noupdate --zeros";
const KESTREL: &str = env!("CARGO_BIN_EXE_kestrel");

#[track_caller]
pub fn sh(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    text(output).unwrap_or_else(|said| panic!("{script}\n{said}"))
}

fn number_after(name: &str, text: &str) -> u64 {
    text.split_whitespace().skip_while(|&word| word != name).nth(1).unwrap().parse().unwrap()
}

/// Fails unless this process is alone in namespaces with no way out, and may build routers there.
pub fn take_over_namespaces() {
    assert_eq!(std::process::id(), 1);
    assert_eq!(sh("ip route; ip -6 route; ip -o link show up"), "");
    sh("mount -t tmpfs none /run; ip link set lo up
        ip netns add probe; ip link add probe type veth peer name probe netns probe
        ip netns exec probe nft 'add table inet t; add chain inet t c { type nat hook postrouting priority 0; }; add rule inet t c masquerade'
        ip link del probe; ip netns del probe");
}

#[derive(Clone, Copy, PartialEq)]
pub enum Family {
    V4,
    /// A home has public addresses, and its router only filters.
    V6,
}

impl Family {
    /// A host on one of the subnets, which are numbered from ranges set aside for documentation
    /// and benchmarks. Nodes take those for public.
    fn address(self, subnet: u8, host: u8) -> IpAddr {
        match self {
            Self::V4 => [198, 18 + subnet % 2, subnet, host].into(),
            Self::V6 => [0x3fff, subnet.into(), 0, 0, 0, 0, 0, host.into()].into(),
        }
    }

    pub fn provider(self, number: u8) -> IpAddr {
        self.address(200 + number, 1)
    }

    fn open_relay(self) -> IpAddr {
        self.address(199, 1)
    }

    fn pick(self, v4: &'static str, v6: &'static str) -> &'static str {
        if self == Self::V4 { v4 } else { v6 }
    }

    /// A new namespace forwards, and its addresses work at once.
    pub fn settings(self) -> &'static str {
        self.pick(
            "echo 1 >/proc/sys/net/ipv4/ip_forward",
            "cd /proc/sys/net/ipv6/conf; echo 1 >all/forwarding; echo 0 >default/accept_dad",
        )
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Router {
    KeepsPort,
    RandomPorts,
    BlocksUdp,
}

pub struct Internet {
    family: Family,
    /// In UTC.
    start_hour: i64,
    _providers: Vec<Running>,
    base: Process,
    folder: TempDir,
}

/// Runs a program in a namespace, or in the test's own.
fn command(folder: &Path, namespace: Option<&str>, program: &Path, line: &str) -> Command {
    let mut command = Command::new("env");
    command.args(namespace.iter().flat_map(|name| ["ip", "netns", "exec", name]));
    command.arg(program).args(line.split_whitespace()).current_dir(folder).stdin(Stdio::null());
    forget_settings(&mut command);
    command
}

fn start(mut command: Command, log: &Path) -> Running {
    let log = File::create(log).unwrap();
    Running(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
}

impl Internet {
    pub fn new(family: Family, private_addresses: bool) -> Self {
        sh(family.settings());
        let folder = TempDir::new().unwrap();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        let history = History::new(2, 500, now).then(20, Load::new(5, 20));
        let address = |number| SocketAddr::new(family.provider(number), 7411);
        let enlist = |number| {
            sh(&format!("ip address add {} dev lo", address(number).ip()));
            let made = kestrel(folder.path(), &format!("provider init --data-dir p{number}"));
            let key = made.unwrap()["key"].as_str().unwrap().parse().unwrap();
            Provider { name: format!("p{number}"), key, addresses: vec![address(number).into()] }
        };
        let roster = Roster::new(1, (0..PROVIDERS).map(enlist).collect());
        let network = kestrel_basechain::network(&history, &mut World::new(&history), roster);
        Network { private_addresses, ..network }
            .write(&folder.path().join("network.toml"))
            .unwrap();

        let base = Process::start(Config::new(history)).unwrap();
        let run = |number| {
            let line = format!(
                "provider run --data-dir p{number} --network network.toml --api 127.0.0.1:0 \
                 --listen {} --rpc-url {} --rpc-user lab --rpc-password lab",
                address(number),
                base.address()
            );
            let log = folder.path().join(format!("p{number}.log"));
            start(command(folder.path(), None, KESTREL.as_ref(), &line), &log)
        };
        let providers = (0..PROVIDERS).map(run).collect();
        for number in 0..PROVIDERS {
            let line = format!("status --data-dir p{number} --wait --timeout 5");
            eventually(|| kestrel(folder.path(), &line));
        }
        let start_hour = (now / 3_600 % 24).into();
        Self { family, start_hour, _providers: providers, base, folder }
    }

    /// A lite node with no router, once providers have found that they can dial it.
    pub fn start_open_relay(&self) -> Running {
        let (folder, listen) =
            (self.folder.path(), SocketAddr::new(self.family.open_relay(), 7413));
        sh(&format!("ip address add {} dev lo", listen.ip()));
        let line = format!("node --data-dir relay --network network.toml --listen {listen}");
        let relay =
            start(command(folder, None, KESTREL.as_ref(), &line), &folder.join("relay.log"));
        eventually(|| {
            let status = kestrel(folder, "status --data-dir relay")?;
            (status["reach"] == "direct").then_some(()).ok_or(status.to_string())
        });
        relay
    }

    /// Nodes that start from now on know the providers only by names, which do not resolve yet.
    pub fn name_providers(&self) {
        let path = self.folder.path().join("network.toml");
        let rename = |text: String, number| {
            text.replace(&self.family.provider(number).to_string(), &format!("p{number}.example"))
        };
        fs::write(&path, (0..PROVIDERS).fold(fs::read_to_string(&path).unwrap(), rename)).unwrap();
    }

    /// Only this test's own mount namespace sees the list of hosts.
    pub fn publish_names(&self) {
        let line = |number| format!("{} p{number}.example\n", self.family.provider(number));
        fs::write("/run/hosts", String::from_iter((0..PROVIDERS).map(line))).unwrap();
        sh("mount -n --bind /run/hosts /etc/hosts");
    }

    /// Returns the hash of a new block with a mean load.
    pub fn mine(&self) -> String {
        self.base.client().mine(&Order::extend(1, Load::new(140, 2_000))).unwrap();
        self.base.client().tip().unwrap().hash.to_string()
    }

    pub fn home(&self, number: u8, router: Router) -> Home<'_> {
        let family = self.family;
        let subnets = [10, 20, 30].map(|first| [1, 2].map(|it| family.address(first + number, it)));
        let [backbone, wan, mut lan] = subnets;
        if family == Family::V4 {
            lan = [ROUTER_IP.into(), [192, 168, 1, 2].into()];
        }
        let (bits, settings) = (family.pick("24", "64"), family.settings());
        // Each namespace reaches the one above through `up`, which reaches it through a link of its name.
        let mut above = String::from("ip");
        for (name, [upper, lower]) in [("carrier", backbone), ("router", wan), ("laptop", lan)] {
            let name = format!("{name}{number}");
            sh(&format!(
                "ip netns add {name}; ip netns exec {name} sh -ec '{settings}'
                 {above} link add {name} type veth peer name wan netns {name}
                 {above} address add {upper}/{bits} dev {name}; {above} link set {name} up
                 ip -n {name} address add {lower}/{bits} dev wan
                 ip -n {name} link set wan up; ip -n {name} link set lo up
                 ip -n {name} route add default via {upper}"
            ));
            above = format!("ip -n {name}");
        }
        let outside = if family == Family::V4 { wan[1] } else { lan[1] };
        sh(&format!("ip route add {outside} via {}", backbone[1]));
        if family == Family::V6 {
            sh(&format!("ip -n carrier{number} route add {outside} via {}", wan[1]));
            // As in a real home, the laptop knows its router by a link-local address.
            sh(&format!(
                "ip -n router{number} address add fe80::1/64 dev laptop{number}
                 ip -n laptop{number} -6 route replace default via fe80::1 dev wan"
            ));
        }

        let random = if router == Router::RandomPorts { "random" } else { "" };
        let blocked = if router == Router::BlocksUdp { "meta l4proto udp drop;" } else { "" };
        // The router tracks even what is sent to itself unasked, as many do. A caller that came
        // before the punch would therefore take the outside port that the node needs.
        sh(&format!(
            "ip netns exec router{number} nft -f - <<END
            table ip nat {{
                map forwards {{ type inet_proto . inet_service : ipv4_addr . inet_service; }}
                chain inbound {{
                    type nat hook prerouting priority dstnat;
                    iifname wan meta l4proto {{ tcp, udp }} dnat ip to meta l4proto . th dport map @forwards;
                }}
                chain outbound {{ type nat hook postrouting priority srcnat; oifname wan masquerade {random}; }}
            }}
            table inet firewall {{
                set pinholes {{ type inet_proto . ipv6_addr . inet_service; }}
                counter calls {{ }}
                counter punches {{ }}
                chain arriving {{
                    type filter hook prerouting priority raw;
                    iifname != wan udp dport {{ 1900, 5351 }} counter name calls;
                    udp length 9 ip ttl 3 counter name punches;
                    udp length 9 ip6 hoplimit 3 counter name punches;
                }}
                chain through {{
                    type filter hook forward priority filter; {blocked}
                    meta l4proto . ip6 daddr . th dport @pinholes accept;
                    ct status dnat accept; iifname wan ct state new drop;
                }}
            }}\nEND"
        ));
        Home { internet: self, number, outside, responder: None }
    }
}

pub struct Home<'a> {
    internet: &'a Internet,
    number: u8,
    outside: IpAddr,
    responder: Option<Running>,
}

impl Home<'_> {
    fn log_path(&self, name: &str) -> std::path::PathBuf {
        self.internet.folder.path().join(format!("{name}{}.log", self.number))
    }

    fn run(&self, place: &str, program: &Path, line: &str) -> Command {
        let namespace = format!("{place}{}", self.number);
        command(self.internet.folder.path(), Some(&namespace), program, line)
    }

    fn kestrel(&self, line: &str) -> Command {
        self.run("laptop", KESTREL.as_ref(), &format!("{line} --data-dir n{}", self.number))
    }

    #[track_caller]
    fn nft(&self, line: &str) -> String {
        sh(&format!("ip netns exec router{} nft '{line}'", self.number))
    }

    pub fn start_node(&self, options: &str) -> Running {
        let line = format!("node --network network.toml --log debug {options}");
        let mut node = self.kestrel(&line);
        // It is about noon for the node, since its count of traffic begins again at midnight.
        node.env("TZ", format!("NOON{}", self.internet.start_hour - 12));
        start(node, &self.log_path("node"))
    }

    pub fn start_responder(&mut self, speaks: Speaks) {
        let program = std::env::current_exe().unwrap();
        let command = self.run("router", &program, &format!("responder {speaks:?}"));
        self.responder = Some(start(command, &self.log_path("responder")));
        eventually(|| self.responder_log().contains("ready").then_some(()).ok_or("no responder"));
    }

    pub fn node_log(&self) -> String {
        fs::read_to_string(self.log_path("node")).unwrap()
    }

    pub fn responder_log(&self) -> String {
        fs::read_to_string(self.log_path("responder")).unwrap()
    }

    pub fn status(&self) -> Result<Value, String> {
        json(self.kestrel("status --json").output().unwrap())
    }

    #[track_caller]
    fn await_status(&self, is_wanted: impl Fn(&Value) -> bool) {
        eventually(|| {
            let status = self.status()?;
            let is_wanted = status["state"] == "synced" && is_wanted(&status);
            is_wanted.then_some(()).ok_or_else(|| format!("{status}\n{}", self.node_log()))
        });
    }

    #[track_caller]
    pub fn await_reach(&self, reach: &str) {
        self.await_status(|status| status["reach"] == reach);
    }

    #[track_caller]
    pub fn await_block(&self, hash: &str) {
        self.await_status(|status| status["block"]["hash"] == hash);
    }

    pub fn metric(&self, name: &str) -> u32 {
        let page = self.run("laptop", &std::env::current_exe().unwrap(), "metrics").output();
        let (page, name) = (text(page.unwrap()).unwrap(), format!("kestrel_{name} "));
        let value = page.lines().find_map(|line| line.strip_prefix(&name));
        value.unwrap().parse::<f64>().unwrap() as u32
    }

    /// Whether a stranger's TCP connection gets through.
    pub fn can_be_dialled(&self, port: u16) -> bool {
        TcpStream::connect_timeout(&(self.outside, port).into(), Duration::from_secs(3)).is_ok()
    }

    /// The router applies these rules to what it forwards, in place of any earlier ones.
    pub fn filter(&self, rules: &str) {
        self.nft(&format!(
            "add table inet faults; delete table inet faults
             table inet faults {{ chain through {{ type filter hook forward priority -1; {rules}; }}; }}"
        ));
    }

    /// The router sends the laptop no more than this, in the words of `tc`.
    pub fn limit_download(&self, rate: &str) {
        let number = self.number;
        sh(&format!(
            "tc -n router{number} qdisc replace dev laptop{number} root tbf rate {rate} burst 16k latency 100ms"
        ));
    }

    /// Makes the laptop's link carry single packets, as a real one does.
    pub fn split_batches(&self) {
        let number = self.number;
        sh(&format!(
            "ip -n laptop{number} link set wan gso_max_segs 1
             ip -n router{number} link set laptop{number} gso_max_segs 1"
        ));
    }

    /// The bytes of IP packets that the laptop's interface has received and sent.
    pub fn line_bytes(&self) -> [u64; 2] {
        const ETHERNET_HEADER_BYTES: u64 = 14;
        let links = sh(&format!("ip -n laptop{} -json -stats link show wan", self.number));
        let stats = &serde_json::from_str::<Value>(&links).unwrap()[0]["stats64"];
        let count = |way: &str, unit: &str| stats[way][unit].as_u64().unwrap();
        ["rx", "tx"].map(|way| count(way, "bytes") - ETHERNET_HEADER_BYTES * count(way, "packets"))
    }

    /// Each way is counted beyond the link, where batches have been split. Name look-ups are left out.
    pub fn count_datagrams(&self) {
        for (place, from) in [("laptop", "wan"), ("router", "!= wan")] {
            sh(&format!(
                "ip netns exec {place}{} nft 'table ip datagrams {{ chain arriving {{
                    type filter hook prerouting priority raw; iifname {from} udp dport != 53 counter; }}; }}'",
                self.number
            ));
        }
    }

    /// The bytes of UDP packets that the laptop's sockets have received and sent since
    /// [`Self::count_datagrams`]. One that no socket took counts as having been full.
    pub fn datagram_bytes(&self) -> [u64; 2] {
        let at = |place, line| sh(&format!("ip netns exec {place}{} {line}", self.number));
        let [arrived, sent] = ["laptop", "router"]
            .map(|place| number_after("bytes", &at(place, "nft list table ip datagrams")));
        [arrived.saturating_sub(self.untaken_datagrams() * MTU), sent]
    }

    /// At most so many of [`Self::line_bytes`] were seen by no program: TCP sent them again, or no socket took them.
    pub fn hidden_bytes(&self) -> [u64; 2] {
        let [by_hosts, by_laptop] =
            [sh(KERNEL_COUNTERS), self.counters()].map(|it| number_after("TcpRetransSegs", &it));
        [by_hosts + self.untaken_datagrams(), by_laptop].map(|packets| packets * MTU)
    }

    fn untaken_datagrams(&self) -> u64 {
        let counters = self.counters();
        number_after("UdpInErrors", &counters) + number_after("UdpNoPorts", &counters)
    }

    fn counters(&self) -> String {
        sh(&format!("ip netns exec laptop{} {KERNEL_COUNTERS}", self.number))
    }

    /// Nothing arrives any more from a provider or the open relay.
    pub fn cut_off_from_open_hosts(&self) {
        let family = self.internet.family;
        for host in (0..PROVIDERS).map(|it| family.provider(it)).chain([family.open_relay()]) {
            let ip = family.pick("ip", "ip6");
            self.nft(&format!("add rule inet firewall arriving {ip} saddr {host} drop"));
        }
    }

    /// How many datagrams the laptop has sent to ask for a port, by any method.
    pub fn calls_to_router(&self) -> u64 {
        self.packets("calls")
    }

    /// How many single bytes with a short life the laptop has sent.
    pub fn punches(&self) -> u64 {
        self.packets("punches")
    }

    fn packets(&self, counter: &str) -> u64 {
        number_after("packets", &self.nft(&format!("list counter inet firewall {counter}")))
    }

    /// The protocols and outside ports that the router's kernel forwards.
    pub fn forwarded(&self) -> Vec<(&'static str, u16)> {
        let map = self.nft("list map ip nat forwards");
        let ports = |protocol| {
            let entries = map.split(protocol).skip(1);
            entries.map(move |rest| (protocol, rest.split(' ').nth(2).unwrap().parse().unwrap()))
        };
        ["tcp", "udp"].into_iter().flat_map(ports).collect()
    }

    /// Takes the laptop's address away, and with it its routes.
    pub fn unplug_laptop(&self) {
        sh(&format!("ip -n laptop{} address flush dev wan", self.number));
    }

    /// Gives the laptop another address in place of its own, and returns it.
    pub fn renumber_laptop(&self, host: u8) -> String {
        let (ip, address) = (format!("ip -n laptop{}", self.number), format!("192.168.1.{host}"));
        sh(&format!(
            "{ip} address flush dev wan; {ip} address add {address}/24 dev wan
             {ip} route replace default via {ROUTER_IP}"
        ));
        address
    }
}
