//! Virtual time, machines and the network.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{Either, poll_fn, select};
use futures::task::LocalSpawnExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::manifest::registry::MemberRegistry;
use waterline_types::{NodeName, Result, error};

use crate::lock_free::{LockOwner, MarkFault, Workload};
use crate::message::{Reply, Request};
use crate::model::Model;
use crate::{PlantedFault, Scenario};

/// Keyed by the time in microseconds and the order of scheduling.
type Timers = BTreeMap<(u64, u64), Box<dyn FnOnce()>>;
pub type Inbox = mpsc::UnboundedReceiver<(Request, Responder)>;

#[derive(Default)]
pub struct Network {
    pub loss_probability: f64,
    /// The probability that a message is held for up to seconds, and so arrives late and out of order.
    pub long_delay_probability: f64,
    /// `(from, to)`.
    pub cut_links: BTreeSet<(NodeName, NodeName)>,
    /// By `(from, to)`.
    pub added_delays_us: BTreeMap<(NodeName, NodeName), u64>,
}

#[derive(Default)]
pub struct Machine {
    /// Raised by a crash, which ends the tasks of earlier generations.
    generation: Cell<u64>,
    is_paused: Cell<bool>,
    paused_tasks: RefCell<Vec<Waker>>,
    inbox: RefCell<Option<mpsc::UnboundedSender<(Request, Responder)>>>,
    /// How much longer than the true time the machine's clock takes, in percent.
    pub clock_skew_percent: Cell<i64>,
}

impl Machine {
    pub fn is_running(&self) -> bool {
        self.inbox.borrow().is_some()
    }

    pub fn crash(&self) {
        self.generation.set(self.generation.get() + 1);
        self.inbox.take();
        self.set_paused(false);
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
        self.paused_tasks.take().into_iter().for_each(Waker::wake);
    }
}

/// A transaction that a scenario prescribes.
#[derive(Clone, Copy)]
pub enum DirectedTransaction {
    /// Commits after the duration.
    Update(u64, Duration),
    /// Rolls back after the duration, as do the following ones.
    Lock(u64, Duration),
    /// Inserts the next value of the sequence in a transaction block.
    Insert(Duration),
}

pub struct World {
    now_us: Cell<u64>,
    /// The time for which stalled syncs have left the log without a majority.
    stall_us: Cell<u64>,
    /// Each stalled sync holds a clone.
    pub sync_stall_token: Rc<()>,
    /// The initial members of the log, less a majority of them.
    pub tolerated_stall_count: Cell<usize>,
    timer_count: Cell<u64>,
    timers: RefCell<Timers>,
    spawner: LocalSpawner,
    pub random: RefCell<StdRng>,
    pub network: RefCell<Network>,
    pub machines: BTreeMap<NodeName, Rc<Machine>>,
    pub model: RefCell<Model>,
    /// The newest version in the object store.
    pub registry: RefCell<MemberRegistry>,
    pub scenario: Scenario,
    pub planted_fault: Option<PlantedFault>,
    /// The accounts that backends are to update next, each in a transaction that stays open for this long.
    pub long_transactions: RefCell<Vec<(u64, Duration)>>,
    /// By the client that is to start them at once.
    pub directed_transactions: RefCell<BTreeMap<NodeName, Vec<DirectedTransaction>>>,
    /// While set, backends begin no random transaction.
    pub is_load_stopped: Cell<bool>,
    /// The page server whose lock requests the network delays, until this is cleared.
    pub delayed_page_server: RefCell<Option<NodeName>>,
    /// While the load is stopped, what each page server and client has last reported to hold. Empty if nothing.
    pub remaining_locks: RefCell<BTreeMap<NodeName, String>>,
    /// These four are for [`Scenario::LockFree`].
    pub lock_owner: RefCell<LockOwner>,
    pub workload: Cell<Workload>,
    /// While set, no fault delays a commit.
    pub is_healthy: Cell<bool>,
    pub first_leader_term: OnceCell<u64>,
}

