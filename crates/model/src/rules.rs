//! The optional rewrites and fast paths, each with a name and a switch.
//!
//! A *rule* is something that Ledgerline does only to be quicker. The code that applies one first checks that it is
//! valid and worth it, and then asks [`Rules::try_fire`]. `docs/rules.md` says how to use the switches and add a rule.
//!
//! Invariant: a statement has the same rows whichever rules are disabled.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use strum::{Display, EnumMessage, EnumString, IntoStaticStr, VariantArray};

use crate::version::{self, FormatVersion};
use crate::{SqlError, SqlState};

/// A rule's name is its variant's, in snake case. Its comment is its entry in `docs/rules.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumMessage, EnumString, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Rule {
    // Simplification of expressions, in `expr::simplify`.
    /// Computes an expression of constants once, while planning.
    ConstantFolding,
    /// Replaces a comparison with NULL, or a strict function of NULL, by its result.
    NullPropagation,
    /// Drops the branches of CASE and COALESCE that constants make unreachable.
    DeadBranchElimination,
    /// Moves NOT down to the comparisons beneath it, and inverts them.
    NegationPushdown,
    /// Flattens AND and OR, and drops their constant and repeated operands.
    BooleanSimplification,
    /// Turns `(a AND b) OR (a AND c)` into `a AND (b OR c)`.
    CommonConjunctFactoring,
    /// Turns a long OR of equalities with constants, or a long IN list of rows, into lists that can be hashed.
    EqualitiesToList,
    /// Tests a value in its own type instead of casting it first, when the cast loses nothing.
    CastUnwrapping,
    /// Turns a comparison of a timestamp's day, month or year into a range of the timestamp.
    PeriodToRange,
    /// Casts a float straight to the places that it is about to be rounded to.
    RoundedFloatCast,
    /// Compiles a PL/pgSQL function that only computes, so that the segments run it over batches.
    CompiledFunctions,

    // Rewrites of the logical plan, in `planner::rewrite`.
    /// Computes a subquery for rows that may not reach it, and runs the statement again without that if it fails.
    SpeculativeSubqueries,
    /// Computes a speculative subquery only for the rows that a limit keeps. An exact one always waits for the limit.
    SubqueryAfterLimit,
    /// Takes a subquery's limit once for all outer rows, before its one inequality with them is tested.
    LimitBeforeInequality,
    /// Joins each row to only its nearest matches, instead of making every earlier pair and keeping the last.
    AsOfJoin,
    /// Computes an aggregate of all earlier rows once, as a running total, instead of for each row that asks.
    RunningAggregate,
    /// Asks only the latest row of each key whether any is later.
    ExistsToExtreme,
    /// Moves what a correlated subquery does row by row above its join, instead of computing it for a domain.
    LateralFlattening,
    /// Repeats each row in place for a LATERAL list of rows, or an `unnest` of listed elements.
    Unpivoting,
    /// Makes a subquery's correlated predicates the condition of a join, instead of computing it for a domain.
    PredicateLifting,
    /// Compares with only the least and greatest rows of a subquery, for ANY or ALL with an inequality.
    AnyToExtremes,
    /// Leaves out the search for NULLs of an IN or ANY whose result is never NULL, or is read as if it were false.
    TwoValuedIn,
    /// Searches for the NULLs of an IN of several columns by a hash join for each set of columns that are not NULL.
    RowInByNullPatterns,
    /// Copies a small plan that decorrelation reads twice, instead of storing its rows.
    SubplanCopying,
    /// Adds up `CASE WHEN c THEN amount ELSE 0 END` or `coalesce(amount, 0)` without the zeros, at one scale.
    SumWithoutZeros,
    /// Computes and carries a numeric of mixed scales as a decimal of one scale, beside the scale to show it with.
    SplitScales,
    /// Computes several sums of one integer plus a constant from that integer's sum and count.
    SumOffsetFactoring,
    /// Makes an ordered `array_agg` of only the first rows of each group, if only its first elements are used.
    ArrayAggTopN,
    /// Computes a DISTINCT count or sum by grouping twice, instead of by sorting.
    DistinctAggregateExpansion,
    /// Computes DISTINCT aggregates of one value under different conditions from a single grouping by that value.
    SharedDistinctArgument,
    /// Computes all grouping sets from the finest one, instead of from the input.
    GroupingSetReuse,
    /// Computes grouping sets that have one DISTINCT argument from a grouping by all of their keys and that argument.
    DistinctGroupingSetReuse,
    /// Computes grouping sets with different keys from copies of their input, if that plan costs less.
    GroupingSetSeparation,
    /// Groups each input of a UNION ALL before the union, if that plan costs no more.
    UnionInputGrouping,
    /// Puts a WITH query in the place of its only reference.
    CteInlining,
    /// Copies a WITH query that only filters, projects and unites a few tables to each of its references.
    CteDuplication,
    /// Copies any other repeatable WITH query to each of its references, if that plan costs less.
    CteCopying,
    /// Computes groupings of the same tables by the same keys in one pass, if that plan costs less.
    GroupingMerging,
    /// Makes a full join a left join, or a left join an inner join, if no row that it extends with NULLs would be kept.
    OuterJoinSimplification,
    /// Drops the check for a scalar subquery's second row, if there cannot be one.
    SingleRowCheckElimination,
    /// Moves predicates down through projections, joins, groupings, windows and unions.
    PredicatePushdown,
    /// Pushes down what an OR of conditions on several relations implies for one of them.
    DisjunctionPushdown,
    /// Carries a bound on one side's join key over to the other side.
    TransitivePredicates,
    /// Filters a shared WITH query by what at least one of its references asks for.
    CtePredicatePushdown,
    /// Plans a row policy or a security barrier as an ordinary filter, where no hidden row could then reach an expression that can fail.
    BarrierRemoval,
    /// Turns a filter on EXISTS or IN into a semi join or an anti join.
    SemiJoinConversion,
    /// Makes a join key of `a = b OR (a IS NULL AND b IS NULL)`.
    NullSafeEquality,
    /// Turns a join on `= ANY` of an array into a hash join with the array's elements.
    ArrayJoin,
    /// Turns INTERSECT or EXCEPT of stored columns into a semi join or an anti join.
    SetOperationToJoin,
    /// Turns a left join that keeps only unmatched rows into an anti join.
    LeftJoinToAntiJoin,
    /// Replaces what can have no rows by an empty relation.
    EmptyPropagation,
    /// Moves a limit below projections.
    LimitPushdown,
    /// Also applies a limit to the left side of the left joins beneath it, if that side alone decides the order.
    LimitBeforeJoin,
    /// Also applies a sort and its limit to each table of a UNION ALL beneath them.
    LimitBeforeUnion,
    /// Computes an expression of text only for the rows that a top-N keeps.
    ProjectionAfterLimit,
    /// Has an UPDATE read and carry only the columns that it sets, and find the others when it stores the rows.
    PartialUpdate,
    /// Checks a unique key only for the values that were written, and not at all if ON CONFLICT has seen to it.
    IncrementalKeyCheck,
    /// Drops a sort beneath a join.
    SortElimination,
    /// Merges a projection into the single row of constants beneath it.
    ValuesFolding,
    /// Drops a left join whose columns nothing uses, if it repeats no row or nothing counts the repeats.
    JoinElimination,
    /// Computes a grouping key that is a function of the other keys for each group, instead of for each row.
    DependentKeyElimination,
    /// Computes totals over whole partitions in another window that has the same partitions.
    WindowMerging,
    /// Runs a slow statement again without the joins that small queries beside it show to have an empty input.
    EmptinessProbes,
    /// Reads a segment's mirror when its primary's host is busier, or its primary does not answer.
    MirrorReads,
    /// Has a segment's other copy go on with a long scan, if its host would finish clearly sooner.
    ScanHandover,

    // Planning of joins, in `planner::join`.
    /// Orders three or more relations by dynamic programming, instead of greedily.
    ExhaustiveJoinSearch,
    /// Lets `a` join `c` directly when `a = b` and `b = c`.
    EquivalenceClasses,
    /// Joins on an outer join's nullable copy of a key where the rows lie by the key itself.
    NullableKeyColocation,
    /// Does a left join whose condition reads only an earlier left join's small right side on that side first.
    OuterJoinReassociation,
    /// Joins the few keys that a grouped or windowed join will be asked for into that join, before its order is chosen.
    MagicSets,
    /// Keeps only the repeated keys of a left join's large right side, if nothing reads its columns.
    UnreadJoinReduction,
    /// Turns a join on `a = x OR a = y` into a hash join with a union of the alternatives.
    OrExpansion,
    /// Divides out an average before a join repeats it.
    AveragePushdown,
    /// Aggregates below a join, or before the grouping keys are computed.
    EagerAggregation,
    /// Aggregates or computes below a join even if the arithmetic could fail, and runs the statement again without that if it does.
    SpeculativeArithmetic,
    /// Drops most duplicates from a subquery's rows before they move to a semi, anti or mark join.
    SemiJoinDeduplication,
    /// Sends all of one input of a hash join to every segment, so that the other need not move.
    BroadcastJoin,
    /// Builds the table of a join to a dimension on one segment of a large cluster, and broadcasts that instead of the rows.
    TableBroadcast,
    /// Builds such a table for keys that are sparse, composite or strings too, by a perfect hash.
    HashedTableBroadcast,
    /// Redistributes both sides of a join whose table cannot be built on one segment after all, if its rows are many.
    TableBroadcastFallback,
    /// Sends a replicated input to the segments round robin, so that they share a join with a large result.
    RoundRobinJoin,
    /// Leaves the rows of a common key where they are, and broadcasts their matches.
    SkewJoin,
    /// Leaves the rows of a key where they are once a join's build side proves to have many, and broadcasts their matches.
    ObservedHotKeys,
    /// Redistributes both sides of a join from the point at which its broadcast proves too large.
    CappedBroadcast,
    /// Starts a statement again when the sizes or hot keys that it finds while running make another plan far cheaper.
    Replanning,
    /// Keeps the partial groups of a long query on the coordinator, round by round, so that a lost host costs little of its work.
    Checkpoints,
    /// Runs a long query in a few rounds even if a join's build side is partitioned, by reading that again for each.
    PartitionedJoinRounds,
    /// Runs a long write in rounds, each of which is mirrored as a statement is, so that a lost host costs only one.
    WriteRounds,
    /// Copies the rows that a long query's join or grouping sends on to both copies of each segment, so that a lost host does not lose that work.
    StageMirroring,
    /// Drops rows with a NULL join key before they move.
    NullKeyFilter,
    /// Filters a scan by the keys that a join's build side turns out to have.
    RuntimeKeyFilter,
    /// Makes a saturated run-time filter again, at the size that the true number of its keys calls for.
    LargeKeyFilter,
    /// Applies a run-time filter before a motion, to rows or keys that no scan has.
    IntermediateKeyFilter,
    /// Gives a join a run-time filter if its build side is thinned by another join's.
    FilterCascade,
    /// Filters a join's build side by the keys of its probe side, which are read a second time for that.
    PredicateTransfer,
    /// Moves only the rows of a large cluster's dimension that the facts name, by a bitmap of their keys, and plans for so few.
    NamedKeys,
    /// Drops the rows that an anti join on a dense integer key would drop before they move, by a bitmap of the other side's keys.
    AntiJoinPrefilter,
    /// Filters a scan by the least or greatest value that a join's build side turns out to have.
    RuntimeRangeFilter,
    /// Builds on a side that is small and far cheaper than the other, so that the other is skipped if it is empty.
    CheapSideBuild,
    /// Builds on the side of a recursion's join that never changes, so that one table serves all rounds.
    RecursionKeepsTable,
    /// Moves a WITH query into the probe side that alone reads it, so that it can be skipped with that side.
    CteSinking,

    // Placement of other operators, in `planner::place`.
    /// Runs a scan or an insert on one segment, when constants fix its distribution key.
    DirectDispatch,
    /// Leaves out the partitions, and an external table's folders, that a scan's filters rule out.
    PartitionPruning,
    /// Puts a scan's cheapest and most selective filters first, by their estimates.
    FilterReordering,
    /// Makes only the rows of a system relation that have the names or oids asked for.
    CatalogLookup,
    /// Shares a long `generate_series` between the segments.
    ParallelSeries,
    /// Has each segment run a recursion for its own rows, if its step joins them only to constants.
    LocalRecursion,
    /// Aggregates each segment's rows before they move.
    PartialAggregation,
    /// Groups long texts by their SHA-256, if only the number of distinct ones is wanted.
    LongKeyDigests,
    /// Redistributes a grouping by those of its keys that a later grouping, window or join also needs.
    GroupingSubsetMotion,
    /// Moves the rows of many small groups once, and computes all their DISTINCT counts and sums in one operator.
    SingleStageDistinct,
    /// Counts the distinct values of a dense integer as the bits of a bitmap, with one group for each 64 values.
    BitmapDistinctCount,
    /// Computes DISTINCT aggregates before the join to a dimension whose key and texts only name the groups.
    DescriptionsLast,
    /// Combines partial groups again at the relays of a large cluster.
    RelayAggregation,
    /// Keeps only the first rows of a sort beneath a limit.
    TopNSort,
    /// Applies a limit on each segment before the rows are gathered.
    PartialLimit,
    /// Finds the few groups that a limit keeps first, and computes costly aggregates for only those.
    AggregatesAfterLimit,
    /// Drops rows before they are grouped, if their groups cannot be among the first few that a limit keeps.
    FirstGroups,
    /// Scans a row id in the place of columns that are only carried, and fetches them where few rows are left.
    LateMaterialization,
    /// Computes short results from a long text where it is scanned, so that the text need not move.
    EarlyTextEvaluation,
    /// Computes a costly expression of a dimension's columns before a join repeats its rows.
    EvaluationBeforeRepeats,
    /// Drops rows that cannot be among the first few of their window partition, before they are sorted.
    PartitionTopN,
    /// Ranks each segment's rows, and moves only those that could pass a filter on the rank.
    PartialRanking,
    /// Computes totals over whole window partitions by a grouping and a join.
    WindowToAggregate,
    /// Computes a window over one row for each group of peers, if those are few, and joins the results back on.
    WindowOverPeerGroups,
    /// Cuts a huge window partition into ranges of its order, which the segments share.
    #[strum(to_string = "piecewise_window", serialize = "parallel_prefix_sum")]
    PiecewiseWindow,
    /// Reads a window's common partition keys apart from the rest, so that only their rows are sampled and cut.
    CommonKeyWindowSplit,
    /// Reads a percentile's common keys apart from the rest, so that only their rows are counted by value.
    CommonKeyGroupSplit,
    /// Counts the rows with each value before percentiles or modes are found, if a group is huge or the values are few.
    WeightedPercentiles,
    /// Makes the values of a huge group that are far from its percentiles alike, so that they are counted together.
    PercentileCoarsening,

    // Scans, in `columnar::scan`.
    /// Skips the files, blocks and tests that the least and greatest values of a column decide.
    ZoneMapPruning,
    /// Skips the blocks whose key indexes lack the few values that a scan looks for.
    BloomFilterPruning,
    /// Skips the files, blocks and rows of a scan that come after all the rows that a top-N above it wants.
    TopNPruning,
    /// Takes counts, minima and maxima from the zones of the files and blocks that know them.
    MetadataAggregation,
    /// Tests all the bounds on an integer, date or timestamp column in one pass.
    RangeFilterFusion,
    /// Tests a scan's filter once for each entry of a dictionary.
    DictionaryFilter,
    /// Tests packed integers, codes, lengths and bitmaps of NULLs without decoding them.
    EncodedFilter,
    /// Looks for a LIKE pattern's longest literal in compressed text, and decodes only the frames that may have it.
    CompressedSearch,
    /// Leaves a text undecoded if the operator above its scan reads only its length in bytes, or whether it is NULL.
    LengthOnlyScan,
    /// Changes the order of a scan's filters by how many rows each is seen to reject.
    AdaptiveFilterOrder,
    /// Requests the bytes that a scan will need from the disk in large pieces, and frees the worker until they have come.
    ReadAhead,
    /// Has a scan whose order does not matter go to where another is reading from the disk, and wrap around.
    SharedScans,
    /// Evicts what a scan has read from a page cache that is too small, unless it is among what is read most often.
    ScanEviction,
    /// Goes by what a request has been seen to cost the disk, instead of 64 KiB, in choosing what to read and what to keep cached.
    LearnedRequestCost,

    // Operators, in `executor`.
    /// Finds the matches of a range condition in sorted build rows, instead of trying every pair.
    BandJoin,
    /// Finds each row's one match by a search alone, where the ranges that a join's build side has for a key do not overlap.
    DisjointBandLookup,
    /// Looks up a join on one key or another in an index for each, instead of trying every pair.
    DisjunctiveJoin,
    /// Holds the build side of a semi, anti or mark join on one integer as a bitmap.
    BitmapSemiJoin,
    /// Finds dense integer join keys by position instead of by hash.
    PerfectHashJoin,
    /// Looks each value of a dictionary up in a join's table once, instead of once for each row.
    DictionaryJoinKeys,
    /// Splits a large join into partitions whose tables fit in the cache, instead of holding as much of it as memory allows.
    PartitionedHashJoin,
    /// Lays out a build side that is probed often in the order of its keys.
    BuildSideReordering,
    /// Leaves a join's probe side unread when its build side is empty.
    EmptyBuildShortCircuit,
    /// Passes rows through a left join without looking them up, if nothing reads its build side and no key there is repeated.
    UnreadJoinBypass,
    /// Skips the groupings, sorts and windows beneath a join's probe side, when no site has a build row.
    ProbeSideSkipping,
    /// Leaves a batch out of a join's build side if one of its keys is NULL in every row.
    NullBuildKeySkipping,
    /// Groups or windows a table that is stored in the order of a key one range of that key at a time.
    ClusteredGrouping,
    /// Finds percentiles by selection instead of by sorting, for a few groups or for those of a partition that fits in memory.
    PercentileSelection,
    /// Sorts many groups one hash partition at a time, for aggregates that need their values in order.
    PartitionedSortAggregation,
    /// Divides a grouping's or a window's large partitions again as it reads them, so that each is finished in the cache.
    CacheSizedBuckets,
    /// Finds the values for DISTINCT counts and sums by hashing, in each partition that fits in memory.
    HashDistinctAggregation,
    /// Finds a group by the position of its keys in an array instead of by hash, when their ranges are small.
    PerfectHashGrouping,
    /// Finds the group of a batch's rows once, and adds them up in registers, when they all have the same keys.
    SingleGroupBatches,
    /// Finds the group of neighbouring rows with the same keys once.
    GroupKeyRuns,
    /// Folds an aggregate of a CASE for only the rows that meet its condition.
    ConditionalAggregates,
    /// Keeps a key's strings once for each group, instead of numbering them, once they have proved to be mostly distinct.
    UncodedGroupKeys,
    /// Lets rows pass a partial aggregation for a while, after it has hardly reduced them.
    PartialAggregationBypass,
    /// Sorts rows by the bits of their keys instead of by comparing them.
    RadixSort,
    /// Sorts mostly distinct strings by their first bytes, before it ranks any.
    StringPrefixSort,
    /// Brings the rows of a window's partitions together by hashing their keys, instead of by sorting them.
    HashedWindowPartitions,
    /// Has all of a segment's workers sort a window's partition that is far larger than the others.
    SharedPartitionSort,
    /// Stores an UPDATE of many rows of a file as new versions of only the changed columns, beside the old file.
    ColumnPatches,
    /// Has other threads encode and write the blocks of a large INSERT or COPY, while its worker makes the next rows.
    LoadAssistants,
    /// Sorts a load of wide rows by their time through temporary files, if they keep coming back to the same weeks.
    SortedLoads,
    /// Lets a load, a large cluster's motion or one with many workers borrow memory for larger messages, and has fewer segments parse a COPY.
    ElasticMotionBuffers,
    /// Buffers a redistribution's integers in as few bytes as they need, so that each message holds more rows.
    NarrowMotionBuffers,
    /// Buffers, sends and spills a redistribution's uuids, and texts that spell an md5 or a uuid, as sixteen bytes each.
    PackedIdentifiers,
    /// Has a large redistribution sort its rows for the receiver's buckets or join partitions too, which then store them as they come.
    PartitionedMotion,
    /// Leaves a motion's reader asleep beside a sender's last few rows, until the other senders have ended too.
    DeferredMotionWakeups,
    /// Has the senders of a relayed motion that have few rows hand them to one of their number, which sends them all.
    MotionCollectors,
    /// Sends a broadcast, a large redistribution, a filter, a table or a plan to one segment of each host, which passes it on.
    HostRouting,
    /// Chooses that way for any motion with enough bytes, a load's too, so that its rows cross the network once.
    RoutingBySize,
    /// Has a receiver lend spare memory to senders that keep asking for room, and return their credit with its own rows.
    StandingCredit,
    /// Does the coordinator's share in the query's own task, if that only passes a few rows on.
    RootInPlace,
    /// Lets a sender go on while spare memory holds its messages for a receiver that is behind.
    SendBacklog,
    /// Sends integers that rise slowly or come in runs to other machines in fewer bits.
    WireBlocks,
    /// Lets a long load send larger messages, and lets its senders drift apart, by a small part of its rows.
    LargeLoadMessages,
    /// Redistributes fewer keys to the segments of a busy host, where the rows are to meet no stored ones.
    WeightedRedistribution,
    /// Lets senders send three times as much without asking for room, in a large cluster or a plan that moves many rows.
    LargeMotionAllowances,

    // Evaluation of expressions, in `expr::eval`.
    /// Applies a function to a whole array at once instead of to each row.
    VectorizedKernels,
    /// Computes an expression once for each batch, however often an operator uses it.
    CommonSubexpressions,
    /// Evaluates a branch for all rows when picking out its own would cost more.
    SpeculativeEvaluation,
    /// Evaluates a function of one text column once for each entry of its dictionary.
    DictionaryEvaluation,
    /// Evaluates a costly function of one date once for each day.
    DateLookupTable,
    /// Makes a dictionary of the results of a CASE that chooses among constant texts.
    CaseToDictionary,
    /// Matches a simple regular expression without some or all of its automata.
    RegexShortcuts,
    /// Looks a value up in a hash set of an IN list's constants.
    HashedInList,
}

