//! The rules that the previous cluster version has. Any other rule is off until the cluster version reaches [`NEWEST`].
//!
//! The list is extended when the next version is opened, and a new rule does not go in it.

use crate::Rule::{self, *};
use crate::RuleSet;
use crate::version::{FormatVersion, NEWEST, OLDEST_SERVED};

#[rustfmt::skip]
const RELEASED: RuleSet = RuleSet::of(&[
    ConstantFolding, NullPropagation, DeadBranchElimination, NegationPushdown, BooleanSimplification,
    CommonConjunctFactoring, CastUnwrapping, PeriodToRange, SpeculativeSubqueries, LimitBeforeInequality,
    SumWithoutZeros, DistinctAggregateExpansion, GroupingSetReuse, CteInlining, CteDuplication, OuterJoinSimplification,
    SingleRowCheckElimination, PredicatePushdown, DisjunctionPushdown, TransitivePredicates, CtePredicatePushdown,
    SemiJoinConversion, LeftJoinToAntiJoin, EmptyPropagation, LimitPushdown, SortElimination, ValuesFolding,
    JoinElimination, ExhaustiveJoinSearch, EquivalenceClasses, OrExpansion, AveragePushdown, EagerAggregation,
    SemiJoinDeduplication, BroadcastJoin, RoundRobinJoin, SkewJoin, NullKeyFilter, RuntimeKeyFilter, RuntimeRangeFilter,
    CheapSideBuild, CteSinking, DirectDispatch, FilterReordering, CatalogLookup, ParallelSeries, PartialAggregation,
    RelayAggregation, TopNSort, PartialLimit, PartitionTopN, PartialRanking, WindowToAggregate,
    ZoneMapPruning, RangeFilterFusion, DictionaryFilter, AdaptiveFilterOrder, BandJoin, BitmapSemiJoin, PerfectHashJoin,
    BuildSideReordering, EmptyBuildShortCircuit, ProbeSideSkipping, NullBuildKeySkipping, ClusteredGrouping,
    PercentileSelection, PartitionedSortAggregation, ElasticMotionBuffers, VectorizedKernels, SpeculativeEvaluation,
    DictionaryEvaluation, DateLookupTable, CaseToDictionary, HashedInList,
    SubqueryAfterLimit, LateralFlattening, PredicateLifting, AnyToExtremes, TwoValuedIn, SubplanCopying,
    PerfectHashGrouping, PartialAggregationBypass, RadixSort, StringPrefixSort,
    RoundedFloatCast, SumOffsetFactoring, ArrayAggTopN, DistinctGroupingSetReuse, SetOperationToJoin,
    ProjectionAfterLimit, PartialUpdate, IncrementalKeyCheck, DependentKeyElimination, EmptinessProbes, MirrorReads,
    TableBroadcast, CappedBroadcast, Replanning, Checkpoints, LargeKeyFilter, IntermediateKeyFilter, PredicateTransfer,
    AntiJoinPrefilter, PartitionPruning, LongKeyDigests, GroupingSubsetMotion, SingleStageDistinct, BitmapDistinctCount,
    AggregatesAfterLimit, FirstGroups, LateMaterialization, EarlyTextEvaluation, WindowOverPeerGroups, PiecewiseWindow,
    CommonKeyWindowSplit, WeightedPercentiles, PercentileCoarsening, BloomFilterPruning, TopNPruning,
    MetadataAggregation, DisjunctiveJoin, PartitionedHashJoin, HashDistinctAggregation, SingleGroupBatches,
    UncodedGroupKeys, HashedWindowPartitions, ColumnPatches, NarrowMotionBuffers, PartitionedMotion,
    DeferredMotionWakeups, MotionCollectors, LargeMotionAllowances, CommonSubexpressions, RegexShortcuts,
    EqualitiesToList, CompiledFunctions, AsOfJoin, RunningAggregate, ExistsToExtreme, RowInByNullPatterns, SplitScales,
    SharedDistinctArgument, BarrierRemoval, NullSafeEquality, ArrayJoin, LimitBeforeJoin, LimitBeforeUnion,
    WindowMerging, ScanHandover, NullableKeyColocation, OuterJoinReassociation, MagicSets, UnreadJoinReduction,
    HashedTableBroadcast, TableBroadcastFallback, ObservedHotKeys, PartitionedJoinRounds, StageMirroring,
    RecursionKeepsTable, DescriptionsLast, CommonKeyGroupSplit, ReadAhead, SharedScans, ScanEviction,
    DisjointBandLookup, UnreadJoinBypass, GroupKeyRuns, ConditionalAggregates, PackedIdentifiers, HostRouting,
    WeightedRedistribution, LoadAssistants, LearnedRequestCost,
    Unpivoting, GroupingSetSeparation, UnionInputGrouping, CteCopying, GroupingMerging, SpeculativeArithmetic,
    WriteRounds, FilterCascade, NamedKeys, LocalRecursion, EvaluationBeforeRepeats, EncodedFilter, CompressedSearch,
    LengthOnlyScan, DictionaryJoinKeys, CacheSizedBuckets, SharedPartitionSort, SortedLoads, RoutingBySize,
    StandingCredit, RootInPlace, SendBacklog, WireBlocks, LargeLoadMessages,
]);

impl Rule {
    /// The oldest served cluster version that has the rule.
    pub fn since(self) -> FormatVersion {
        if RELEASED.contains(self) { OLDEST_SERVED } else { NEWEST }
    }
}
