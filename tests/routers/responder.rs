//! A router's side of port mapping, written from RFC 6887, RFC 6886 and UPnP's IGD. It runs in a
//! router's namespace, changes that kernel's NAT, and prints what it does.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Mutex;

use crate::internet::sh;

pub const ROUTER_IP: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 1);
/// Another laptop in the home has the node's usual port already.
pub const TAKEN_PORT: u16 = 7413;
/// The most that PCP and NAT-PMP grant, so that a test sees a renewal.
const LIFETIME_S: u32 = 10;
const SERVICE: &str = "urn:schemas-upnp-org:service:WANIPConnection:1";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Speaks {
    Pcp,
    NatPmp,
    Upnp,
    /// PCP for the IPv6 firewall.
    Pinholes,
}

pub fn serve(speaks: &str) {
    match speaks {
        "Pcp" => serve_datagrams(Table::pcp),
        "NatPmp" => serve_datagrams(Table::nat_pmp),
        "Pinholes" => serve_pinholes(),
        _ => serve_upnp(),
    }
}

/// The inside address for each protocol and outside port.
#[derive(Default)]
struct Table(BTreeMap<(&'static str, u16), SocketAddr>);

impl Table {
    fn forward(&mut self, protocol: &'static str, outside: u16, inside: SocketAddr) -> bool {
        let holder = self.0.get(&(protocol, outside));
        if outside == TAKEN_PORT || holder.is_some_and(|&holder| holder != inside) {
            return false;
        }
        // A node repeats a request whose answer is late, so a slow `nft` for each would never catch up.
        if self.0.insert((protocol, outside), inside).is_none() {
            let (ip, port) = (inside.ip(), inside.port());
            sh(&format!(
                "nft add element ip nat forwards {{ {protocol} . {outside} : {ip} . {port} }}"
            ));
        }
        println!("forward {protocol} {outside} to {inside}");
        true
    }

    fn remove(&mut self, protocol: &'static str, outside: u16) {
        self.0.remove(&(protocol, outside)).unwrap();
        sh(&format!("nft delete element ip nat forwards {{ {protocol} . {outside} }}"));
        println!("remove {protocol} {outside}");
    }

    /// Grants the wanted port or the next free one, or with no lifetime removes the mapping.
    fn lease(
        &mut self,
        protocol: &'static str,
        inside: SocketAddr,
        wanted: u16,
        seconds: u32,
    ) -> u16 {
        let held = self.0.iter().find(|&(key, &to)| key.0 == protocol && to == inside);
        let held = held.map(|(&(_, outside), _)| outside);
        if seconds == 0 {
            held.into_iter().for_each(|outside| self.remove(protocol, outside));
            return 0;
        }
        (held.unwrap_or(wanted)..).find(|&port| self.forward(protocol, port, inside)).unwrap()
    }

    fn pcp(&mut self, request: &[u8], from: IpAddr) -> Vec<u8> {
        let (protocol, seconds, inside) = read_pcp(request, from);
        let outside = self.lease(protocol, inside, u16_at(request, 42), seconds);
        let ip = Ipv4Addr::new(198, 18, 0, 1).to_ipv6_mapped().octets();
        pcp_reply(request, seconds, outside, &ip)
    }

    fn nat_pmp(&mut self, request: &[u8], from: IpAddr) -> Vec<u8> {
        let header = |result| [0, 0x80 | request[1], 0, result, 0, 0, 0, 0];
        if request[0] != 0 {
            return header(1).to_vec();
        }
        let protocol = if request[1] == 2 { "tcp" } else { "udp" };
        let seconds = u32_at(request, 8).min(LIFETIME_S);
        let inside = (from, u16_at(request, 4)).into();
        let outside = self.lease(protocol, inside, u16_at(request, 6), seconds);
        [&header(0)[..], &request[4..6], &outside.to_be_bytes(), &seconds.to_be_bytes()].concat()
    }

    /// Returns the status and the body of the reply to a SOAP request.
    fn upnp(&mut self, request: &str) -> (u16, String) {
        let field = |name| request.split(&format!("<New{name}>")).nth(1)?.split('<').next();
        let protocol = if field("Protocol") == Some("TCP") { "tcp" } else { "udp" };
        let outside = field("ExternalPort").unwrap().parse().unwrap();
        let done = |action| (200, format!("<{action}PortMappingResponse/>"));
        let (status, body) = match field("InternalClient").zip(field("InternalPort")) {
            None => {
                self.remove(protocol, outside);
                done("Delete")
            }
            Some((ip, port))
                if self.forward(protocol, outside, format!("{ip}:{port}").parse().unwrap()) =>
            {
                done("Add")
            }
            Some(_) => {
                let error =
                    "<errorCode>718</errorCode><errorDescription>Conflict</errorDescription>";
                (500, format!("<Fault><detail><UPnPError>{error}</UPnPError></detail></Fault>"))
            }
        };
        (status, format!("<Envelope><Body>{body}</Body></Envelope>"))
    }
}

/// The protocol, the lifetime to grant and the inside address of a MAP request.
fn read_pcp(request: &[u8], from: IpAddr) -> (&'static str, u32, SocketAddr) {
    assert_eq!((request.len(), &request[..2]), (60, &[2, 1][..]));
    let client = IpAddr::from(<[u8; 16]>::try_from(&request[8..24]).unwrap());
    assert_eq!(client.to_canonical(), from);
    // A router changes a mapping only for its first nonce, and a node has one for each of its addresses.
    static NONCES: Mutex<BTreeMap<IpAddr, Vec<u8>>> = Mutex::new(BTreeMap::new());
    assert_eq!(
        *NONCES.lock().unwrap().entry(from).or_insert(request[24..36].to_vec()),
        request[24..36]
    );
    let protocol = if request[36] == 6 { "tcp" } else { "udp" };
    (protocol, u32_at(request, 4).min(LIFETIME_S), (from, u16_at(request, 40)).into())
}

fn pcp_reply(request: &[u8], seconds: u32, outside: u16, ip: &[u8]) -> Vec<u8> {
    let header = [&[2, 0x81, 0, 0][..], &seconds.to_be_bytes(), &[0; 16]].concat();
    [&header[..], &request[24..42], &outside.to_be_bytes(), ip].concat()
}

fn u16_at(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes(*bytes[at..].first_chunk().unwrap())
}

fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(*bytes[at..].first_chunk().unwrap())
}

fn answer_for_ever(socket: UdpSocket, mut answer: impl FnMut(&[u8], IpAddr) -> Vec<u8>) {
    println!("ready");
    let mut request = [0; 1_500];
    while let Ok((length, from)) = socket.recv_from(&mut request) {
        socket.send_to(&answer(&request[..length], from.ip()), from).unwrap();
    }
}

fn serve_datagrams(answer: fn(&mut Table, &[u8], IpAddr) -> Vec<u8>) {
    let (socket, mut table) = (UdpSocket::bind((ROUTER_IP, 5351)).unwrap(), Table::default());
    answer_for_ever(socket, |request, from| answer(&mut table, request, from));
}

/// A pinhole has the same address and port on both sides.
fn serve_pinholes() {
    // The reply must come from the address that was asked.
    let interface = sh("ip -o address show to fe80::1 | cut -d: -f1");
    let socket = UdpSocket::bind(format!("[fe80::1%{}]:5351", interface.trim())).unwrap();
    let mut open = BTreeSet::new();
    answer_for_ever(socket, |request, from| {
        let (protocol, seconds, inside) = read_pcp(request, from);
        let verb = if seconds == 0 { "delete" } else { "add" };
        let element = format!("{protocol} . {from} . {}", inside.port());
        // A node repeats a request whose answer is late, and the answer is then the same.
        let changes =
            if seconds == 0 { open.remove(&element) } else { open.insert(element.clone()) };
        if changes {
            sh(&format!("nft {verb} element inet firewall pinholes {{ {element} }}"));
        }
        if changes || seconds > 0 {
            println!("{verb} {element}");
        }
        pcp_reply(request, seconds, inside.port(), &request[8..24])
    });
}

fn serve_upnp() {
    let http = TcpListener::bind((ROUTER_IP, 5000)).unwrap();
    let search = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 1900)).unwrap();
    search.join_multicast_v4(&Ipv4Addr::new(239, 255, 255, 250), &ROUTER_IP).unwrap();
    let found = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{ROUTER_IP}:5000/device\r\n\r\n");
    std::thread::spawn(move || answer_for_ever(search, |_, _| found.clone().into()));

    let mut table = Table::default();
    for mut caller in http.incoming().flatten() {
        let (path, request) = read_request(&caller);
        let (status, body) = match path.as_str() {
            "/device" => (200, device()),
            "/actions" => (200, actions()),
            _ => table.upnp(&request),
        };
        let length = body.len();
        write!(
            caller,
            "HTTP/1.1 {status} .\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{body}"
        )
        .unwrap();
    }
}

/// The path and the body.
fn read_request(caller: &TcpStream) -> (String, String) {
    let mut reader = BufReader::new(caller);
    let lines = reader.by_ref().lines().map(|line| line.unwrap().to_lowercase());
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let body = std::io::read_to_string(reader.take(length.unwrap_or(0))).unwrap();
    (head[0].split(' ').nth(1).unwrap().into(), body)
}

fn device() -> String {
    format!(
        "<root><device><serviceList><service><serviceType>{SERVICE}</serviceType>\
         <SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL>\
         </service></serviceList></device></root>"
    )
}

fn actions() -> String {
    let action = |name: &str, fields: &str| {
        let argument =
            |it| format!("<argument><name>New{it}</name><direction>in</direction></argument>");
        let arguments = String::from_iter(fields.split(' ').map(argument));
        format!(
            "<action><name>{name}PortMapping</name><argumentList>{arguments}</argumentList></action>"
        )
    };
    let add = action("Add", "ExternalPort Protocol InternalPort InternalClient LeaseDuration");
    format!(
        "<scpd><actionList>{add}{}</actionList></scpd>",
        action("Delete", "ExternalPort Protocol")
    )
}