impl Rule {
    pub const ALL: &[Rule] = Rule::VARIANTS;

    pub fn description(self) -> &'static str {
        self.get_documentation().expect("each rule has a comment")
    }

    /// The word of a [`RuleSet`] that holds this rule, and its bit there.
    const fn position(self) -> (usize, u64) {
        (self as usize / 64, 1 << (self as usize % 64))
    }
}

const WORDS: usize = Rule::ALL.len().div_ceil(64);

/// As text, it is a list of names with commas between them. The name `all` stands for every rule.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RuleSet([u64; WORDS]);

impl RuleSet {
    pub(crate) const fn of(mut rules: &[Rule]) -> RuleSet {
        let mut words = [0; WORDS];
        while let [rule, rest @ ..] = rules {
            let (word, bit) = rule.position();
            words[word] |= bit;
            rules = rest;
        }
        RuleSet(words)
    }

    pub fn contains(self, rule: Rule) -> bool {
        let (word, bit) = rule.position();
        self.0[word] & bit != 0
    }

    pub fn is_empty(self) -> bool {
        self.iter().next().is_none()
    }

    pub fn insert(&mut self, rule: Rule) {
        let (word, bit) = rule.position();
        self.0[word] |= bit;
    }

    #[must_use]
    pub fn union(self, other: RuleSet) -> RuleSet {
        RuleSet(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn iter(self) -> impl Iterator<Item = Rule> {
        Rule::ALL.iter().copied().filter(move |rule| self.contains(*rule))
    }
}

impl FromIterator<Rule> for RuleSet {
    fn from_iter<I: IntoIterator<Item = Rule>>(rules: I) -> Self {
        let mut set = RuleSet::default();
        rules.into_iter().for_each(|rule| set.insert(rule));
        set
    }
}

impl FromStr for RuleSet {
    type Err = SqlError;

    fn from_str(list: &str) -> Result<Self, SqlError> {
        if list.trim().eq_ignore_ascii_case("all") {
            return Ok(Rule::ALL.iter().copied().collect());
        }
        let unknown = |name: &str| {
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("there is no rule named \"{name}\""))
                .hint("EXPLAIN (ANALYZE, RULES) names the rules that a statement uses.")
        };
        let names = list.split(',').map(str::trim).filter(|name| !name.is_empty());
        names.map(|name| name.parse::<Rule>().map_err(|_| unknown(name))).collect()
    }
}

impl fmt::Display for RuleSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter().map(|rule| rule.to_string()).collect();
        f.write_str(&names.join(", "))
    }
}

