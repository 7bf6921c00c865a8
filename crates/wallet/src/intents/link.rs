//! Payment links in the form of BIP21, and their QR codes.

use kestrel_ledger::{trim_paste, unpaste};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use qrcodegen::{QrCode, QrCodeEcc};

use crate::api::{AddressKind, LinkRequest, PaymentLink, Units};
use crate::base::{
    self, Asset, Destination, Error, MAX_LINK_BYTES, Network, Result, excerpt, one_line,
    tidy_address,
};
use crate::intents::Action;

/// A link for tokens has a scheme of its own, so that no other wallet takes its amount for base coin.
const TOKEN_SCHEME: &str = "kestrel";
/// All but what RFC 3986 calls unreserved.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// The light modules that scanners need around a code.
const QR_MARGIN: i32 = 4;

impl Network {
    /// Makes a link from an address, or reads one. The request may add to what a link says, but
    /// can't contradict its amount.
    pub fn payment_link(&self, request: &LinkRequest) -> Result<PaymentLink> {
        let (scheme, read) = match trim_paste(&request.to).split_once(':') {
            Some((scheme, rest)) => (Some(unpaste(scheme).to_lowercase()), read_link(self, rest)?),
            None => (None, LinkRequest { to: request.to.clone(), ..LinkRequest::default() }),
        };
        let destination = self.destination(&read.to)?;
        let (kind, own_scheme) = match destination {
            Destination::Tokens(_) => (AddressKind::Token, TOKEN_SCHEME),
            Destination::Coin(_) => (AddressKind::Coin, self.coin_scheme()),
        };
        if scheme.as_ref().is_some_and(|scheme| scheme != own_scheme) {
            return Err(bad_link(&format!(
                "must start {own_scheme}: to pay a {} address; if this is no link, give the address alone",
                kind.name()
            )));
        }
        if let (Some(asked), Some(given)) = (read.amount, request.amount)
            && asked != given
        {
            return Err(other_amount(asked, kind));
        }
        let (address, amount) = (tidy_address(&read.to), read.amount.or(request.amount));
        match (amount, destination) {
            (Some(units), Destination::Tokens(_)) => _ = base::amount(units, u64::MAX)?,
            (Some(units), Destination::Coin(script)) => _ = self.coin_payment(script, units)?,
            (None, _) => {}
        }
        let [label, message] = [(&request.label, read.label), (&request.message, read.message)]
            .map(|(given, read)| given.clone().or(read).map(|text| one_line(&text)))
            .map(|text| text.filter(|text| !text.is_empty()));

        let decimal = amount.map(|amount| amount.decimal(kind.asset()));
        let (mut link, mut separator) = (format!("{own_scheme}:{address}"), '?');
        for (name, value) in [("amount", &decimal), ("label", &label), ("message", &message)] {
            if let Some(value) = value {
                link += &format!("{separator}{name}={}", utf8_percent_encode(value, ESCAPED));
                separator = '&';
            }
        }
        // Escaping may lengthen a link that has been read.
        let is_read = scheme.is_some() && request.label.is_none() && request.message.is_none();
        if trim_paste(&request.to).len() > MAX_LINK_BYTES || !is_read && link.len() > MAX_LINK_BYTES
        {
            return Err(bad_link(&format!("is over the limit of {MAX_LINK_BYTES} bytes")));
        }
        Ok(PaymentLink { qr: qr_rows(&link), link, address, asset: kind, amount, label, message })
    }

    /// The payment of `amount`, or of `all`, to an address or a link. An order holds only the address
    /// and the amount, so its idempotency key is the same however those were given.
    pub fn payment(&self, to: String, amount: Option<Units>, all: bool) -> Result<Action> {
        let (to, amount) = if to.contains(':') {
            let link = self.payment_link(&LinkRequest { to, amount, ..LinkRequest::default() })?;
            match link.amount {
                Some(asked) if all && amount.is_none() => {
                    return Err(other_amount(asked, link.asset));
                }
                amount => (link.address, amount),
            }
        } else {
            (to, amount)
        };
        match all == amount.is_some() {
            true => Err(Error::BadRequest("give either `amount` or `all`".into())),
            false => Ok(Action::Send { to, amount }),
        }
    }
}

