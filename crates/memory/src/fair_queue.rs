//! Hierarchical weighted fair queueing, by which a process shares both its workers and its disk.
//!
//! Work waits in a *flow*, which is a leaf of a tree with three levels: resource groups, their roles, and each role's
//! [classes](ServiceClass). A node's *virtual time* is the service that it has had, divided by its weight. At each level, the
//! node that has work and the least virtual time goes next. So what one does not use goes to the others, and none starves.
//!
//! A query often pauses for another segment, and must not lose its turn by that. So a node keeps [`CREDIT`] of what it did not use.

use std::collections::BTreeMap;
use std::time::Duration;

use model::catalog::Tenant;

/// In seconds of virtual time.
const CREDIT: f64 = 0.025;
/// No one piece of work costs more, or an hour in one expression would silence its role for as long.
const MAX_COST: Duration = Duration::from_millis(50);
/// A node with so many children forgets those that have no work.
const MAX_REMEMBERED: usize = 64;

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ServiceClass {
    /// A statement that has not yet proved long.
    Short,
    /// A long load, UPDATE or DELETE.
    Write,
    #[default]
    Long,
}

impl ServiceClass {
    fn weight(self) -> f64 {
        match self {
            ServiceClass::Short => 8.0,
            ServiceClass::Write => 2.0,
            ServiceClass::Long => 1.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    pub tenant: Tenant,
    pub class: ServiceClass,
}

impl Flow {
    /// Tells flows apart, and fits in an atomic.
    pub fn id(self) -> u64 {
        u64::from(self.tenant.role.0) << 8 | self.class as u64
    }

    /// The key and the weight of each node from the root down.
    fn path(self) -> [(u32, f64); 3] {
        let Flow { tenant, class } = self;
        [(tenant.share().0, tenant.relative_weight()), (tenant.role.0, 1.0), (class as u32, class.weight())]
    }
}

/// Within a flow, the item with the least key is first.
pub struct FairQueue<K, T> {
    root: Node<K, T>,
}

struct Node<K, T> {
    key: u32,
    weight: f64,
    virtual_time: f64,
    /// The latest virtual time at which a child's service began.
    clock: f64,
    /// How many items are in it or beneath it.
    len: usize,
    children: Vec<Node<K, T>>,
    items: BTreeMap<K, (Flow, T)>,
}

impl<K, T> Node<K, T> {
    fn new(key: u32) -> Self {
        Node {
            key,
            weight: 1.0,
            virtual_time: f64::MIN,
            clock: 0.0,
            len: 0,
            children: Vec::new(),
            items: BTreeMap::new(),
        }
    }

    fn child(&self, key: u32) -> Option<&Self> {
        self.children.iter().find(|child| child.key == key)
    }

    /// Adds the child if it is new.
    fn position_of(&mut self, key: u32) -> usize {
        self.children.iter().position(|child| child.key == key).unwrap_or_else(|| {
            if self.children.len() >= MAX_REMEMBERED {
                self.children.retain(|child| child.len > 0);
            }
            self.children.push(Node::new(key));
            self.children.len() - 1
        })
    }

    fn backlogged(&self) -> impl Iterator<Item = &Self> {
        self.children.iter().filter(|child| child.len > 0)
    }
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        FairQueue { root: Node::new(0) }
    }
}

/// The item whose turn it is.
pub struct Head<'a, K, T> {
    pub flow: Flow,
    pub key: K,
    pub item: &'a T,
    /// Whether its flow has had so little of its share that others should stop for it.
    pub is_owed: bool,
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn len(&self) -> usize {
        self.root.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, flow: Flow, key: K, item: T) {
        let replaced = self.leaf(flow, 1).items.insert(key, (flow, item));
        assert!(replaced.is_none(), "the keys of a flow are unique");
    }

    pub fn remove(&mut self, flow: Flow, key: K) -> T {
        self.leaf(flow, -1).items.remove(&key).expect("only what is queued is removed").1
    }

    /// Counts `growth` more items in each node on the way.
    fn leaf(&mut self, flow: Flow, growth: isize) -> &mut Node<K, T> {
        let mut node = &mut self.root;
        node.len = node.len.saturating_add_signed(growth);
        for (key, weight) in flow.path() {
            let position = node.position_of(key);
            node = &mut node.children[position];
            node.weight = weight;
            node.len = node.len.saturating_add_signed(growth);
        }
        node
    }