impl fmt::Debug for RuleSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Which rules one statement may use, and which have fired in this process. Clones share what has fired.
#[derive(Clone, Debug)]
pub struct Rules {
    pub(crate) disabled: RuleSet,
    /// The cluster version when the statement began. Newer rules are off. It travels with the
    /// job, so that all sites agree even while the news of a raise spreads.
    pub(crate) version: Option<FormatVersion>,
    pub(crate) fired: Arc<[AtomicU64; WORDS]>,
}

impl Default for Rules {
    fn default() -> Self {
        Rules::without(RuleSet::default())
    }
}

impl Rules {
    pub fn without(disabled: RuleSet) -> Self {
        Self { disabled, version: Some(version::active()), fired: Arc::default() }
    }

    /// The same switches, with no rule having fired.
    #[must_use]
    pub fn unfired(&self) -> Self {
        Self { fired: Arc::default(), ..*self }
    }

    /// The cluster version under which the statement was planned.
    pub fn version(&self) -> FormatVersion {
        self.version.unwrap_or(version::OLDEST_SERVED)
    }

    /// The rules that are switched off, or are newer than the cluster version.
    pub fn disabled(&self) -> RuleSet {
        Rule::ALL.iter().copied().filter(|rule| !self.is_enabled(*rule)).collect()
    }

    pub fn is_enabled(&self, rule: Rule) -> bool {
        !self.disabled.contains(rule) && rule.since() <= self.version()
    }

    /// Returns whether the rule is enabled, and if so notes that it fired. It must be the last of a rule's conditions.
    #[must_use]
    pub fn try_fire(&self, rule: Rule) -> bool {
        let is_enabled = self.is_enabled(rule);
        if is_enabled {
            self.record(rule);
        }
        is_enabled
    }

    /// Notes that a rule fired, for one that must ask [`Self::is_enabled`] before it knows whether it will.
    pub fn record(&self, rule: Rule) {
        assert!(self.is_enabled(rule), "{rule} fired though it is disabled");
        let (word, bit) = rule.position();
        // Workers record some rules for every batch. Only the first writes, so they can share the cache line.
        if self.fired[word].load(Relaxed) & bit == 0 {
            self.fired[word].fetch_or(bit, Relaxed);
        }
    }

    pub fn fired(&self) -> RuleSet {
        RuleSet(std::array::from_fn(|word| self.fired[word].load(Relaxed)))
    }
}