impl World {
    pub fn new(
        seed: u64,
        names: &[NodeName],
        scenario: Scenario,
        planted_fault: Option<PlantedFault>,
        pool: &LocalPool,
    ) -> Rc<Self> {
        Rc::new(Self {
            now_us: Cell::new(0),
            stall_us: Cell::new(0),
            sync_stall_token: Rc::default(),
            tolerated_stall_count: Cell::new(0),
            timer_count: Cell::new(0),
            timers: RefCell::default(),
            spawner: pool.spawner(),
            random: RefCell::new(StdRng::seed_from_u64(seed)),
            network: RefCell::default(),
            machines: names.iter().map(|name| (name.clone(), Rc::default())).collect(),
            model: RefCell::default(),
            registry: RefCell::default(),
            scenario,
            planted_fault,
            long_transactions: RefCell::default(),
            directed_transactions: RefCell::default(),
            is_load_stopped: Cell::new(false),
            delayed_page_server: RefCell::default(),
            remaining_locks: RefCell::default(),
            lock_owner: RefCell::default(),
            workload: Cell::default(),
            is_healthy: Cell::new(false),
            first_leader_term: OnceCell::new(),
        })
    }

    pub fn get_mark_fault(&self) -> Option<MarkFault> {
        let Some(PlantedFault::Marks(fault)) = self.planted_fault else { return None };
        Some(fault)
    }

    pub fn has_mark_fault(&self, fault: MarkFault) -> bool {
        self.get_mark_fault() == Some(fault)
    }

    pub fn count_event(&self, name: &'static str) {
        self.model.borrow_mut().count_event(name);
    }

    pub fn get_now_us(&self) -> u64 {
        self.now_us.get()
    }

    /// A clock for the timeouts of scenarios. It stops while stalled syncs leave no majority, since no log could commit then.
    pub fn get_unstalled_us(&self) -> u64 {
        self.now_us.get() - self.stall_us.get()
    }

    /// Runs the tasks until `is_done`.
    pub fn run_until(&self, pool: &mut LocalPool, is_done: impl Fn() -> bool) {
        while !is_done() {
            pool.run_until_stalled();
            let ((time_us, _), action) = self.timers.borrow_mut().pop_first().expect("machines always tick");
            let elapsed_us = time_us - self.now_us.replace(time_us);
            if Rc::strong_count(&self.sync_stall_token) - 1 > self.tolerated_stall_count.get() {
                self.stall_us.set(self.stall_us.get() + elapsed_us);
            }
            action();
        }
    }

    /// Breaks the reference cycles through timers and inboxes.
    pub fn shut_down(&self) {
        self.machines.values().for_each(|machine| machine.crash());
        self.timers.take();
    }

    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn draw_chance(&self, probability: f64) -> bool {
        self.random.borrow_mut().random_bool(probability)
    }

    pub fn choose_item<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.draw_number(0..items.len() as u64) as usize]
    }

    /// Returns the machines whose name starts with `prefix`.
    pub fn list_machines(&self, prefix: &str) -> Vec<NodeName> {
        self.machines.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    pub fn schedule_action(&self, delay_us: u64, action: impl FnOnce() + 'static) {
        self.timer_count.set(self.timer_count.get() + 1);
        self.timers.borrow_mut().insert((self.now_us.get() + delay_us, self.timer_count.get()), Box::new(action));
    }

    /// Runs `deliver` after the network's delay, unless the message is lost.
    fn transmit_message(&self, from: &NodeName, to: &NodeName, deliver: impl FnOnce() + 'static) {
        let (network, link) = (self.network.borrow(), (from.clone(), to.clone()));
        if network.cut_links.contains(&link) || self.draw_chance(network.loss_probability) {
            return;
        }
        let max_delay_us = if self.draw_chance(network.long_delay_probability) { 4_000_000 } else { 1500 };
        let added_delay_us = network.added_delays_us.get(&link).unwrap_or(&0);
        self.schedule_action(self.draw_number(100..max_delay_us) + added_delay_us, deliver);
    }

    /// Returns true after the network's delay, or false at once if the packet is lost.
    pub async fn transmit_packet(&self, from: &NodeName, to: &NodeName) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.transmit_message(from, to, move || sender.send(()).unwrap_or_default());
        receiver.await.is_ok()
    }

    /// Starts a process on a machine that has none.
    pub fn boot_machine(self: &Rc<Self>, name: &NodeName) -> (Host, Inbox) {
        let (machine, (sender, inbox)) = (self.machines[name].clone(), mpsc::unbounded());
        assert!(machine.inbox.replace(Some(sender)).is_none(), "{name} is already running");
        (Host { world: self.clone(), name: name.clone(), machine, leader_index: Rc::default() }, inbox)
    }
}

