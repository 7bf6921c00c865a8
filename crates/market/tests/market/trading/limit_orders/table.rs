//! Every kind of order, with each kind of fault at each step of the order and of its
//! cancellation, which may come in mid-order. Every cell of that table must keep all the rules in [`Cell::check`].

use kestrel_wallet::api::{Ladder, Payee, Placement, Quote, Rung};
use kestrel_wallet::{PreviewKey, Proposal, Quoting, Signer, read_psbts};

use super::*;
use crate::trader::quoting;

/// Each message takes this long, so a step is one hop.
const HOP: Duration = Duration::from_millis(200);
const AMOUNT: u64 = 300;
const CANCELLATION_STEPS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Market,
    Limit(RowKind),
    Taking,
    Offer,
    Quote,
    Ladder,
    List,
    /// These two are a watch-only wallet's.
    OutsideTaking,
    OutsideOffer,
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
    /// The next save fails.
    FullDisk,
    /// No provider answers for a time.
    Cut,
    MakerPause,
    MakerCrash,
}

const OWN_FAULTS: [Fault; 8] = {
    use Fault::*;
    [Repeat, Pause, Stop, Crash, Fork, LossyFork, FullDisk, Cut]
};

struct Cell {
    floor: Floor,
    side: Side,
    form: Form,
    /// The maker's offer of all that is wanted.
    offer: Option<kestrel_wallet::Offer>,
    payee: String,
    signer: Option<Signer>,
    /// While it is, an order's PSBTs wait.
    is_signer_away: bool,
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
        let offer = matches!(form, Form::Taking | Form::OutsideTaking)
            .then(|| maker.list(world, AMOUNT, AMOUNT * 1_000).1);
        let payee = maker.wallet.receive(false).token_address;
        match side {
            Side::Buy => [49_000, 49_500].into_iter().for_each(|it| _ = maker.list(world, 50, it)),
            Side::Sell => _ = maker.wallet.quote(&world.shown(), 0, &posting(990)).unwrap(),
        }
        floor.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
        let signer = matches!(form, Form::OutsideTaking | Form::OutsideOffer).then(|| {
            let taker = &mut floor.nodes[TAKER].trader;
            let watcher = taker.watched(&mut floor.world);
            Signer::new(&std::mem::replace(taker, watcher).seed(), 1)
        });
        floor.tells_provider = true;
        floor.mine();
        floor.run(seconds(5.0));
        let (is_signer_away, key, max_fee, before) = Default::default();
        let mut cell =
            Self { floor, side, form, offer, payee, signer, is_signer_away, key, max_fee, before };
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
        if self.form == Form::List {
            let payee = Payee { to: self.payee.clone(), amount: Units(5) };
            return Action::SendMany(vec![payee; AMOUNT as usize / 5]).into();
        }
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
            Form::Taking | Form::Offer | Form::List | Form::OutsideTaking | Form::OutsideOffer => {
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
            Form::Taking | Form::Offer | Form::List | Form::OutsideTaking | Form::OutsideOffer => {
                self.place(&kestrel_wallet::Order { key, ..action })
            }
            Form::Quote => {
                let quote = Quote {
                    least: Some(Units(10)),
                    seconds: Some(36_000),
                    fee_budget: Some(Units(0)),
                    ..Quote::new(terms.side, terms.tokens.0.into(), terms.price.into())
                };
                let order = quoting(Quoting::Post(quote), key.as_deref());
                Proposal::new(wallet, &shown, time, &order).unwrap().place(false).unwrap();
            }
            Form::Ladder => {
                let Terms { side, tokens, price } = terms.part(Tokens(AMOUNT / 2));
                let rung = Rung { side, tokens: tokens.0.into(), price: price.into(), least: None };
                let (quotes, fee_budget) = (vec![rung; 2], Some(Units(0)));
                let ladder =
                    Ladder { quotes, seconds: Some(36_000), fee_budget, ..Ladder::default() };
                let order = quoting(Quoting::Ladder(ladder), key.as_deref());
                Proposal::new(wallet, &shown, time, &order).unwrap().place(false).unwrap();
            }
        }
        self.floor.turn(TAKER);
    }

    /// Places an order, by way of the signer if there is one.
    fn place(&mut self, order: &kestrel_wallet::Order) {
        let (time, shown) = (self.time(), self.floor.world.shown());
        let wallet = &mut self.floor.nodes[TAKER].trader.wallet;
        let placement = Proposal::new(wallet, &shown, time, order).unwrap().place(true).unwrap();
        if let (Placement::Unsigned(waiting), false) = (placement, self.is_signer_away) {
            let mut psbts = read_psbts(&waiting.psbts.join("\n")).unwrap();
            for psbt in &mut psbts {
                self.signer.as_ref().unwrap().sign_psbt(&self.floor.world.network, psbt).unwrap();
            }
            wallet.place_signed(&shown, time, waiting.unsigned, &psbts).unwrap();
        }
    }

    /// Cancels an item on its preview's terms, and gives the fee in those.
    fn cancel(&mut self, id: u64) -> i128 {
        let Preview { agreed, fee_rate, fee, .. } = self.floor.preview_cancel(id, None);
        let fee_rate = Some(fee_rate);
        self.place(&kestrel_wallet::Order { agreed, fee_rate, ..Action::Cancel(id).into() });
        self.floor.turn(TAKER);
        fee.0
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
            Fault::FullDisk | Fault::Cut => {
                let taker = &mut self.floor.nodes[TAKER];
                taker.is_disk_full = fault == Fault::FullDisk;
                if fault == Fault::Cut {
                    (taker.providers, taker.is_sending) = (vec![Habit::Silent], true);
                }
                self.floor.run(seconds(6.0));
                let taker = &mut self.floor.nodes[TAKER];
                (taker.is_disk_full, taker.is_sending) = (false, false);
                taker.providers = vec![Habit::Honest];
                self.floor.settle();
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
        if self.form == Form::List {
            assert_eq!(-price, tokens / 5 * i128::from(self.floor.world.network.dust));
            return tokens;
        }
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
            listings.iter().for_each(|&(id, _)| _ = self.cancel(id));
            self.fork(true);
            self.restart();
            self.calm_down();
        }
        self.check_end(traded, if cancels { 0 } else { listed });
    }

    /// Cancels the order, and has a fault follow after `step` hops. The last step comes after a block.
    fn check_cancellation(mut self, fault: Fault, step: u32) {
        let listings = self.listings();
        let listed: i128 = listings.iter().map(|(_, tokens)| tokens).sum();
        let mut agreed = self.max_fee.unwrap().0;
        for &(id, _) in &listings {
            agreed += self.cancel(id);
        }
        self.floor.run(HOP * step);
        if step == CANCELLATION_STEPS {
            self.floor.mine();
        }
        self.suffer(fault);
        self.calm_down();
        self.post();
        assert!(listed > 0 && self.fees() <= agreed, "{} in fees for {listed}", self.fees());
        self.check_end(i128::from(AMOUNT) - listed, 0);
    }

    /// Cancels all that the order has made so far, and has a fault follow.
    fn check_early_cancellation(mut self, fault: Fault) {
        let is_open = |item: &Activity| {
            matches!(item.state, State::Negotiating | State::Signed | State::Pending)
        };
        let (made, mut agreed) = (self.items(), self.max_fee.unwrap().0);
        if made.is_empty() {
            return;
        }
        for id in made.iter().filter(|item| item.part_of.is_none()).map(|item| item.id) {
            if is_open(&self.floor.nodes[TAKER].trader.wallet.activity(id).unwrap()) {
                agreed += self.cancel(id);
            }
        }
        self.suffer(fault);
        self.calm_down();
        self.post();
        self.calm_down();
        let (traded, items) = (self.traded(), self.items());
        let signed: i128 = made.iter().map(|item| item.tokens.unwrap().0.abs()).sum();
        // A market order has no item of its own, so only its swaps can be cancelled.
        let has_stopped = items.len() == made.len() && traded <= signed;
        assert!(
            has_stopped || self.form == Form::Market && traded <= 200,
            "{made:?} became {items:?}"
        );
        assert!(self.fees() <= agreed, "{} in fees, for {agreed}", self.fees());
        self.check_end(traded, 0);
    }

    fn check_end(mut self, traded: i128, open: i128) {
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

/// The order's last step comes after the block that follows it. Those of its cancellation follow.
fn fill_row(side: Side, form: Form) {
    let mut calm = Cell::new(side, form);
    calm.post();
    let mut hops = 2;
    while matches!(form, Form::Market | Form::Limit(_)) && calm.floor.results.is_empty() {
        calm.floor.run(HOP);
        hops += 1;
    }
    let mut faults = OWN_FAULTS.to_vec();
    if matches!(form, Form::Market | Form::Limit(_)) {
        faults.extend([Fault::MakerPause, Fault::MakerCrash]);
    }
    for (nth, fault) in faults.into_iter().enumerate() {
        for step in 0..=hops + 1 {
            let (_place, mut cell) = (Place(fault, step), Cell::new(side, form));
            cell.is_signer_away = step == 0;
            cell.post();
            cell.is_signer_away = false;
            cell.floor.run(HOP * step as u32);
            if step > hops {
                cell.floor.mine();
            }
            cell.suffer(fault);
            cell.check(fault, (nth + step) % 2 == 1);
        }
    }
    for (fault, step) in OWN_FAULTS.into_iter().flat_map(|it| (0..hops).map(move |step| (it, step)))
    {
        let (_place, mut cell) = (Place(fault, step), Cell::new(side, form));
        cell.post();
        cell.floor.run(HOP * step as u32);
        cell.check_early_cancellation(fault);
    }
    let faults = OWN_FAULTS.into_iter().filter(|_| {
        !matches!(form, Form::Market | Form::Taking | Form::OutsideTaking | Form::List)
    });
    for (fault, is_mined) in faults.flat_map(|fault| [(fault, false), (fault, true)]) {
        for step in 0..=CANCELLATION_STEPS {
            let (_place, mut cell) =
                (Place(fault, hops + 2 + step as usize), Cell::new(side, form));
            cell.post();
            cell.floor.run(HOP * hops as u32);
            if is_mined {
                cell.floor.mine();
            }
            cell.check_cancellation(fault, step);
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
    a_ladder_of_bids_keeps_every_rule: Buy, Form::Ladder;
    a_list_keeps_every_rule: Sell, Form::List;
    a_taking_with_an_outside_signer_keeps_every_rule: Buy, Form::OutsideTaking;
    an_offer_with_an_outside_signer_keeps_every_rule: Sell, Form::OutsideOffer;
}
