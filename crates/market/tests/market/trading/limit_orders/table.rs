//! Every kind of order that trades or lists, with each kind of fault at each of its steps. Every cell
//! of that table must keep all the rules in [`Cell::check`].

use kestrel_wallet::PreviewKey;
use kestrel_wallet::api::{Ladder, Rung};

use super::*;

/// Each message takes this long, so a step is one hop.
const HOP: Duration = Duration::from_millis(200);
const AMOUNT: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Market,
    Limit(RowKind),
    Taking,
    Offer,
    Quote,
    Ladder,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Repeat,
    Pause,
    Stop,
    Crash,
    Fork,
    /// Full nodes also lose the replaced block's transactions.
    LossyFork,
    MakerPause,
    MakerCrash,
}

struct Cell {
    floor: Floor,
    side: Side,
    form: Form,
    /// The maker's offer of all that is wanted.
    offer: Option<kestrel_wallet::Offer>,
    key: String,
    max_fee: Option<Units>,
    /// The taker's tokens and coin before the order.
    before: [i128; 2],
}

impl Cell {
    /// The book has 200 tokens within the limit, in two or three rows.
    fn new(side: Side, form: Form) -> Self {
        let posting = |each: u64| {
            let terms = Terms { side: side.opposite(), tokens: Tokens(100), price: 100 * each };
            Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 86_400) }
        };
        let mut floor = Floor::with(2, posting(1_000));
        let (maker, world) = (&mut floor.nodes[MAKER].trader, &mut floor.world);
        let offer = (form == Form::Taking).then(|| maker.list(world, AMOUNT, AMOUNT * 1_000).1);
        match side {
            Side::Buy => [49_000, 49_500].into_iter().for_each(|it| _ = maker.list(world, 50, it)),
            Side::Sell => _ = maker.wallet.quote(&world.shown(), 0, &posting(990)).unwrap(),
        }
        floor.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
        floor.tells_provider = true;
        floor.mine();
        floor.run(seconds(5.0));
        let (key, max_fee, before) = Default::default();
        let mut cell = Self { floor, side, form, offer, key, max_fee, before };
        let (key, max_fee) = cell.preview();
        (cell.key, cell.max_fee) = (key.issued([0; 8], [1; 8]).to_string(), max_fee);
        cell.before = cell.holdings();
        cell.floor.nodes.iter_mut().for_each(|node| node.delay = HOP);
        cell
    }

    fn terms(&self) -> Terms {
        let each = if self.side == Side::Buy { 1_100 } else { 900 };
        Terms { side: self.side, tokens: Tokens(AMOUNT), price: AMOUNT * each }
    }

    fn time(&self) -> u64 {
        (self.floor.now + self.floor.nodes[TAKER].lead).as_secs()
    }

    fn order(&self) -> Order {
        let rest = match self.form {
            Form::Limit(kind) => {
                Some(Rest { kind: Some(kind), seconds: Some(36_000), ..Rest::default() })
            }
            _ => None,
        };
        Order { rest, max_fee: self.max_fee, ..limit_order(AMOUNT, self.terms().price) }
    }

    fn action(&self) -> kestrel_wallet::Order {
        let (tokens, price) = (AMOUNT.into(), self.terms().price.into());
        let sell = Action::Sell { tokens, price, seconds: Some(36_000) };
        self.offer.clone().map_or(sell, Action::Take).into()
    }

    fn preview(&mut self) -> (PreviewKey, Option<Units>) {
        match self.form {
            Form::Market | Form::Limit(_) => {
                let order = Order { dry_run: true, ..self.order() };
                let preview = self.floor.place_order(TAKER, self.side, order).unwrap();
                (preview.key.unwrap(), preview.max_fee)
            }
            Form::Taking | Form::Offer => {
                let (order, time) = (self.action(), self.time());
                let order = kestrel_wallet::Order { dry_run: true, ..order };
                let wallet = &mut self.floor.nodes[TAKER].trader.wallet;
                match wallet.place(&self.floor.world.shown(), time, &order).unwrap() {
                    Outcome::Preview(preview) => (preview.key.unwrap(), Some(preview.fee)),
                    Outcome::Placed(item) => panic!("{item:?}"),
                }
            }
            Form::Quote | Form::Ladder => (PreviewKey::default(), Some(Units(0))),
        }
    }

    /// Sends the order with its preview's key.
    fn post(&mut self) {
        let (order, action, terms, time) = (self.order(), self.action(), self.terms(), self.time());
        let (key, shown) = (Some(self.key.clone()), self.floor.world.shown());
        let taker = &mut self.floor.nodes[TAKER];
        let wallet = &mut taker.trader.wallet;
        match self.form {
            Form::Market | Form::Limit(_) => _ = taker.trading.order(self.side, order, key),
            Form::Taking | Form::Offer => {
                wallet.place(&shown, time, &kestrel_wallet::Order { key, ..action }).unwrap();
            }
            Form::Quote => {
                let posting = Posting::new(terms, Tokens(10), 36_000);
                let posting = Posting { fee_budget: Some(Units(0)), ..posting };
                wallet.once(key.as_deref(), &(), |it| it.quote(&shown, time, &posting)).unwrap();
            }
            Form::Ladder => {
                let Terms { side, tokens, price } = terms.part(Tokens(AMOUNT / 2));
                let rung = Rung { side, tokens: tokens.0.into(), price: price.into(), least: None };
                let (quotes, fee_budget) = (vec![rung; 2], Some(Units(0)));
                let ladder =
                    Ladder { quotes, seconds: Some(36_000), fee_budget, ..Ladder::default() };
                wallet.set_ladder(&shown, time, (&ladder, key.as_deref())).unwrap();
            }
        }
        self.floor.turn(TAKER);
    }

    fn suffer(&mut self, fault: Fault) {
        match fault {
            Fault::Repeat => self.post(),
            Fault::Pause | Fault::MakerPause => {
                let node = if fault == Fault::Pause { TAKER } else { MAKER };
                self.floor.nodes[node].paused_until = self.floor.now + seconds(6.0);
                self.floor.run(seconds(6.0));
            }
            Fault::Stop => {
                self.floor.nodes[TAKER].trading.close(1);
                self.floor.run_until(|floor| !floor.drained.is_empty());
                assert_eq!(self.floor.nodes[TAKER].trading.undelivered(), [0; 0]);
                let taker = &self.floor.nodes[TAKER];
                let kept = Vec::from_iter(taker.kept.iter().flat_map(|(_, endings)| endings));
                let endings = taker.trader.wallet.open_endings();
                assert!(endings.iter().all(|ending| kept.contains(&&ending.encode())));
                let expected = self.floor.provider.expected();
                let coming = taker.trader.wallet.coming_offers();
                assert!(coming.iter().all(|offer| expected.contains(&offer.outpoint)));
                self.restart();
            }
            Fault::Crash => self.restart(),
            Fault::Fork => self.fork(false),
            Fault::LossyFork => self.fork(true),
            Fault::MakerCrash => {
                self.floor.effects.retain(|_, (node, _)| *node != MAKER);
                let maker = &mut self.floor.nodes[MAKER];
                maker.trader.restart(&self.floor.world);
                maker.trading = Trading::new([98; 32]);
                self.floor.settle();
            }
        }
    }

    fn restart(&mut self) {
        self.floor.restart_taker(99);
        let time = self.time();
        self.floor.nodes[TAKER].trader.wallet.resume_all(time);
        self.floor.settle();
    }

    /// Mines what is pending, and replaces that block with empty ones.
    fn fork(&mut self, is_lossy: bool) {
        self.floor.mine();
        self.floor.world.reorganise(1, Vec::new());
        if is_lossy {
            self.floor.world.base.forget_pending();
        }
        self.floor.settle();
    }

    fn calm_down(&mut self) {
        for _ in 0..3 {
            self.floor.run(seconds(35.0));
            self.floor.mine();
        }
        self.floor.run(seconds(5.0));
    }

    fn holdings(&mut self) -> [i128; 2] {
        let balance = self.floor.nodes[TAKER].trader.balance(&self.floor.world);
        [balance.tokens.total.0, balance.coin.total.unwrap().0]
    }

    fn items(&self) -> Vec<Activity> {
        let items = self.floor.nodes[TAKER].trader.items().into_iter();
        items.filter(|item| item.kind != Kind::Receive).collect()
    }

    /// The items that others can trade with, and their tokens.
    fn listings(&self) -> Vec<(u64, i128)> {
        let listed = |item: Activity| match (item.state, &item.order) {
            _ if item.part_of.is_some() => None,
            (State::Negotiating, Some(order)) => Some((item.id, order.resting.0)),
            (State::Negotiating | State::Signed, _) => Some((item.id, item.tokens?.0.abs())),
            _ => None,
        };
        self.items().into_iter().filter_map(listed).collect()
    }

    /// What the chain says that the order has traded. That is within its limit.
    fn traded(&mut self) -> i128 {
        let [tokens, coin] = self.holdings();
        let (tokens, price) =
            ((tokens - self.before[0]).abs(), coin - self.before[1] + self.fees());
        let limit = i128::from(self.terms().price) * tokens / i128::from(AMOUNT);
        assert!(
            price >= if self.side == Side::Buy { -limit } else { limit },
            "{price} for {tokens}"
        );
        tokens
    }

    fn fees(&self) -> i128 {
        self.items().iter().map(|item| item.fee.unwrap().0).sum()
    }

    /// The tokens that the rival can trade with the taker, whose rows are alone on their side.
    fn rival_takes_all(&mut self) -> i128 {
        let limit = if self.side == Side::Buy { 1 } else { 2 * AMOUNT * 1_000 };
        let taken = self.floor.rival_trades(self.side.opposite(), 2 * AMOUNT, limit);
        self.calm_down();
        taken
    }

    fn check(mut self, fault: Fault, cancels: bool) {
        self.floor.run(seconds(35.0));
        if matches!(fault, Fault::MakerPause | Fault::MakerCrash) {
            // The node lists nothing across the rows of a maker that has failed it, until their sheet expires.
            (0..5).for_each(|_| self.calm_down());
        }
        // A client that has no reply, or was refused, sends the order again.
        self.post();
        self.calm_down();
        let (traded, listings) = (self.traded(), self.listings());
        let listed: i128 = listings.iter().map(|(_, tokens)| tokens).sum();
        match self.form {
            // It lets its rest lapse if its node stops, or a maker fails it.
            Form::Market if matches!(fault, Fault::Repeat | Fault::Fork | Fault::LossyFork) => {
                assert_eq!((traded, listed), (200, 0))
            }
            Form::Market => assert!(traded <= 200 && listed == 0),
            Form::Limit(_) => assert_eq!((traded, listed), (200, 100)),
            _ => assert_eq!(traded + listed, AMOUNT.into()),
        }
        assert!(Some(Units(self.fees())) <= self.max_fee, "{} in fees", self.fees());

        let items = self.items();
        self.post();
        self.floor.run(seconds(35.0));
        assert_eq!(self.items(), items, "a repeat changes nothing");

        if cancels {
            listings.iter().for_each(|&(id, _)| _ = self.floor.cancel(id, None));
            self.fork(true);
            self.restart();
            self.calm_down();
        }
        let open = if cancels { 0 } else { listed };
        assert_eq!(self.rival_takes_all(), open, "the book has what the items say");
        assert_eq!((self.traded(), self.listings()), (traded + open, vec![]));
        self.floor.nodes[TAKER].trader.audit(&mut self.floor.world);
    }
}