/// Sends a reply back through the network.
pub struct Responder {
    world: Rc<World>,
    server: NodeName,
    caller: NodeName,
    sender: oneshot::Sender<Result<Reply>>,
}

impl Responder {
    pub fn send(self, result: Result<Reply>) {
        let sender = self.sender;
        self.world.transmit_message(&self.server, &self.caller, move || drop(sender.send(result)));
    }
}

/// What a process can do.
#[derive(Clone)]
pub struct Host {
    pub world: Rc<World>,
    pub name: NodeName,
    machine: Rc<Machine>,
    /// The log node that answered last.
    leader_index: Rc<Cell<usize>>,
}

impl Host {
    /// The task stops while the machine is paused, and ends when it crashes.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        let (machine, mut task) = (self.machine.clone(), Box::pin(task));
        let generation = machine.generation.get();
        let guarded_task =
            poll_fn(move |context| match (machine.generation.get() == generation, machine.is_paused.get()) {
                (false, _) => Poll::Ready(()),
                (true, false) => task.as_mut().poll(context),
                (true, true) => {
                    machine.paused_tasks.borrow_mut().push(context.waker().clone());
                    Poll::Pending
                }
            });
        self.world.spawner.spawn_local(guarded_task).expect("the pool outlives the world");
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        let (sender, receiver) = oneshot::channel();
        let duration_us = duration_ms * 10 * (100 + self.machine.clock_skew_percent.get()) as u64;
        self.world.schedule_action(duration_us, move || sender.send(()).unwrap_or_default());
        receiver.await.unwrap_or_default();
    }

    /// Sleeps by the clock of [`World::get_unstalled_us`].
    pub async fn sleep_unstalled_ms(&self, duration_ms: u64) {
        let end_us = self.world.get_unstalled_us() + duration_ms * 1000;
        while self.world.get_unstalled_us() < end_us {
            self.sleep_ms((end_us - self.world.get_unstalled_us()).div_ceil(1000)).await;
        }
    }

    /// Returns by how much the machine's clock advances in `duration_us` of true time.
    pub fn convert_to_local_us(&self, duration_us: u64) -> u64 {
        duration_us * 100 / (100 + self.machine.clock_skew_percent.get()) as u64
    }

    pub fn send_request(&self, to: &NodeName, request: Request) -> oneshot::Receiver<Result<Reply>> {
        let (sender, receiver) = oneshot::channel();
        let responder = Responder { world: self.world.clone(), server: to.clone(), caller: self.name.clone(), sender };
        let machine = self.world.machines[to].clone();
        self.world.transmit_message(&self.name, to, move || match &*machine.inbox.borrow() {
            Some(inbox) => drop(inbox.unbounded_send((request, responder))),
            None => responder.send(Err(error!(Unavailable, "connection refused"))),
        });
        receiver
    }

    pub async fn call_node(&self, to: &NodeName, request: Request, timeout_ms: u64) -> Result<Reply> {
        let timeout = match select(self.send_request(to, request), Box::pin(self.sleep_ms(timeout_ms))).await {
            Either::Left((Ok(result), _)) => return result,
            Either::Left((Err(oneshot::Canceled), timeout)) => Some(timeout),
            Either::Right(_) => None,
        };
        // A caller cannot tell that a message was lost.
        futures::future::OptionFuture::from(timeout).await;
        Err(error!(Unavailable, "{to} did not reply within {timeout_ms} ms"))
    }

    /// Makes the next [`Self::call_log`] start at a random log node.
    pub fn forget_leader(&self) {
        self.leader_index.set(self.world.draw_number(0..self.world.list_machines("log").len() as u64) as usize);
    }

    /// Tries the log nodes in turn until one gives a final answer. `make_request` is told whether it is the first try.
    pub async fn call_log(&self, make_request: impl Fn(bool) -> Request) -> Result<Reply> {
        use waterline_types::ErrorKind::{Unavailable, WrongNode};
        let names = self.world.list_machines("log");
        let (mut index, mut is_first) = (self.leader_index.get(), true);
        loop {
            match self.call_node(&names[index], make_request(std::mem::take(&mut is_first)), 150).await {
                Err(error) if matches!(error.kind, Unavailable | WrongNode) => index = (index + 1) % names.len(),
                result => {
                    self.leader_index.set(index);
                    return result;
                }
            }
            self.sleep_ms(5).await;
        }
    }
}