    pub fn head(&self) -> Option<Head<'_, K, T>> {
        let mut node = &self.root;
        let mut is_owed = false;
        while let Some(child) = node.backlogged().min_by(|a, b| a.virtual_time.total_cmp(&b.virtual_time)) {
            is_owed |= child.virtual_time < node.clock - CREDIT / 2.0;
            node = child;
        }
        let (&key, (flow, item)) = node.items.first_key_value()?;
        Some(Head { flow: *flow, key, item, is_owed })
    }

    /// The keys of one flow, in order.
    pub fn keys(&self, flow: Flow) -> impl ExactSizeIterator<Item = K> {
        let leaf = flow.path().into_iter().try_fold(&self.root, |node, (key, _)| node.child(key));
        leaf.map(|leaf| leaf.items.keys()).unwrap_or_default().copied()
    }

    /// `cost` is how long the service would have taken the whole resource.
    pub fn charge(&mut self, flow: Flow, cost: Duration) {
        let mut node = &mut self.root;
        for (key, weight) in flow.path() {
            let position = node.position_of(key);
            let start = node.children[position].virtual_time.max(node.clock - CREDIT);
            node.clock = node.clock.max(start);
            node = &mut node.children[position];
            node.virtual_time = start + cost.min(MAX_COST).as_secs_f64() / weight;
        }
    }

    /// The part of the resource that a flow is due beside those that are waiting, from 0 to 1.
    pub fn fraction_of(&self, flow: Flow) -> f64 {
        let mut fraction = 1.0;
        let mut node = &self.root;
        for (key, weight) in flow.path() {
            let others: f64 = node.backlogged().filter(|child| child.key != key).map(|child| child.weight).sum();
            fraction *= weight / (weight + others);
            let Some(child) = node.child(key) else { break };
            node = child;
        }
        fraction
    }
}

#[cfg(test)]
mod tests {
    use model::RoleId;

    use super::*;

    fn long(role: u32) -> Flow {
        Flow { tenant: Tenant::of_role(RoleId(role)), class: ServiceClass::Long }
    }

    /// Keeps so many items of each flow waiting, and counts the turns that each gets.
    fn turns<const N: usize>(
        queue: &mut FairQueue<usize, usize>,
        flows: [(Flow, usize); N],
        count: usize,
    ) -> [usize; N] {
        let items =
            || flows.iter().enumerate().flat_map(|(index, &(flow, n))| (0..n).map(move |key| (flow, key, index)));
        items().for_each(|(flow, key, index)| queue.push(flow, key, index));
        let mut turns = [0; N];
        for _ in 0..count {
            let head = queue.head().unwrap();
            turns[*head.item] += 1;
            queue.charge(head.flow, Duration::from_millis(1));
        }
        items().for_each(|(flow, key, _)| _ = queue.remove(flow, key));
        turns
    }

    fn percentages<const N: usize>(flows: [(Flow, usize); N]) -> [usize; N] {
        turns(&mut FairQueue::default(), flows, 10_000).map(|turns| (turns + 50) / 100)
    }

    #[test]
    fn one_query_gets_as_much_as_another_roles_twenty() {
        assert_eq!(percentages([(long(1), 1), (long(2), 20)]), [50, 50]);
    }

    #[test]
    fn the_roles_of_a_group_divide_its_weight() {
        let member = |role| Flow { tenant: Tenant { role: RoleId(role), group: RoleId(9), weight: 400 }, ..long(role) };
        assert_eq!(percentages([(member(1), 1), (member(2), 20), (long(3), 5)]), [40, 40, 20]);
    }

    #[test]
    fn a_roles_short_queries_take_from_its_own_long_ones_and_leave_them_some() {
        let short = Flow { class: ServiceClass::Short, ..long(1) };
        assert_eq!(percentages([(short, 20), (long(1), 1), (long(2), 1)]), [44, 6, 50]);
    }

    #[test]
    fn a_role_that_was_idle_goes_first_but_only_for_its_credit() {
        let mut queue = FairQueue::default();
        turns(&mut queue, [(long(1), 1)], 10_000);
        assert_eq!(turns(&mut queue, [(long(1), 1), (long(2), 1)], 20), [0, 20]);
        assert_eq!(turns(&mut queue, [(long(1), 1), (long(2), 1)], 106), [50, 56]);
    }

    #[test]
    fn roles_that_have_come_and_gone_are_forgotten() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|role| _ = turns(&mut queue, [(long(role), 1)], 1));
        assert!(queue.is_empty() && queue.root.children.len() <= MAX_REMEMBERED);
    }
}