/// Reads what follows a link's scheme.
fn read_link(network: &Network, text: &str) -> Result<LinkRequest> {
    let (address, query) = text.split_once('?').unwrap_or((text, ""));
    let to = unpaste(address).trim_matches('/').to_owned();
    let asset = network.destination(&to)?.asset();
    let (mut amount, mut label, mut message) = (None, None, None);
    // A link that is copied from a page's source has its ampersands escaped.
    for pair in query.replace("&amp;", "&").split('&') {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        let [name, value] = [name, value].map(|it| percent_decode_str(it).decode_utf8_lossy());
        let name = unpaste(&name).to_lowercase();
        let slot = match name.as_str() {
            "amount" => &mut amount,
            "label" => &mut label,
            "message" => &mut message,
            _ if name.starts_with("req-") => {
                return Err(bad_link(&format!(
                    "requires {:?}, which this wallet lacks",
                    excerpt(&name)
                )));
            }
            _ => continue,
        };
        if slot.replace(value.into_owned()).is_some() {
            return Err(bad_link(&format!("gives its {name} twice")));
        }
    }
    // An empty amount, or one of zero, leaves that to the payer.
    let amount = amount.as_deref().map(str::trim).filter(|text| !text.is_empty());
    let amount = amount.map(|text| read_amount(text, asset)).transpose()?.filter(|it| it.0 != 0);
    Ok(LinkRequest { to, amount, label, message })
}

/// Unlike a typed amount, a link's has only digits and a decimal point, so `1.234` has one reading.
fn read_amount(text: &str, asset: Asset) -> Result<Units> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = [whole, fraction].concat();
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Error::BadAmount(format!(
            "a link's amount has only digits and a decimal point, unlike {:?}",
            excerpt(text)
        )));
    }
    Units::from_digits(text, (whole, fraction), asset)
}

fn bad_link(cause: &str) -> Error {
    Error::BadAddress(format!("this payment link {cause}"))
}

fn other_amount(asked: Units, kind: AddressKind) -> Error {
    Error::BadAmount(format!(
        "the link asks for {}; to pay another amount, give only its address",
        asked.named(kind.asset())
    ))
}

/// A QR code with its margin, as rows of `0` and `1`, unless the text is too long for one.
pub fn qr_rows(text: &str) -> Option<Vec<String>> {
    let code = QrCode::encode_text(text, QrCodeEcc::Medium).ok()?;
    let span = || -QR_MARGIN..code.size() + QR_MARGIN;
    let row = |y| span().map(|x| if code.get_module(x, y) { '1' } else { '0' }).collect();
    Some(span().map(row).collect())
}

#[cfg(test)]
mod tests {
    use bitcoin::address::NetworkUnchecked;
    use bitcoin::bech32::{Hrp, segwit};

    use super::*;

    const ADDRESS: &str = "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr";
    const AWKWARD: &str = "Café & Söhne: 100% = a+b #1?";

    fn network() -> Network {
        Network::new([0; 32], "bc", 0x4b, 0).unwrap()
    }

    fn read(to: &str) -> Result<PaymentLink> {
        network().payment_link(&LinkRequest { to: to.into(), ..LinkRequest::default() })
    }

    fn address(prefix: &str) -> String {
        segwit::encode_v1(Hrp::parse_unchecked(prefix), &[7; 32]).unwrap()
    }

    #[test]
    fn a_scanner_and_the_bip21_crate_read_a_link_and_it_reads_theirs() {
        let (label, message) = (Some(AWKWARD.to_owned()), Some("Order 7".to_owned()));
        let request =
            LinkRequest { to: ADDRESS.into(), amount: Some(Units(123_400_000)), label, message };
        let ours = network().payment_link(&request).unwrap();
        let rows = ours.qr.as_ref().unwrap();
        let (side, is_dark) =
            (rows.len() * 4, |x: usize, y: usize| rows[y / 4].as_bytes()[x / 4] == b'1');
        let mut image = rqrr::PreparedImage::prepare_from_bitmap(side, side, is_dark);
        let (_, scanned) = image.detect_grids()[0].decode().unwrap();
        assert_eq!(scanned, ours.link);

        let theirs: bip21::Uri<'_, NetworkUnchecked> = scanned.parse().unwrap();
        let theirs = theirs.require_network(bitcoin::Network::Bitcoin).unwrap();
        assert_eq!(read(&theirs.to_string()), Ok(ours.clone()));
        assert_eq!(read(&format!("{theirs:#}")), Ok(ours), "in upper case, as for a QR code");
        assert_eq!(theirs.amount.unwrap().to_sat(), 123_400_000);
        assert_eq!(String::try_from(theirs.label.unwrap()).unwrap(), AWKWARD);
    }

