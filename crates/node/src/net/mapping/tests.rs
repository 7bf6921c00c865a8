//! Against routers on loopback.

use std::collections::BTreeMap;
use std::sync::Mutex;

use axum::http::StatusCode;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::Tokio;

use super::*;

/// A router that carries out each request with `act`, or refuses it with a code.
async fn upnp(act: impl Fn(&str) -> Result<(), u16> + Clone + Send + Sync + 'static) -> Method {
    let answer = move |request: String| {
        let (status, body) = match act(&request) {
            Ok(()) => {
                (StatusCode::OK, "<AddPortMappingResponse/><DeletePortMappingResponse/>".into())
            }
            Err(code) => (
                StatusCode::INTERNAL_SERVER_ERROR,
                format!(
                    "<Fault><detail><UPnPError><errorCode>{code}</errorCode>\
                    <errorDescription>Refused</errorDescription></UPnPError></detail></Fault>"
                ),
            ),
        };
        std::future::ready((status, format!("<Envelope><Body>{body}</Body></Envelope>")))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = listener.local_addr().unwrap();
    tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(answer)).await });
    let fields = ["NewLeaseDuration", "NewExternalPort", "NewProtocol", "NewInternalClient"]
        .map(String::from);
    let actions = [("AddPortMapping", &fields[..]), ("DeletePortMapping", &fields[1..3])];
    Method::Upnp(Box::new(Gateway {
        addr,
        root_url: "/".into(),
        control_url: "/".into(),
        control_schema_url: "/".into(),
        control_schema: actions.map(|(action, fields)| (action.into(), fields.into())).into(),
        service_type: "urn:schemas-upnp-org:service:WANIPConnection:1".into(),
        provider: Tokio,
    }))
}

fn laptop(host: u8) -> (Mapper, Lan) {
    let (mut mapper, _) = Mapper::new("0.0.0.0:7413".parse().unwrap(), None, "secret").unwrap();
    mapper.protocols = &[Protocol::Tcp, Protocol::Udp];
    (mapper, Lan { gateway: Ipv4Addr::LOCALHOST, own: Ipv4Addr::new(127, 0, 0, host) })
}

#[tokio::test]
async fn no_port_is_taken_that_would_outlive_a_crash_for_good() {
    const ONLY_PERMANENT: u16 = 725;
    let router = upnp(|request| {
        request.contains("<NewLeaseDuration>0<").then_some(()).ok_or(ONLY_PERMANENT)
    });
    let (mut mapper, lan) = laptop(2);
    let refusal = mapper.ask(&router.await, lan).await.unwrap_err().to_string();
    assert!(refusal.contains("permanent"), "{refusal}");
}

#[tokio::test]
async fn a_laptop_that_slept_past_its_lease_leaves_the_port_to_its_new_holder() {
    const CONFLICT: u16 = 718;
    let holders = Arc::<Mutex<BTreeMap<String, String>>>::default();
    let table = holders.clone();
    let router = upnp(move |request| {
        let field = |name| request.split(&format!("<{name}>")).nth(1)?.split('<').next();
        let port = [field("NewProtocol").unwrap(), field("NewExternalPort").unwrap()].join(" ");
        let mut table = table.lock().unwrap();
        let Some(host) = field("NewInternalClient") else {
            table.remove(&port);
            return Ok(());
        };
        (table.entry(port).or_insert(host.into()) == host).then_some(()).ok_or(CONFLICT)
    });
    let (router, [(mut sleeper, lan), (mut other, other_lan)]) = (router.await, [2, 3].map(laptop));
    sleeper.ask(&router, lan).await.unwrap();
    holders.lock().unwrap().clear();
    other.ask(&router, other_lan).await.unwrap();

    sleeper.renew().await.unwrap_err();
    sleeper.release().await;
    sleeper.ask(&router, lan).await.unwrap();
    let holders = holders.lock().unwrap();
    assert_eq!([&holders["TCP 7413"], &holders["UDP 7413"]], ["127.0.0.3"; 2]);
    assert_eq!(holders.len(), 4);
}