/// Names the cell in which a test fails.
struct Place(Fault, usize);

impl Drop for Place {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("that was with a {:?} at step {}", self.0, self.1);
        }
    }
}

/// The last step comes after the block that follows the order.
fn fill_row(side: Side, form: Form) {
    let mut calm = Cell::new(side, form);
    calm.post();
    let mut hops = 2;
    while matches!(form, Form::Market | Form::Limit(_)) && calm.floor.results.is_empty() {
        calm.floor.run(HOP);
        hops += 1;
    }
    let mut faults =
        vec![Fault::Repeat, Fault::Pause, Fault::Stop, Fault::Crash, Fault::Fork, Fault::LossyFork];
    if matches!(form, Form::Market | Form::Limit(_)) {
        faults.extend([Fault::MakerPause, Fault::MakerCrash]);
    }
    for (nth, fault) in faults.into_iter().enumerate() {
        for step in 0..=hops + 1 {
            let (_place, mut cell) = (Place(fault, step), Cell::new(side, form));
            cell.post();
            cell.floor.run(HOP * step as u32);
            if step > hops {
                cell.floor.mine();
            }
            cell.suffer(fault);
            cell.check(fault, (nth + step) % 2 == 1);
        }
    }
}

macro_rules! rows {
    ($($name:ident: $side:ident, $form:expr;)*) => {
        $(#[test]
        fn $name() {
            fill_row(Side::$side, $form);
        })*
    };
}

rows! {
    a_market_purchase_keeps_every_rule: Buy, Form::Market;
    a_market_sale_keeps_every_rule: Sell, Form::Market;
    a_limit_purchase_keeps_every_rule: Buy, Form::Limit(RowKind::Live);
    a_live_limit_sale_keeps_every_rule: Sell, Form::Limit(RowKind::Live);
    a_limit_sale_in_lots_keeps_every_rule: Sell, Form::Limit(RowKind::Standing);
    the_taking_of_an_offer_keeps_every_rule: Buy, Form::Taking;
    a_standing_offer_keeps_every_rule: Sell, Form::Offer;
    a_bid_keeps_every_rule: Buy, Form::Quote;
    an_ask_keeps_every_rule: Sell, Form::Quote;
    a_ladder_keeps_every_rule: Sell, Form::Ladder;
}