    #[test]
    fn a_pasted_link_reads_like_a_clean_one() {
        let clean = read(&format!("bitcoin:{ADDRESS}?amount=0.5")).unwrap();
        assert_eq!(clean.amount, Some(Units(50_000_000)));
        for text in [
            format!(" <bitcoin:{ADDRESS}?amount=.50>\r\n"),
            format!("Bitcoin://{ADDRESS}/?lightning=lnbc1&amp;AMOUNT=0.5&"),
            format!("bitcoin:{}\n{}?amount=0%2E5&label=", &ADDRESS[..30], &ADDRESS[30..]),
        ] {
            assert_eq!(read(&text), Ok(clean.clone()), "{text}");
        }
        let quoted = read(&format!("kestrel://<{}>?amount=5", address("kst"))).unwrap();
        assert_eq!(quoted.amount, Some(Units(5)));
        read(&format!("bitcoin:{ADDRESS}?message={}", "茶".repeat(480))).unwrap();
        let hostile = read(&format!("bitcoin:{ADDRESS}?label=a%1B[2J%0D%0Ab%E2%80%AE")).unwrap();
        assert_eq!(hostile.label.unwrap(), "a [2J b");
    }

    #[test]
    fn a_link_that_could_pay_the_wrong_thing_is_refused() {
        let tokens = address("kst");
        for (text, cause) in [
            (format!("bitcoin:{ADDRESS}?amount=1&amount=2"), "twice"),
            (format!("bitcoin:{ADDRESS}?amount=1,5"), "only digits"),
            (format!("bitcoin:{ADDRESS}?amount=1e3"), "only digits"),
            (format!("bitcoin:{ADDRESS}?amount=."), "only digits"),
            (format!("bitcoin:{ADDRESS}?lightning={}", "x".repeat(5_000)), "over the limit"),
            (format!("bitcoin:{ADDRESS}?amount=0.000000001"), "too fine"),
            (format!("bitcoin:{ADDRESS}?amount=0.000001"), "relay no payment of under"),
            (format!("bitcoin:{ADDRESS}?req-pop=x"), "requires"),
            (format!("bitcoin:{ADDRESS}?label={}", "x".repeat(9_000)), "over the limit"),
            (format!("litecoin:{ADDRESS}"), "must start bitcoin:"),
            (format!("kestrel:{ADDRESS}?amount=5"), "must start bitcoin:"),
            (format!("bitcoin:{tokens}?amount=5"), "must start kestrel:"),
            (format!("kestrel:{tokens}?amount=1.5"), "too fine"),
        ] {
            assert!(read(&text).unwrap_err().to_string().contains(cause), "{text}");
        }
    }

    #[test]
    fn litecoin_has_its_own_scheme() {
        let (network, to) = (Network::new([0; 32], "ltc", 0x4b, 0).unwrap(), address("ltc"));
        let made = network.payment_link(&LinkRequest { to: to.clone(), ..LinkRequest::default() });
        assert_eq!(made.unwrap().link, format!("litecoin:{to}"));
    }

    #[test]
    fn a_payment_keeps_to_the_amount_of_its_link() {
        let pay = |query: &str, amount: Option<i128>, all| {
            let link = format!("kestrel:{}{query}", address("kst"));
            match network().payment(link, amount.map(Units), all).ok()? {
                Action::Send { to, amount } if to == address("kst") => Some(amount),
                other => panic!("{other:?}"),
            }
        };
        for (query, amount) in [
            ("?amount=5", None),
            ("?amount=5", Some(5)),
            ("", Some(5)),
            ("?amount=", Some(5)),
            ("?amount=0", Some(5)),
        ] {
            assert_eq!(pay(query, amount, false), Some(Some(Units(5))));
            assert_eq!(pay(query, amount, true), None);
        }
        assert_eq!([pay("?amount=5", Some(6), false), pay("", None, false)], [None, None]);
        assert_eq!(pay("", None, true), Some(None));
    }
}
